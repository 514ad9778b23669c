"""Jobs that sleep, against the reference and a dense run, and which jobs sleep at all.

ADHEX_HEARTS=FIRST-LAST asks for other seeds, and ADHEX_HEART_CELLS for larger grids.
"""

import json
import os
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex, adhex_json
from random_hearts import CELLS, Array, Heart, Keys

FIRST, LAST = map(int, os.environ.get("ADHEX_HEARTS", "0-2").split("-"))
SIZE = int(os.environ.get("ADHEX_HEART_CELLS", "4000"))
SEEDS = [(model, seed) for model in CELLS for seed in range(FIRST, LAST + 1)]


def command(name: str, folder: Path, job: Keys, *options: object, code: int = 0) -> Any:
    (folder / "job.json").write_text(json.dumps(job))
    return adhex_json(name, folder / "job.json", *options, code=code)


class Run:
    def __init__(self, folder: Path, job: Keys, *options: object) -> None:
        out = Path(tempfile.mkdtemp(dir=folder))
        self.info = command("run", folder, job, "--out", out, *(options or ("--threads", 1)))
        self.share = self.info["computed_share"]
        self.arrays: dict[str, Array] = {path.stem: np.load(path) for path in out.glob("*.npy")}
        fibres = [self.arrays.pop(name) for name in sorted(self.arrays) if "fibre" in name]
        if fibres:
            self.arrays["grad_fibres"] = np.stack(fibres)
        self.times = self.arrays["activation_0"]


def error(found: Array, right: Array) -> float:
    """The worse of the relative errors in the largest entry and in the 2-norm."""
    assert (np.isnan(found) == np.isnan(right)).all()
    wrong, right = np.nan_to_num(found - right).ravel(), np.nan_to_num(right).ravel()
    if not wrong.any():
        return 0
    return max(float(np.linalg.norm(wrong, p) / np.linalg.norm(right, p)) for p in (2, np.inf))


def dense(job: Keys) -> Keys:
    return job | {"time": job["time"] | {"dense": True}}


def estimated(job: Keys) -> Keys:
    """With any looser tolerance the band does not keep the dense bits, so estimates guard it."""
    return job | {"time": job["time"] | {"tolerance": 1.001e-12}}


def runs_once_with_dense_bits(folder: Path, job: Keys) -> Run:
    run = near_dense(folder, job)
    assert run.info["reruns"] == 0
    assert error(run.times, Run(folder, dense(job)).times) == 0
    return run


def near_dense(folder: Path, job: Keys, *options: object) -> Run:
    """Runs the job, and asserts the bounds of docs/promises.md."""
    run, full = Run(folder, job, *options), Run(folder, dense(job))
    assert full.share == 1
    beats = job["beat"]
    residual = np.sqrt(2 * full.info["loss"] / len(beats)) if "observed" in beats[0] else 1
    errors = {name: error(run.arrays[name], values) for name, values in full.arrays.items()}
    errors["loss"] = error(np.array(run.info["loss"]), np.array(full.info["loss"]))
    print(
        f"share {run.share:.3f}, dense reruns {run.info['dense_reruns']}, residual {residual:.2g}"
    )
    for name, found in errors.items():
        bound = 1e-12 * (1 if name.startswith("activation") else max(1, 0.1 / residual))
        print(f"{name} is off by {found:.1e}, which is {found / bound:.4f} of its bound")
        assert found <= bound, name
    return run


@pytest.mark.parametrize(("model", "seed"), SEEDS)
def test_a_random_heart_matches_the_reference_and_a_dense_run(
    model: str, seed: int, tmp_path: Path
) -> None:
    check_heart(model, seed, tmp_path, "gauss")


@pytest.mark.parametrize(("model", "seed"), SEEDS if "ADHEX_HEARTS" in os.environ else SEEDS[::3])
def test_so_does_one_with_nodal_quadrature(model: str, seed: int, tmp_path: Path) -> None:
    check_heart(model, seed, tmp_path, "nodal")


