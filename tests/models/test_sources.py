"""A stencil model's sources, receivers and wavelets between cells and steps, and its gain."""

from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
from harness import adhex, adhex_json, read_result
from model_jobs import Job, assert_matches_reference, save, write

pytestmark = pytest.mark.usefixtures("doubting")
SPEED, FREQUENCY, SPACING = 1500.0, 300.0, 0.5
RICKER = {"frequency": FREQUENCY}


def sound(shape: list[int], time: Job, source: Job, receivers: Any) -> Job:
    return {
        "kind": "forward",
        "grid": {"shape": shape, "spacing": SPACING},
        "time": time,
        "model": {"name": "acoustic"},
        "beat": [{"receivers": receivers, "stimulus": [{"amplitude": 1.0} | source]}],
    }


def point(*center: float) -> Job:
    return {"center": center, "radius": 0.01}


def run(folder: Path, job: Job) -> tuple[Any, Any]:
    out = folder / f"out{len(list(folder.iterdir()))}"
    adhex("run", write(folder, "job", job), "--reference", "--out", out)
    return np.load(out / "traces_0.npy"), read_result(out)


def refusal(folder: Path, job: Job) -> str:
    return str(adhex_json("check", write(folder, "job", job), code=2)["error"])


def off(found: Any, right: Any) -> float:
    return float(np.linalg.norm(found - right) / np.linalg.norm(right))


def error_on_a_line(folder: Path, job: Job, distance: float, start: float = 0) -> float:
    (trace,), result = run(folder, job)
    late = np.arange(trace.size) * result["job"]["dt"] - start - 1.5 / FREQUENCY - distance / SPEED
    pulse = late * np.exp(-((np.pi * FREQUENCY * late) ** 2))
    return off(trace, SPEED * job["grid"]["spacing"] / 2 * pulse)


def line(time: Job, course: Job) -> Job:
    """The wave travels 20 wavelengths, between places that lie on no cell."""
    return sound([600, 1, 1], time, point(100.2, 0, 0) | course, [[200.35, 0, 0]])


def test_the_chosen_step_is_accurate(tmp_path: Path) -> None:
    assert error_on_a_line(tmp_path, line({"duration": 0.08}, RICKER), 100.15) < 0.02


@pytest.mark.parametrize("time", [{"duration": 0.08}, {"dt": 1.7e-5, "duration": 0.08}])
def test_a_wavelet_keeps_its_length_under_any_step(time: Job, tmp_path: Path) -> None:
    square = (np.pi * (FREQUENCY * 2e-4 * np.arange(50) - 1.5)) ** 2
    wavelet = {"wavelet": save(tmp_path, "wavelet", (1 - 2 * square) * np.exp(-square))}
    job = line(time, wavelet | {"wavelet_interval": 2e-4, "start": 0.00123})
    assert error_on_a_line(tmp_path, job, 100.15, 0.00123) < 0.02
    assert "wavelet_interval" in refusal(tmp_path, line({"duration": 0.08}, wavelet))


def test_a_wavelets_own_times_must_be_its_interval(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "wavelet.h5", "w") as file:
        file["time"], file["wavelet"] = 2e-4 * np.arange(50), np.hanning(50)
        file["time"].make_scale("time")
        file["wavelet"].dims[0].attach_scale(file["time"])
    time = {"dt": 2e-5, "steps": 100, "trace_interval": 2e-4}
    wavelet = {"wavelet": "wavelet.h5:wavelet"}
    assert "wavelet_interval must be" in refusal(tmp_path, line(time, wavelet))
    adhex("check", write(tmp_path, "job", line(time, wavelet | {"wavelet_interval": 2e-4})))


