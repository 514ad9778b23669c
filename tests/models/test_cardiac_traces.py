"""Losses on a heart's voltage over time. test_every_model.py has the suite that they also pass."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex, adhex_json, read_result
from model_jobs import Job, assert_matches_reference, gradient_job, save, write

MODEL = {
    "name": "mitchell-schaeffer",
    "readout": "activation",
    "parameters": [{"name": "tau_out"}],
    "receivers": True,
}


def strip_job(steps: int = 300, **beat: Any) -> Job:
    """A 10 mm strip that is paced at one end."""
    stimulus = {"lo": [0, 0, 0], "hi": [1.5, 9, 0], "duration": 2.0, "amplitude": 0.5}
    return {
        "kind": "forward",
        "grid": {"shape": [21, 4, 1], "spacing": 0.5, "blocks": [2, 1, 1]},
        "time": {"dt": 0.1, "steps": steps},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
        "beat": [{"receivers": [[2, 0.5, 0], [5, 1, 0]], "stimulus": [stimulus]} | beat],
    }


def run(folder: Path, name: str, job: Job) -> Any:
    adhex("run", write(folder, name, job), "--nodes", 2, "--threads", 1, "--out", folder / name)
    return read_result(folder / name)


def test_a_cells_trace_crosses_the_threshold_at_its_activation_time(tmp_path: Path) -> None:
    run(tmp_path, "out", strip_job(receivers=[[5, 1, 0], [5.5, 1, 0], [5.125, 1, 0]]))
    here, beyond, between = np.load(tmp_path / "out/traces_0.npy")
    step = np.argmax(here >= 0.5)
    time = 0.1 * np.interp(0.5, here[step - 1 : step + 1], [step - 1, step])
    assert time == pytest.approx(np.load(tmp_path / "out/activation_0.npy")[10, 2, 0], rel=1e-14)
    np.testing.assert_allclose(between, 0.75 * here + 0.25 * beyond, atol=1e-15)


def test_the_loss_is_the_times_misfit_plus_the_weighted_traces(tmp_path: Path) -> None:
    recorded = np.random.default_rng(0).random((2, 300))
    recorded[:, np.arange(300) % 10 != 0] = np.nan
    job = strip_job(observed=4.0, observed_traces=save(tmp_path, "v", recorded), trace_weight=7.0)
    result = run(tmp_path, "out", job)
    times = np.mean((np.load(tmp_path / "out/activation_0.npy") - 4) ** 2)
    residuals = np.load(tmp_path / "out/traces_0.npy") - recorded
    traces = np.nansum(residuals**2) / np.nansum(recorded**2)
    assert result["loss"] == pytest.approx((times + 7 * traces) / 2, rel=1e-13)
    assert result["beats"][0]["rms"] == pytest.approx(np.sqrt(times), rel=1e-13)
    assert result["beats"][0]["trace_rms"] == pytest.approx(np.sqrt(traces), rel=1e-13)
    report = (tmp_path / "out/report.html").read_text()
    assert "recorded in red" in report
    assert "Residual (simulated" in report


def test_receivers_change_no_bit_of_a_gradient_that_does_not_read_them(tmp_path: Path) -> None:
    job = strip_job(observed=4.0) | {"kind": "gradient"}
    run(tmp_path, "with", job)
    del job["beat"][0]["receivers"]
    run(tmp_path, "without", job)
    for name in ("activation_0.npy", "grad_sigma_l.npy"):
        assert (tmp_path / "with" / name).read_bytes() == (tmp_path / "without" / name).read_bytes()


@pytest.mark.parametrize("round_steps", [1, 3, 4])
def test_any_depth_of_ghosts_matches_the_reference(round_steps: int, tmp_path: Path) -> None:
    """With electrodes and a fitted offset in one beat, and a cotangent in the other."""
    job = gradient_job(tmp_path, MODEL)
    job["time"]["round_steps"] = round_steps
    first, second = job["beat"]
    electrodes = np.column_stack([first["receivers"], np.arange(len(first["receivers"]))])
    first |= {"observed": save(tmp_path, "electrodes", electrodes), "offset": "fit"}
    del second["trace_weight"]
    second["trace_cotangent"] = second.pop("observed_traces")
    assert_matches_reference(tmp_path, job)


def test_receivers_throughout_a_block_of_several_tiles_match_the_reference(tmp_path: Path) -> None:
    random = np.random.default_rng(0)
    shape = [5, 130, 150]
    receivers = random.uniform(0, (np.array(shape) - 1) * 0.5, (2000, 3))
    job = strip_job(7, receivers=save(tmp_path, "at", receivers))
    job |= {"kind": "gradient", "differentiate": ["sigma_l"]}
    job["grid"] |= {"shape": shape, "blocks": [1, 1, 1]}
    job["time"] |= {"dt": 0.05, "round_steps": 4}
    everywhere = {"region": save(tmp_path, "region", random.random(shape) < 0.5)}
    job["beat"][0]["stimulus"] = [everywhere | {"duration": 1.0, "amplitude": 3.0}]
    job["beat"][0]["observed_traces"] = save(tmp_path, "v", random.normal(size=(2000, 7)))
    assert_matches_reference(tmp_path, job)
    shared = adhex_json("run", tmp_path / "job.json", "--threads", 4, "--out", tmp_path / "shared")
    assert shared["digest"] == read_result(tmp_path / "blocks")["digest"]


@pytest.mark.parametrize("with_times", [False, True])
def test_a_fit_finds_how_long_cells_stay_excited(with_times: bool, tmp_path: Path) -> None:
    """Activation times say next to nothing about tau_close."""
    labels = np.indices((21, 4, 1))[0] // 11
    truth = np.where(labels == 1, 100.0, 160.0)
    job = strip_job(3500, receivers=[[x, 0.7, 0] for x in range(1, 10)])
    run(tmp_path, "truth", job | {"model": {"tau_close": save(tmp_path, "tau", truth)}})
    job["beat"][0]["observed_traces"] = "truth/traces_0.npy"
    if with_times:
        job["beat"][0]["observed"] = "truth/activation_0.npy"
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}, "held_out": 0.25}
    fit |= {"regions": save(tmp_path, "labels", labels), "iterations": 20}
    first, *_, last = run(tmp_path, "fit", job | {"kind": "fit", "fit": fit})["history"]
    np.testing.assert_allclose(np.load(tmp_path / "fit/tau_close.npy"), truth, rtol=1e-3)
    assert last["held_out_trace_rms"] < first["held_out_trace_rms"] / 100
    assert (last["rms"] == last["trace_rms"]) != with_times


def test_a_fit_finds_that_a_channel_is_blocked(tmp_path: Path) -> None:
    """The transient outward current makes the notch after the upstroke."""
    job = strip_job(receivers=[[0, 0, 0]]) | {"time": {"dt": 0.02, "steps": 600}}
    job["grid"] = {"shape": [2, 2, 1], "spacing": 0.5}
    job["beat"][0]["stimulus"][0] |= {"duration": 1.0, "amplitude": 50.0}
    run(tmp_path, "truth", job | {"model": {"name": "ten-tusscher", "g_to": 0}})
    job["beat"][0]["observed_traces"] = "truth/traces_0.npy"
    fit = {"parameters": ["g_to"], "bounds": {"g_to": [0, 0.6]}}
    run(tmp_path, "fit", job | {"kind": "fit", "model": {"name": "ten-tusscher"}, "fit": fit})
    assert not np.load(tmp_path / "fit/g_to.npy").any()


def test_a_receiver_beside_the_tissue_is_moved_onto_it(tmp_path: Path) -> None:
    result = run(tmp_path, "out", strip_job(receivers=[[5, 1.5, 0], [5, 2.5, 0]]))
    assert "1 of 2 receivers were moved" in result["notes"][0]
    np.testing.assert_array_equal(*np.load(tmp_path / "out/traces_0.npy"))


@pytest.mark.parametrize(
    ("beat", "message"),
    [
        ({"receivers": [[1, 1, 0], [1, 99, 0]]}, "receiver 2 at (1, 99, 0) lies more than"),
        ({"receivers": None, "observed_traces": np.ones((2, 10))}, "receivers"),
        ({"observed": np.ones((2, 10))}, "are its observed_traces"),
        ({"observed_traces": np.ones((2, 9))}, "each of the 10 steps"),
        ({"observed_traces": np.zeros((2, 10))}, "relative"),
        ({"observed_traces": np.ones((2, 10)), "trace_weight": 0}, "trace_weight"),
        ({"observed_traces": np.ones((2, 10)), "offset": "fit"}, "and not traces"),
        ({"observed_traces": np.ones((2, 10)), "trace_cotangent": np.ones((2, 10))}, "only one"),
        ({"trace_weight": 2}, "needs beat[0].observed_traces"),
    ],
)
def test_a_bad_beat_is_refused_by_name(beat: Job, message: str, tmp_path: Path) -> None:
    job = strip_job(10)
    for key, value in beat.items():
        job["beat"][0][key] = save(tmp_path, key, value) if isinstance(value, np.ndarray) else value
    job["beat"][0] = {key: value for key, value in job["beat"][0].items() if value is not None}
    assert message in adhex_json("check", write(tmp_path, "job", job), code=2)["error"]