def check_sum_of_times(job: Keys, heart: Heart, folder: Path, share: float) -> None:
    """It tries the sleeping reverse pass, unless its gradient is small too, as where no front
    leaves the stimulus."""
    job = job | {"beat": [beat | {"cotangent": 1} for beat in heart.job["beat"]]}
    run = near_dense(folder, job)
    if run.share == share:
        return
    assert run.share == 1
    sizes = {"fibres": abs(run.arrays["grad_fibres"]).sum()}
    for name in "sigma_l", "sigma_t":
        given = job["tissue"][name]
        values = np.load(folder / given) if isinstance(given, str) else given
        sizes[name] = np.nansum(abs(values * run.arrays[f"grad_{name}"]))
    large = [name for name, size in sizes.items() if size > 2.3e-4 * np.nansum(run.times)]
    assert len(large) < len(sizes), sizes
    if large:
        assert near_dense(folder, job | {"differentiate": large}).share == share


def check_heart(model: str, seed: int, tmp_path: Path, quadrature: str) -> None:
    heart = Heart(seed, model, SIZE // (6 if model == "ten-tusscher" else 1), tmp_path, quadrature)
    truth = Run(tmp_path, dense(heart.job))
    if np.isnan(truth.times).all():
        pytest.skip("no stimulus captures")
    job = heart.scored(truth.times) | {"differentiate": ["sigma_l", "sigma_t", "fibres"]}
    run = near_dense(tmp_path, job, "--nodes", 2, "--threads", 1)

    whole = {"grid": job["grid"] | {"blocks": [1, 1, 1]}, "time": job["time"] | {"round_steps": 4}}
    other = Run(tmp_path, heart.job | whole)
    if other.info["dense_reruns"] == run.info["dense_reruns"]:
        assert (other.share, error(other.times, run.times)) == (run.share, 0)
    else:  # Only a gradient is run again for being small.
        assert (run.share, error(truth.times, run.times)) == (1, 0)
        assert error(other.times, truth.times) <= 1e-12
        check_sum_of_times(job, heart, tmp_path, other.share)

    # The reference takes long over ten Tusscher's derivatives.
    reference = Run(tmp_path, heart.job if model == "ten-tusscher" else job, "--reference")
    if model == "ten-tusscher":
        run = other
    assert reference.share == run.share
    assert reference.info["dense_reruns"] == run.info["dense_reruns"]
    for name, values in reference.arrays.items():
        assert error(run.arrays[name], values) <= 1e-12 * name.startswith("grad_"), name


def strip(**changes: Any) -> Keys:
    """A sheet that a front has not crossed when the run ends. Tables are merged."""
    stimulus = {"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    job: Keys = {
        "kind": "gradient",
        "grid": {"shape": [320, 16, 1], "spacing": 0.2, "blocks": [4, 1, 1]},
        "time": {"dt": 0.05, "steps": 1000},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [stimulus], "cotangent": 1}],
    }
    merged = {key: job[key] | changes[key] for key in ("grid", "time", "tissue") if key in changes}
    return job | changes | merged


def paced(beat: Keys | None = None, **stimulus: Any) -> list[Keys]:
    """The strip's beats, with other keys."""
    own = strip()["beat"][0]
    return [own | {"stimulus": [own["stimulus"][0] | stimulus]} | (beat or {})]


def tusscher(**tissue: Any) -> Keys:
    return strip(
        grid={"shape": [320, 2, 1], "spacing": 0.1},
        time={"dt": 0.01, "steps": 4000},
        model={"name": "ten-tusscher"},
        tissue={"sigma_l": 0.1, "sigma_t": 0.03} | tissue,
        beat=paced(amplitude=36),
    )