@pytest.mark.parametrize(
    ("name", "spacing", "dt"), [("coarse-grid", 1.0, 1e-5), ("coarse-step", 0.5, 1e-4)]
)
def test_a_doubt_gives_the_error_and_a_cure_that_works(
    name: str, spacing: float, dt: float, tmp_path: Path
) -> None:
    def job(spacing: float, dt: float) -> Job:
        grid = {"shape": [round(300 / spacing), 1, 1], "spacing": spacing}
        return line({"dt": dt, "duration": 0.08}, RICKER) | {"grid": grid}

    message = refusal(tmp_path, job(spacing, dt))
    assert f'"{name}"' in message
    stated = float(message.split("about ")[1].split("%")[0]) / 100
    true = error_on_a_line(tmp_path, job(spacing, dt) | {"accept": [name]}, 100.15)
    assert stated == pytest.approx(true, rel=0.2)
    cure = float(message.split("Use a ")[1].split()[2])
    cured = job(cure, dt) if name == "coarse-grid" else job(spacing, cure)
    assert error_on_a_line(tmp_path, cured, 100.15) < 0.06


@pytest.mark.parametrize("height", [-0.8, 0.2, 0.4, 0.8])
def test_a_sheet_cuts_a_disc_from_a_sphere_beside_it(height: float, tmp_path: Path) -> None:
    def traces(z: float, radius: float) -> Any:
        source = {"center": [5.1, 4.8, z], "radius": radius} | RICKER
        return run(tmp_path, sound([24, 24, 1], {"dt": 5e-5, "steps": 200}, source, [[8, 6, 0]]))[0]

    assert off(traces(height, 1), traces(0, np.sqrt(1 - height**2))) < 1e-12


@pytest.mark.parametrize("depth", [1, 24])
@pytest.mark.parametrize("shape", ["point", "sphere", "box"])
def test_a_source_is_the_same_wherever_the_cells_lie(
    shape: str, depth: int, tmp_path: Path
) -> None:
    wide = np.array([1, 1, depth > 1])
    center, half = 5.0 * wide, np.array([0.4, 0.1, 0.6])
    source = {
        "point": point(*center),
        "sphere": {"center": list(center), "radius": 0.6},
        "box": {"lo": list(center - half), "hi": list(center + half)},
    }[shape]
    job = sound([24, 24, depth], {"dt": 5e-5, "steps": 200}, source | RICKER, [list(8.0 * wide)])
    job["grid"]["periodic"] = [True] * 3
    on_cells, _ = run(tmp_path, job)
    for origin in [0.25, 0.25, 0.25], [0.13, -0.31, 0.4], [5.2, 4.9, 0.1]:
        if shape == "box" and origin[0] > 5:
            continue  # The seam cuts a box off.
        job["grid"]["origin"] = list(origin * wide)
        assert off(run(tmp_path, job)[0], on_cells) < 0.005


@pytest.mark.parametrize(
    ("source", "volume"),
    [
        ({"center": [3.1, 2.9, 3.2], "radius": 0.1}, SPACING**3),
        ({"center": [3.1, 2.9, 3.2], "radius": 0.4}, 4 / 3 * np.pi * 0.4**3),
        ({"center": [0.1, 2.9, 5.8], "radius": 1.7}, 4 / 3 * np.pi * 1.7**3),
        ({"lo": [1.1, 2.2, -9], "hi": [2.3, 2.3, 9]}, 1.2 * SPACING * 6),
    ],
)
def test_a_source_is_as_strong_as_its_volume(source: Job, volume: float, tmp_path: Path) -> None:
    cells = save(tmp_path, "cells", SPACING * np.indices((12, 12, 12)).reshape(3, -1).T)
    job = sound([12] * 3, {"dt": 1e-4, "steps": 2}, source | {"duration": 1.0}, cells)
    job["grid"]["periodic"] = [True] * 3
    traces, _ = run(tmp_path, job | {"accept": ["all"]})
    assert traces[:, 1].sum() * SPACING**3 / (SPEED * 1e-4) ** 2 == pytest.approx(volume, rel=1e-3)


def test_only_a_wall_that_sound_would_cross_is_doubted(tmp_path: Path) -> None:
    x, y, _ = np.indices((60, 60, 1))

    def job(solid: Any) -> Job:
        made = sound([60, 60, 1], {"duration": 0.01}, point(5, 15, 0) | RICKER, [[25, 15, 0]])
        made["grid"] |= {"mask": save(tmp_path, "mask", ~solid), "blocks": [2, 2, 1]}
        return made

    for wall in x == 30, abs(y - 41) < 2, abs(x - y + 0.5) < 1:
        assert "thin-tissue" in refusal(tmp_path, job(wall))
    for solid in abs(x - 30.5) < 2, np.hypot(x - 30, y - 30) < 9.1, (x == 30) & (y == 30):
        adhex("check", write(tmp_path, "job", job(solid)))


