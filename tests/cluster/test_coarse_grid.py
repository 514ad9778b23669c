"""Fits that take their steps on a coarse grid, through the real program."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex, adhex_json, read_result

SHAPE = (96, 64, 1)
X, Y, _ = np.indices(SHAPE) * 0.1
SMOOTH = 1 + 0.3 * np.sin(X / 1.6) * np.cos(Y / 1.3)
SIGMA = 0.05


def write(folder: Path, name: str, sigma: object, fit: dict[str, Any] | None = None) -> Path:
    """A sheet with a hole, paced in a region: forward, or as a fit to "times.npy"."""
    np.save(folder / "mask.npy", np.hypot(X - 3, Y - 5) > 0.6)
    np.save(folder / "paced.npy", X < 0.6)
    job: dict[str, Any] = {
        "kind": "forward",
        "grid": {"mask": "mask.npy", "spacing": 0.1, "blocks": [2, 2, 1]},
        "time": {"duration": 90, "dt": 0.05},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": [{"region": "paced.npy", "duration": 2, "amplitude": 0.5}]}],
    }
    if fit is not None:
        job["beat"][0]["observed"] = "times.npy"
        keys = {"parameters": ["scale"], "bounds": {"scale": [0.2, 2]}, "coarse": 2}
        job |= {"kind": "fit", "fit": keys | fit}
    (folder / f"{name}.json").write_text(json.dumps(job))
    return folder / f"{name}.json"


def run(job: Path, nodes: int = 1) -> Any:
    out = job.with_suffix(f".{nodes}")
    adhex("run", job, "--out", out, "--nodes", nodes, "--threads", 1)
    return read_result(out) | {file.stem: np.load(file) for file in out.glob("*.npy")}


def record(folder: Path, factor: Any) -> None:
    np.save(folder / "sigma.npy", SIGMA * factor)
    times = run(write(folder, "truth", "sigma.npy"))["activation_0"]
    np.save(folder / "times.npy", times + np.random.default_rng(0).normal(7, 0.2, SHAPE))


def error(fit: Any, factor: Any) -> float:
    return float(np.sqrt(np.nanmean((fit["sigma_l"] / SIGMA - factor) ** 2)) / np.std(factor))


def test_a_smooth_field_needs_no_exact_gradient(tmp_path: Path) -> None:
    record(tmp_path, SMOOTH)
    job = write(tmp_path, "fit", 0.8 * SIGMA, {})
    fit = run(job)
    assert fit["verdict"].startswith("Converged")
    assert all(row["gradient_norm"] is None for row in fit["history"])
    assert fit["history"][-1]["evaluations"] <= 6 < fit["history"][-1]["coarse_evaluations"]
    assert error(fit, SMOOTH) < 0.5
    assert run(job, nodes=3)["digest"] == fit["digest"]

    again = run(write(tmp_path, "again", "fit.1/sigma_l.npy"))
    np.testing.assert_array_equal(again["activation_0"], fit["activation_0"])
    going_on = {"continue_from": "fit.1", "tolerance": 1e-5}
    continued = run(write(tmp_path, "more", 0.8 * SIGMA, going_on))
    assert continued["history"][0]["misfit"] == pytest.approx(fit["misfit"], rel=1e-5)
    assert continued["loss"] <= continued["history"][0]["loss"]
    assert error(continued, SMOOTH) < 0.5


def test_exact_gradients_sharpen_a_thin_scar(tmp_path: Path) -> None:
    factor = np.where((abs(X - 6) < 0.15) & (abs(Y - 3) < 2), 0.3, 1)
    record(tmp_path, factor)
    fit = run(write(tmp_path, "fit", SIGMA, {"iterations": 25}))
    passes = sum(row["gradient_norm"] is None for row in fit["history"]) - 1
    assert 0 < passes < len(fit["history"]) - 1
    assert [row["iteration"] for row in fit["history"]] == list(range(len(fit["history"])))
    coarse_only = run(write(tmp_path, "passes", SIGMA, {"iterations": passes}))
    assert error(fit, factor) < error(coarse_only, factor)


@pytest.mark.parametrize("coarse", [False, True])
def test_a_small_fit_has_none_unless_asked(tmp_path: Path, coarse: bool) -> None:
    record(tmp_path, SMOOTH)
    last = run(write(tmp_path, "fit", SIGMA, {"coarse": coarse, "iterations": 1}))["history"][-1]
    assert last["coarse_evaluations"] == 0 < last["gradient_norm"]


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"coarse": 3}, "true, false, 2, 4 or 8"),
        ({"regulariser": "smoothness"}, "only the default objective"),
        ({"parameters": ["tau_in"], "bounds": {"tau_in": [0.2, 0.4]}}, "only fits of conductiv"),
    ],
)
def test_a_stride_that_cannot_be_had_is_refused(
    tmp_path: Path, keys: dict[str, Any], cause: str
) -> None:
    record(tmp_path, SMOOTH)
    assert cause in adhex("check", write(tmp_path, "fit", SIGMA, keys), code=2).stderr


def test_the_benchmark_scores_its_fit_and_writes_it(tmp_path: Path) -> None:
    size = ("--shape", 48, 48, 32, "--steps", 400, "--iterations", 2)
    fit = adhex_json("bench", "larchmont", "--kind", "fit", *size, "--out", tmp_path / "out")
    assert fit["history"][-1]["coarse_evaluations"] > 0
    assert all(0 < fit["field_errors"][name] < 1 for name in ("sigma_l", "sigma_t"))
    assert read_result(tmp_path / "out")["digest"] == fit["digest"]
