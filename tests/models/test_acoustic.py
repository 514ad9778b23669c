"""The acoustic model against the wave equation's own solution, and what its jobs refuse."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex, adhex_json, read_result
from model_jobs import Job, assert_matches_reference, save, write

SPEED, FREQUENCY, SPACING = 1500.0, 250.0, 0.5


def ricker(time: Any) -> Any:
    phase = np.pi * (FREQUENCY * time - 1.5)
    return (1 - 2 * phase**2) * np.exp(-(phase**2))


def pulse_job(shape: list[int], dt: float, steps: int, receivers: Any) -> Job:
    """A point source in the middle."""
    center = [n // 2 * SPACING for n in shape]
    pulse = {"center": center, "radius": 0.1, "frequency": FREQUENCY, "amplitude": 1.0}
    return {
        "kind": "forward",
        "grid": {"shape": shape, "spacing": SPACING},
        "time": {"dt": dt, "steps": steps},
        "model": {"name": "acoustic", "speed": SPEED},
        "beat": [{"receivers": receivers, "stimulus": [pulse]}],
    }


def traces(folder: Path, name: str, job: Job) -> Any:
    adhex("run", write(folder, name, job), "--threads", 2, "--out", folder / name)
    return np.load(folder / name / "traces_0.npy")


def test_a_point_source_gives_the_spherical_wave(tmp_path: Path) -> None:
    dt, steps, distance = 4e-5, 330, 5.0
    receivers = [[16 + distance, 16, 16], [16, 13, 12]]
    found = traces(tmp_path, "out", pulse_job([65] * 3, dt, steps, receivers))
    delayed = ricker(dt * np.arange(steps) - distance / SPEED)
    exact = SPACING**3 * delayed / (4 * np.pi * distance)
    assert np.abs(found - exact).max() < 0.01 * exact.max()


def test_a_wavelet_from_a_file_acts_as_a_frequency_does(tmp_path: Path) -> None:
    job = pulse_job([20, 20, 1], 1e-4, 150, save(tmp_path, "at", [[3.0, 4.2, 0.0]]))
    expected = traces(tmp_path, "by frequency", job)
    pulse = job["beat"][0]["stimulus"][0]
    del pulse["frequency"]
    pulse["wavelet"] = save(tmp_path, "wavelet", ricker(1e-4 * np.arange(200)))
    assert np.abs(traces(tmp_path, "by file", job) - expected).max() < 1e-6 * expected.max()


@pytest.mark.parametrize(
    "shape",
    [[9, 150, 170], [70, 50, 40], [210, 190, 1], [9, 30, 170]],
    ids=["slab", "box", "sheet", "tiles shorter than their seams"],
)
def test_any_threads_share_a_block_of_several_tiles(shape: list[int], tmp_path: Path) -> None:
    random = np.random.default_rng(0)
    receivers = random.uniform(0, (np.array(shape) - 1) * SPACING, (400, 3))
    job = pulse_job(shape, 1e-4, 7, save(tmp_path, "at", receivers))
    job |= {"kind": "gradient", "differentiate": ["speed"]}
    job["time"]["round_steps"] = 3
    job["grid"]["blocks"] = [1, 1, 1]
    threefold_planes = random.uniform(0, 1000, shape).repeat(3, axis=0)[: shape[0]]
    job["model"]["damping"] = save(tmp_path, "damping", threefold_planes)
    everywhere = {"region": save(tmp_path, "region", random.random(shape) < 0.5)}
    job["beat"][0]["stimulus"] = [everywhere | {"duration": 1.0, "amplitude": 1.0}]
    job["beat"][0]["cotangent"] = save(tmp_path, "cotangent", random.normal(size=(400, 7)))
    assert_matches_reference(tmp_path, job)
    for threads in 2, 7:
        options = ["--nodes", 1, "--threads", threads, "--out", tmp_path / str(threads)]
        shared = adhex_json("run", tmp_path / "job.json", *options)
        assert shared["digest"] == read_result(tmp_path / "blocks")["digest"]


def test_a_fit_finds_the_speed_from_traces_with_gaps(tmp_path: Path) -> None:
    angles = np.linspace(0, 2 * np.pi, 16, endpoint=False)
    ring = np.stack([8 + 6 * np.cos(angles), 8 + 6 * np.sin(angles), 0 * angles], axis=1)
    job = pulse_job([32, 32, 1], 1e-4, 200, ring.tolist())
    job["grid"]["blocks"] = [2, 2, 1]
    recorded = traces(tmp_path, "truth", job | {"model": {"name": "acoustic", "speed": 1540.0}})
    recorded[::3, 100:120] = np.nan
    job["beat"][0] |= {"observed": save(tmp_path, "recorded", recorded), "gain": 1}
    fit = {"parameters": ["speed"], "bounds": {"speed": [1300, 1800]}, "held_out": 0.25}
    job |= {"kind": "fit", "fit": fit | {"iterations": 25}}
    adhex("run", write(tmp_path, "fit", job), "--nodes", 2, "--threads", 1, "--out", tmp_path / "o")
    first, *_, last = read_result(tmp_path / "o")["history"]
    assert last["rms"] < first["rms"] / 20
    assert last["held_out_rms"] < first["held_out_rms"] / 10
    assert np.load(tmp_path / "o/speed.npy") == pytest.approx(1540, abs=0.5)
    assert np.median(np.load(tmp_path / "o/trust.npy")[8:24, 8:24]) > 0.9
    assert "recorded in red" in (tmp_path / "o/report.html").read_text()


def noisy_ring(folder: Path, model: Job, noise: float, bounds: Job) -> Path:
    """The result of a fit to the noisy traces of this model, from uniform water."""
    angles = np.linspace(0, 2 * np.pi, 24, endpoint=False)
    ring = np.stack([9.75 + 8 * np.cos(angles), 9.75 + 8 * np.sin(angles), 0 * angles], axis=1)
    job = pulse_job([40, 40, 1], 1e-4, 200, ring.tolist())
    job["beat"][0]["stimulus"][0]["center"] = [4, 4, 0]
    job["model"]["damping"] = 60.0
    clean = traces(folder, f"truth-{noise:.0%}", job | {"model": job["model"] | model})
    recorded = clean + np.random.default_rng(0).normal(0, noise * clean.std(), clean.shape)
    job["beat"][0]["observed"] = save(folder, "recorded", recorded)
    job |= {"kind": "fit", "fit": {"parameters": list(bounds), "bounds": bounds}}
    adhex("run", write(folder, "fit", job), "--threads", 1, "--out", folder / f"fit-{noise:.0%}")
    return folder / f"fit-{noise:.0%}"


@pytest.mark.parametrize(
    ("name", "guess", "inside", "bounds"),
    [("speed", SPEED, 1560, [1300, 1800]), ("damping", 60, 200, [0, 400])],
)
def test_the_weight_of_a_fit_follows_the_noise_of_its_traces(
    name: str, guess: float, inside: float, bounds: list[float], tmp_path: Path
) -> None:
    x, y, _ = SPACING * np.indices((40, 40, 1))
    truth = np.where(np.hypot(x - 11, y - 9) < 3.5, inside, guess)
    weights = []
    for noise, most in (0.02, 0.45), (0.2, 0.95):
        out = noisy_ring(tmp_path, {name: save(tmp_path, name, truth)}, noise, {name: bounds})
        error = np.load(out / f"{name}.npy") - truth
        assert np.linalg.norm(error) < most * np.linalg.norm(guess - truth)
        weights.append(read_result(out)["history"][-1]["weight"])
    assert weights[1] == pytest.approx(10 * weights[0], rel=0.3)


def test_smooth_noise_gets_its_weight_at_any_trace_interval(tmp_path: Path) -> None:
    job = pulse_job([32, 32, 1], 1e-4, 200, [[x, y, 0] for x in (2, 13) for y in (2, 7, 13)])
    clean = traces(tmp_path, "truth", job)
    white = np.random.default_rng(0).normal(0, 0.05 * clean.std(), (len(clean), 215))
    noisy = clean + np.lib.stride_tricks.sliding_window_view(white, 16, axis=1).sum(-1)
    table = {"parameters": ["speed"], "bounds": {"speed": [1300, 1800]}, "iterations": 0}
    weights = []
    for every in 1, 2:
        job["beat"][0]["observed"] = save(tmp_path, "recorded", noisy[:, ::every])
        job["time"]["trace_interval"] = every * 1e-4
        fit = write(tmp_path, "fit", job | {"kind": "fit", "fit": table})
        adhex("run", fit, "--threads", 1, "--out", tmp_path / f"every-{every}")
        weights.append(read_result(tmp_path / f"every-{every}")["history"][0]["weight"])
    assert weights[1] == pytest.approx(weights[0], rel=0.3)


def test_traces_tell_speed_from_damping(tmp_path: Path) -> None:
    out = noisy_ring(tmp_path, {}, 0.01, {"speed": [1300, 1800], "damping": [0, 400]})
    assert np.median(np.load(out / "trust.npy")[10:30, 10:30]) > 0.8


def test_a_fit_finds_damping_from_a_guess_of_zero(tmp_path: Path) -> None:
    job = pulse_job([32, 32, 1], 1e-4, 200, [[x, y, 0] for x in (2, 13) for y in (2, 13)])
    labels = np.indices((32, 32, 1))[0] // 16
    lossy = job["model"] | {"damping": save(tmp_path, "damping", 150.0 * labels)}
    traces(tmp_path, "truth", job | {"model": lossy})
    job["beat"][0]["observed"] = "truth/traces_0.npy"
    fit = {"parameters": ["damping"], "bounds": {"damping": [0, 500]}}
    job |= {"kind": "fit", "fit": fit | {"regions": save(tmp_path, "labels", labels)}}
    file = write(tmp_path, "fit", job)
    assert all(check["left"] != 0 for check in adhex_json("verify", file)["checks"])
    adhex("run", file, "--out", tmp_path / "out")
    np.testing.assert_allclose(np.load(tmp_path / "out/damping.npy"), 150 * labels, atol=0.01)


@pytest.mark.parametrize(
    ("beat", "message"),
    [
        ({"receivers": []}, "receivers"),
        ({"receivers": [[1, 1, 0], [1, 99, 0]]}, "receiver 2 at"),
        ({"receivers": np.zeros((2, 2))}, "rows of x, y and z"),
        ({"observed": np.ones((2, 9))}, "each of the 10 steps"),
        ({"observed": np.ones((10, 3))}, "a row or a column for each of the 2 receivers"),
        ({"observed": np.zeros((2, 10))}, "relative"),
        ({"observed": np.full((2, 10), np.inf)}, "receiver 1 has inf"),
        ({"observed": 1.0}, "not a number"),
        ({"offset": "fit"}, "offset"),
    ],
)
def test_a_bad_beat_is_refused_by_name(beat: Job, message: str, tmp_path: Path) -> None:
    job = pulse_job([12, 12, 1], 1e-4, 10, [[1, 1, 0], [2, 2, 0]])
    for key, value in beat.items():
        job["beat"][0][key] = save(tmp_path, key, value) if isinstance(value, np.ndarray) else value
    file = write(tmp_path, "job", job)
    assert message in adhex_json("run", file, "--out", tmp_path / "out", code=2)["error"]


def test_negative_damping_is_refused_by_name(tmp_path: Path) -> None:
    job = pulse_job([12, 12, 1], 1e-4, 10, [[1, 1, 0]])
    fit = {"parameters": ["damping"], "bounds": {"damping": [-1, 9]}}
    job["beat"][0]["observed"] = save(tmp_path, "recorded", np.ones(10))
    for change in (
        {"tissue": {"damping": -1}},
        {"tissue": {"damping": save(tmp_path, "damping", -np.eye(12))}},
        {"kind": "fit", "fit": fit},
    ):
        error = adhex_json("check", write(tmp_path, "job", job | change), code=2)["error"]
        assert "damping" in error
        assert "0 or more" in error


def test_steps_are_stable_up_to_the_limit(tmp_path: Path) -> None:
    limit = 2 / (SPEED * np.sqrt(2 * 6.501587) / SPACING)
    job = pulse_job([40, 40, 1], 0.9999 * limit, 5000, [[5, 5, 0]])
    assert np.abs(traces(tmp_path, "stable", job)).max() < 1
    job["time"]["dt"] = 1.0001 * limit
    refused = adhex("run", write(tmp_path, "job", job), "--out", tmp_path / "out", code=2)
    assert "unstable" in refused.stderr