def recorded(folder: Path, gain: float) -> Job:
    ring = [[8 + 6 * np.cos(angle), 8 + 6 * np.sin(angle), 0] for angle in range(6)]
    job = sound([32, 32, 1], {"duration": 0.012}, point(7, 8, 0) | RICKER, ring)
    job["beat"][0]["observed"] = save(folder, "recorded", gain * run(folder, job)[0])
    job["grid"]["blocks"] = [2, 2, 1]
    return job | {"model": {"name": "acoustic", "speed": 1480.0}}


@pytest.mark.parametrize("gain", [1e-3, -40.0])
def test_a_fit_finds_the_gain_with_the_speed(gain: float, tmp_path: Path) -> None:
    fit = {"parameters": ["speed"], "bounds": {"speed": [1300, 1800]}}
    fit["regions"] = save(tmp_path, "one", np.ones((32, 32, 1)))
    job = recorded(tmp_path, gain) | {"kind": "fit", "fit": fit}
    adhex("run", write(tmp_path, "fit", job), "--threads", 2, "--out", tmp_path / "fit")
    assert np.load(tmp_path / "fit/speed.npy") == pytest.approx(1500, abs=0.1)
    assert read_result(tmp_path / "fit")["beats"][0]["gain"] == pytest.approx(gain, rel=1e-3)


@pytest.mark.parametrize("gain", [None, 2.5, "fit"])
def test_a_gain_enters_the_loss_and_its_gradient(gain: Any, tmp_path: Path) -> None:
    job = recorded(tmp_path, 3) | {"kind": "gradient", "differentiate": ["speed"]}
    if gain is not None:
        job["beat"][0]["gain"] = gain
    assert_matches_reference(tmp_path, job)
    assert adhex_json("verify", tmp_path / "job.json")["passed"]
    found, observed = np.load(tmp_path / "blocks/traces_0.npy"), np.load(tmp_path / "recorded.npy")
    factor = np.vdot(found, observed) / np.vdot(found, found) if gain == "fit" else gain or 1
    loss = read_result(tmp_path / "blocks")["loss"]
    assert loss == pytest.approx(off(factor * found, observed) ** 2 / 2, rel=1e-9)


def test_verify_tests_something_or_fails(tmp_path: Path) -> None:
    job = recorded(tmp_path, 1)
    met = write(tmp_path, "met", job | {"model": {"name": "acoustic"}})
    assert "nothing to compare" in adhex("verify", met, code=3).stderr
    del job["beat"][0]["observed"]
    checks = adhex_json("verify", write(tmp_path, "unrecorded", job))["checks"]
    assert checks[-1]["name"].startswith("Taylor")
    assert all(check["left"] != 0 for check in checks)


def test_beats_share_their_receivers_and_wavelets_in_the_record(tmp_path: Path) -> None:
    random = np.random.default_rng(0)
    places = random.uniform(0, 7, (4096, 3)) * [1, 0, 0]
    wavelet = {"wavelet": save(tmp_path, "wavelet", np.hanning(20_000))}
    job = sound([16, 1, 1], {"dt": 1e-4, "steps": 3}, point(4, 0, 0) | wavelet, "places.npy")
    save(tmp_path, "places", places)
    job |= {"beat": job["beat"] * 40, "accept": ["all"]}
    adhex("run", write(tmp_path, "job", job), "--threads", 2, "--out", tmp_path / "out")
    first, last = (np.load(tmp_path / f"out/traces_{i}.npy") for i in (0, 39))
    assert first.any()
    np.testing.assert_array_equal(first, last)

    long = job | {"time": {"dt": 1e-4, "steps": 20_000}}
    long["beat"] = [job["beat"][0] | {"receivers": [[1, 0, 0]]}] * 40
    adhex("check", write(tmp_path, "long", long))

    own = [save(tmp_path, f"own{i}", places * (1 + i / 1000)) for i in range(40)]
    job["beat"] = [job["beat"][0] | {"receivers": name} for name in own]
    assert "same receivers" in refusal(tmp_path, job)