@pytest.mark.parametrize(
    "job",
    [
        strip(time={"steps": 1400}),
        strip(
            model={"name": "aliev-panfilov"},
            grid={"spacing": 0.25},
            time={"dt": 0.05, "steps": 4800},
        ),
        tusscher(fibres=[3, 1, 0]),
    ],
    ids=list(CELLS),
)
def test_tiles_sleep_ahead_of_a_front_and_freeze_behind_it(job: Keys, tmp_path: Path) -> None:
    run = near_dense(tmp_path, job)
    assert run.info["dense_reruns"] == 0
    # A negative stimulus, even one that does nothing, stops tiles from freezing.
    stimuli = job["beat"][0]["stimulus"]
    beat = job["beat"][0] | {"stimulus": [*stimuli, stimuli[0] | {"amplitude": -1e-300}]}
    assert run.share + 0.03 < Run(tmp_path, job | {"beat": [beat]}).share < 0.8


@pytest.mark.parametrize(
    "changes",
    [
        {"grid": {"periodic": [False, True, False]}},
        {"grid": {"blocks": [4, 2, 1]}},
        {"model": {"threshold": 0.01}},
        {"model": {"v_gate": -0.01}},
        {"model": {"tau_close": 5}},
        {"model": {"tau_in": "varied.npy"}},
        {"differentiate": ["tau_in"]},
        {"beat": paced({"receivers": [[1, 1, 0]]})},
    ],
    ids=str,
)
def test_a_job_is_dense_where_a_premise_may_fail(changes: Keys, tmp_path: Path) -> None:
    np.save(tmp_path / "varied.npy", np.full((320, 16, 1), 0.3))
    job = strip(**changes, time={"steps": 80})
    assert Run(tmp_path, job).share == Run(tmp_path, job, "--reference").share == 1
    assert Run(tmp_path, strip(time={"steps": 80})).share < 0.5


def test_rounds_divide_a_period(tmp_path: Path) -> None:
    lowered = [Run(tmp_path, strip(time={"steps": 20, "round_steps": k})) for k in (3, 7, 16)]
    assert [run.info["job"]["round_steps"] for run in lowered] == [2, 4, 8]


