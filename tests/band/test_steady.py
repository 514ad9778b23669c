"""Far from a fit the band is the same as near one, and keeps the bound.

ADHEX_STEADY=FIRST-LAST asks for other seeds.
"""

import os

import numpy as np
import pytest
from random_hearts import CELLS
from test_sleeping import (
    SIZE,
    Run,
    command,
    dense,
    error,
    near_dense,
    runs_once_with_dense_bits,
    strip,
)

FIRST, LAST = map(int, os.environ.get("ADHEX_STEADY", "0-7").split("-"))


def recorded(folder, job, residual_of):
    times = Run(folder, dense(job) | {"kind": "forward"}).times
    np.save(folder / "times.npy", times - residual_of(times))
    beat = {"stimulus": job["beat"][0]["stimulus"], "observed": "times.npy", "offset": 0}
    return job | {"kind": "gradient", "beat": [beat]}


def sheet():
    return strip(time={"steps": 2000}, tissue={"fibres": [3, 1, 0]})


def test_large_residuals_leave_the_band_as_it_is(tmp_path):
    far = recorded(tmp_path, sheet(), lambda times: times / 5)
    run, reference = runs_once_with_dense_bits(tmp_path, far), Run(tmp_path, far, "--reference")
    assert reference.share == run.share == Run(tmp_path, sheet()).share
    for name, values in reference.arrays.items():
        assert error(run.arrays[name], values) <= 1e-12, name
    command("verify", tmp_path, far)


def holed(folder, scar=1):
    x, y, _ = np.indices(sheet()["grid"]["shape"])
    np.save(folder / "mask.npy", np.hypot(x - 60, y - 8) > 4)
    np.save(folder / "sigma_t.npy", np.where(np.hypot(x - 120, y) < 10, 0.1 * scar, 0.1))
    job = sheet()
    job["grid"] |= {"mask": "mask.npy"}
    job["tissue"] |= {"sigma_t": "sigma_t.npy"}
    return job


@pytest.mark.parametrize("scar", [1, 0.3, 0.05])
def test_so_they_do_with_a_mask_and_a_scar(scar, tmp_path):
    job = holed(tmp_path, scar)
    usual = Run(tmp_path, job).share
    job = recorded(tmp_path, job, lambda times: times / 5)
    run = near_dense(tmp_path, job)
    assert run.info["reruns"] == 0
    assert run.share == Run(tmp_path, job, "--reference").share
    assert run.share == usual