def test_a_beat_runs_again_if_its_front_stalls_near_frozen_tiles(tmp_path: Path) -> None:
    """The front can't charge the far better conductor ahead of it."""
    np.save(tmp_path / "step.npy", np.repeat([0.01, 0.3], [80, 40]))
    job = tusscher(sigma_l="step.npy", sigma_t="step.npy") | {"kind": "forward"}
    job["grid"] = {"shape": [120, 1, 1], "spacing": 0.05, "blocks": [3, 1, 1]}
    job["time"] = {"dt": 0.005, "duration": 40}
    job["beat"] = paced(amplitude=36, radius=0.5)
    full = Run(tmp_path, dense(job))
    for run in Run(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert (run.info["dense_reruns"], run.share) == (1, 1)
        assert error(run.times, full.times) == 0
    assert "dense reruns" in adhex("run", tmp_path / "job.json", "--out", tmp_path / "told").stdout


@pytest.mark.parametrize(
    ("duration", "noise", "offset", "reruns"),
    [(110, 0.01, 0, 1), (300, 0.01, 0, 1), (300, 0.2, "fit", 1), (300, 3, 0, 0), (300, 0, 0, 0)],
)
def test_a_long_run_near_a_perfect_fit_needs_the_dense_bits(
    duration: float, noise: float, offset: object, reruns: int, tmp_path: Path
) -> None:
    job = strip(grid={"shape": [320, 4, 1]}, model={"name": "aliev-panfilov"})
    job |= {"time": {"dt": 0.04, "duration": duration}, "differentiate": ["sigma_l"]}
    times = Run(tmp_path, job | {"kind": "forward"}).times
    signs = np.random.default_rng(0).choice([-1, 1], times.shape)
    np.save(tmp_path / "times.npy", times + noise * signs + 50 * (offset == "fit"))
    job["beat"] = [{"stimulus": paced()[0]["stimulus"], "observed": "times.npy", "offset": offset}]
    runs_once_with_dense_bits(tmp_path, job)
    job = estimated(job)
    run, reference = Run(tmp_path, job), Run(tmp_path, job, "--reference")
    assert run.info["dense_reruns"] == reference.info["dense_reruns"] == reruns
    assert (run.share == 1) == reruns
    assert error(run.arrays["grad_sigma_l"], reference.arrays["grad_sigma_l"]) <= 1e-12


def test_fibres_may_lie_between_the_directions_of_a_tile_s_neighbours(tmp_path: Path) -> None:
    """A path from tile to tile is then several times as long as one along the fibres."""
    job = strip(
        grid={"shape": [240, 120, 1], "spacing": 0.125},
        time={"dt": 0.025, "steps": 2200},
        tissue={"sigma_l": 0.35, "sigma_t": 0.0035, "fibres": [12, 5, 0]},
        beat=paced(center=[-9, 0, 0], radius=11),
    )
    assert near_dense(tmp_path, job).share < 0.8


def test_a_later_stimulus_may_fire_cells_that_are_near_the_floor(tmp_path: Path) -> None:
    """The time in the middle of it depends little on the tissue, so any error there shows."""
    np.save(tmp_path / "middle.npy", 1.0 * (np.arange(256) == 144))
    job = strip(grid={"shape": [256, 1, 1], "spacing": 0.125}, time={"dt": 0.025, "steps": 480})
    job["beat"] = paced({"cotangent": "middle.npy"}, radius=1)
    first = job["beat"][0]["stimulus"][0]
    job["beat"][0]["stimulus"].append(first | {"center": [18, 0, 0], "radius": 3, "start": 10})
    near_dense(tmp_path, job)
    assert near_dense(tmp_path, job | {"kind": "forward"}).share < 0.8


@pytest.mark.parametrize("cells", [8, 12, 15])
def test_tiles_wake_in_time_at_the_longest_step(cells: int, tmp_path: Path) -> None:
    job = strip(grid={"spacing": 0.06}, time={"dt": 0.00829, "steps": 300})
    plane = {"lo": [0, 0, 0], "hi": [0.06 * cells, 1, 0], "duration": 0.05, "amplitude": 20}
    job["beat"][0]["stimulus"] = [plane]
    assert near_dense(tmp_path, job).info["dense_reruns"] == 0


def test_verify_compares_with_a_dense_run(tmp_path: Path) -> None:
    job = strip(differentiate=["sigma_l", "fibres", "chi"], tissue={"fibres": [3, 1, 0]})
    checks = command("verify", tmp_path, job, "--threads", 1)["checks"]
    errors = [check["error"] for check in checks if "dense" in check["name"]]
    assert len(errors) == 4
    assert 0 < max(errors) <= 1e-12
    assert [check["tolerance"] for check in checks if "bit for bit" in check["name"]] == [0]
    loose = command("verify", tmp_path, estimated(job), "--threads", 1)["checks"]
    assert not any("bit for bit" in check["name"] for check in loose)


def test_nodal_quadrature_verifies_and_has_its_own_step_limit(tmp_path: Path) -> None:
    nodal = {"grid": {"quadrature": "nodal"}, "tissue": {"fibres": [3, 1, 0]}}
    job = strip(differentiate=["sigma_l", "sigma_t", "fibres"], **nodal)
    checks = command("verify", tmp_path, job, "--threads", 1)["checks"]
    assert 0 < max(check["error"] for check in checks if "dense" in check["name"]) <= 1e-12

    # The limits are 0.0822 ms by the largest eigenvalue, and 0.0635 ms by the trace.
    long_step = {"dt": 0.07, "steps": 100}
    gauss = Run(tmp_path, strip(time=long_step))
    (tmp_path / "job.json").write_text(json.dumps(strip(time=long_step, **nodal)))
    refusal = adhex("run", tmp_path / "job.json", "--out", tmp_path / "out", code=2)
    assert "0.063" in refusal.stderr
    assert not np.isnan(gauss.times).all()