def test_beats_that_cancel_run_once(tmp_path):
    job = recorded(tmp_path, sheet(), lambda _: 0)
    job["beat"] = [job["beat"][0] | {"offset": offset} for offset in (3, -2.9)]
    for run in near_dense(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert (run.share, run.info["dense_reruns"]) == (Run(tmp_path, sheet()).share, 0)
        assert run.info["reruns"] == 0


@pytest.mark.parametrize("fibres", [[1, 3, 0], [0, 1, 0]])
def test_one_conductivity_alone_runs_once(fibres, tmp_path):
    job = strip(time={"steps": 2000}, tissue={"fibres": fibres})
    job = recorded(tmp_path, job, lambda times: times / 5)
    alone = job | {"differentiate": ["sigma_l"]}
    both = Run(tmp_path, job | {"differentiate": ["sigma_l", "sigma_t"]})
    for run in near_dense(tmp_path, alone), Run(tmp_path, alone, "--reference"):
        assert run.share == both.share
        assert run.info["reruns"] == 0
        assert set(run.arrays) == set(both.arrays) - {"grad_sigma_t"}
    command("verify", tmp_path, alone)


@pytest.mark.parametrize(
    ("spacing", "dt", "model"),
    [
        (0.6, 0.33, {"v_gate": 0.08, "tau_close": 600}),
        (0.6, 0.12, {"v_gate": 0.08, "gate_width": 0.0016, "tau_close": 31}),
        (0.6, 0.3, {"gate_width": 1e-4, "tau_close": 31}),
    ],
)
def test_a_long_step_or_an_abrupt_gate_keeps_the_bound(spacing, dt, model, tmp_path):
    stimulus = {"lo": [0, 0, 0], "hi": [3, 9, 9], "duration": 2, "amplitude": 0.5}
    job = {
        "accept": ["all"],
        "grid": {"shape": [int(250 / spacing), 2, 1], "spacing": spacing},
        "time": {"dt": dt, "steps": int(450 / dt)},
        "model": model,
        "tissue": {"sigma_l": 0.341, "sigma_t": 0.341},
        "beat": [{"stimulus": [stimulus]}],
    }
    near_dense(tmp_path, recorded(tmp_path, job, lambda _: 0.75) | {"differentiate": ["chi"]})


def random_tissue(random, folder, shape):
    """Patches whose conductivities and fibres change abruptly, by about as much as they may."""
    patch = (np.indices(shape).T // random.choice([3, 20, 70], 3)).T
    one_of_each = tuple(patch % 7)
    contrast, ratio = random.choice([1, 1.3, 2.5]), random.choice([1, 4, 6])
    along = 0.35 / contrast ** random.integers(2, size=(7, 7, 7))[one_of_each]
    along *= random.uniform(0.97, 1, shape)
    fibres = [1, 0, 0] + random.choice([0, 0, 9]) * random.normal(size=(7, 7, 7, 3))[one_of_each]
    fields = {"sigma_l": along, "sigma_t": along / ratio, "fibres": fibres}
    for name, values in fields.items():
        np.save(folder / f"{name}.npy", values)
    return {name: f"{name}.npy" for name in fields}


def random_job(random, folder):
    ranges = CELLS["mitchell-schaeffer"].ranges | {"tau_out": (5, 100)}
    model = {key: random.choice([*ends, random.uniform(*ends)]) for key, ends in ranges.items()}
    upstroke = model["tau_in"]
    length = (0.25 * upstroke) ** 0.5
    spacing = length * random.uniform(0.35, 1.2)
    depth = int(random.choice([1, 1, 3]))
    shape = [400, SIZE // 400 // depth, depth]
    dt = min(1.8 / (1 / spacing**2 + 1 / upstroke), upstroke / 5)
    duration = upstroke * random.uniform(200, 500)
    pulse = {"duration": 7 * upstroke, "amplitude": 0.15 / upstroke}
    stimuli = [pulse | {"lo": [0, 0, 0], "hi": [10 * length, 99, 99]}]
    other = {"center": [spacing * random.uniform(100, 400), 0, 0], "radius": 12 * length}
    stimuli += random.integers(2) * [pulse | other | {"start": duration * random.choice([0, 0.4])}]
    return {
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": spacing, "blocks": [2, 1, 1]},
        "time": {"dt": dt, "steps": int(duration / dt)},
        "model": {"name": "mitchell-schaeffer"} | model,
        "tissue": random_tissue(random, folder, shape),
        "beat": [{"stimulus": stimuli}],
    }


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_random_one_that_begins_far_from_a_fit_keeps_its_bound(seed, tmp_path):
    """Its residual may fade, or swing, after it has been looked at."""
    random = np.random.default_rng([seed, 2])
    job = random_job(random, tmp_path)
    upstroke = job["model"]["tau_in"]
    size, fading, swinging = random.uniform(3, 12), *random.choice([0, 0.01, 0.03], 2) / upstroke

    def residual_of(times):
        smooth = np.exp(-fading * times) * np.cos(swinging * times)
        return size * upstroke * (smooth + random.choice([0, 1]) * random.normal(size=times.shape))

    near_dense(tmp_path, recorded(tmp_path, job, residual_of))


@pytest.mark.parametrize(
    ("tau_out", "sigma_l", "first", "period", "neck"),
    [(10.75, 0.3194, 0, 16, 5), (10.93, 0.2716, 57, 15, 3)],
)
def test_a_front_that_stalls_at_necks_keeps_the_bound(
    tau_out, sigma_l, first, period, neck, tmp_path
):
    """It waits for about 15 ms at the mouth of each."""
    x, y, _ = np.indices((first + 3 * period + 8, 54, 1))
    np.save(tmp_path / "mask.npy", (y < 2) | ((x - first) % period > neck) | (x < first))
    stimulus = {"lo": [0, 0, 0], "hi": [3.07, 99, 99], "duration": 2.63, "amplitude": 0.4}
    job = {
        "accept": ["all"],
        "grid": {"spacing": 0.3216, "mask": "mask.npy", "blocks": [1, 1, 1]},
        "time": {"dt": 0.0753, "steps": 2055},
        "model": {
            "tau_in": 0.3764,
            "tau_out": tau_out,
            "v_gate": 0.1755,
            "tau_close": 145,
            "gate_width": 0.028,
        },
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.35},
        "beat": [{"stimulus": [stimulus]}],
    }
    near_dense(tmp_path, recorded(tmp_path, job, lambda times: 4.5 + times / 5))


def test_so_does_one_that_stalls_where_the_fibres_turn(tmp_path):
    x = np.arange(103).reshape(-1, 1, 1)
    across = (x >= 34) & (x <= 72)
    np.save(tmp_path / "fibres.npy", np.stack([~across, across, 0 * x], -1) * 1.0)
    source = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.6, "pinned": False}
    cells = {"tau_out": 4.7397, "tau_close": 102.25, "v_gate": 0.19624, "gate_width": 0.15949}
    job = {
        "accept": ["all"],
        "grid": {"shape": x.shape, "spacing": 0.1},
        "time": {"dt": 0.011647, "steps": 5000},
        "model": cells | {"threshold": 0.39788},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.019882, "fibres": "fibres.npy"},
        "beat": [{"stimulus": [source]}],
    }
    points = (x >= 77) | ((x < 45) & (x % 4 == 0))
    job = recorded(tmp_path, job, lambda times: np.where(points, -0.176 * times - 2.11, np.nan))
    near_dense(tmp_path, job)


@pytest.mark.parametrize("scar", [0.0049, 0.0051])
def test_after_a_long_wait_at_a_scar_no_equal_bits_are_falsely_claimed(scar, tmp_path):
    x = np.arange(114).reshape(-1, 1, 1)
    np.save(tmp_path / "sigma.npy", np.where((x >= 38) & (x < 40), scar, 0.3))
    np.save(tmp_path / "times.npy", x / 3)
    stimulus = {"lo": [0, 0, 0], "hi": [1.5, 0, 0], "duration": 2, "amplitude": 0.6}
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "differentiate": ["sigma_l"],
        "grid": {"shape": x.shape, "spacing": 0.1},
        "time": {"dt": 0.01, "steps": 5200},
        "tissue": {"sigma_l": "sigma.npy", "sigma_t": "sigma.npy"},
        "beat": [{"stimulus": [stimulus], "observed": "times.npy"}],
    }
    assert command("verify", tmp_path, job)["passed"]
