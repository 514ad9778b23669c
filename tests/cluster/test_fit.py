"""Fits through the real program."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import PROGRAM, ROOT, adhex, read_result

SHAPE = (40, 16, 1)


def run_strip(folder: Path, sigma: object, fit: str = "") -> Any:
    """Runs a 10 mm strip that is paced at one end: forward, or as a fit to "truth"."""
    job = folder.with_suffix(".toml")
    job.write_text(f"""kind = "{"fit" if fit else "forward"}"
grid = {{ shape = {list(SHAPE)}, spacing = 0.25, blocks = [2, 1, 1] }}
time = {{ dt = 0.04, steps = 900 }}
tissue = {{ sigma_l = {sigma!r}, sigma_t = {sigma!r} }}
[[beat]]
{'observed = "truth/activation_0.npy"' if fit else ""}
stimulus = [{{ center = [0, 0, 0], radius = 1.5, start = 0, duration = 2, amplitude = 0.5 }}]
[fit]
parameters = ["scale"]
{fit}
""")
    adhex("run", job, "--out", folder, "--nodes", 1, "--threads", 1)
    return read_result(folder)


@pytest.fixture
def truth(tmp_path: Path) -> Any:
    """The strip has a slow band across it."""
    sigma = np.full(SHAPE, 0.3)
    sigma[18:28] = 0.12
    np.save(tmp_path / "sigma.npy", sigma)
    np.save(tmp_path / "labels.npy", np.where(sigma < 0.3, 7, 2))
    assert run_strip(tmp_path / "truth", "sigma.npy")["unactivated"] == 0
    return sigma


def test_regions_recover_the_true_values(tmp_path: Path, truth: Any) -> None:
    run_strip(
        tmp_path / "fit", 0.2, 'bounds.scale = [0.1, 2]\nregions = "labels.npy"\npinned = true'
    )
    np.testing.assert_allclose(np.load(tmp_path / "fit/sigma_l.npy"), truth, rtol=1e-4)


def test_a_guess_that_does_not_conduct_converges(tmp_path: Path, truth: Any) -> None:
    fit = run_strip(tmp_path / "fit", 0.002, "bounds.scale = [0.5, 200]\niterations = 30")
    assert fit["history"][0]["unreached"] > 0.8
    assert fit["unactivated"] == 0
    assert fit["history"][-1]["rms"] < 0.05


def test_a_few_noisy_times_leave_a_smooth_field(tmp_path: Path, truth: Any) -> None:
    file = tmp_path / "truth/activation_0.npy"
    random = np.random.default_rng(0)
    noisy = np.load(file) + random.normal(0, 0.3, SHAPE)
    np.save(file, np.where(random.random(SHAPE) < 1 / 15, noisy, np.nan))
    run_strip(tmp_path / "fit", 0.3, "bounds.scale = [0.1, 1.5]")
    error = np.load(tmp_path / "fit/sigma_l.npy") - truth
    assert np.linalg.norm(error) < 0.65 * np.linalg.norm(0.3 - truth)


def record(folder: Path, noise: float, clock: float = 0, every: int = 1) -> None:
    """Spoils the true times as a recording would."""
    file = folder / "truth/activation_0.npy"
    noisy = np.load(file) + clock + np.random.default_rng(0).normal(0, noise, SHAPE)
    recorded = (np.indices(SHAPE) % every == 0).all(axis=0)
    np.save(file, np.where(recorded, noisy, np.nan))


@pytest.mark.parametrize("every", [1, 3])
def test_noise_a_clock_and_a_low_guess_leave_uniform_tissue_uniform(
    tmp_path: Path, every: int
) -> None:
    run_strip(tmp_path / "truth", 0.3)
    record(tmp_path, noise=0.3, clock=10, every=every)
    fit = run_strip(tmp_path / "fit", 0.2, "bounds.scale = [0.1, 2]")
    np.testing.assert_allclose(np.load(tmp_path / "fit/sigma_l.npy"), 0.3, rtol=0.15)
    assert fit["beats"][0]["offset"] == pytest.approx(10, abs=0.5)
    assert fit["verdict"].startswith("Converged")


def test_a_slow_band_keeps_its_edges_in_noise(tmp_path: Path, truth: Any) -> None:
    record(tmp_path, noise=0.2)
    run_strip(tmp_path / "fit", 0.3, "bounds.scale = [0.1, 1.5]")
    assert np.mean((np.load(tmp_path / "fit/sigma_l.npy") < 0.2) == (truth < 0.2)) > 0.95


def test_a_smoothed_fit_has_one_digest_on_one_node_and_on_two(tmp_path: Path, truth: Any) -> None:
    record(tmp_path, noise=0.2, every=3)
    one = run_strip(tmp_path / "fit", 0.2, "bounds.scale = [0.1, 2]\niterations = 8")
    adhex("run", tmp_path / "fit.toml", "--out", tmp_path / "two", "--nodes", 2, "--threads", 1)
    assert read_result(tmp_path / "two")["digest"] == one["digest"]
    assert np.ptp(np.load(tmp_path / "two/sigma_l.npy")) > 0.05


def test_bounds_that_are_too_slow_are_named(tmp_path: Path, truth: Any) -> None:
    fit = run_strip(tmp_path / "fit", 0.01, "bounds.scale = [0.5, 2]\niterations = 10")
    assert "widen fit.bounds" in fit["verdict"]


@pytest.mark.parametrize(("keys", "within"), [("tolerance = 1e-12", 0), ("", 1e-6)])
def test_a_continued_fit_starts_where_it_stopped(
    tmp_path: Path, truth: Any, keys: str, within: float
) -> None:
    settings = "bounds.scale = [0.1, 2]\niterations = 4\n" + keys
    first = run_strip(tmp_path / "first", 0.2, settings)
    second = run_strip(tmp_path / "second", 0.2, settings + '\ncontinue_from = "first"')
    assert second["history"][0]["loss"] == pytest.approx(first["loss"], rel=within, abs=0)
    # The earlier gradient is a trial step's, and its misfit is a last run's. Both keep their bits.
    assert second["history"][0]["gradient_norm"] == first["history"][-1]["gradient_norm"]
    exact = 'bounds.scale = [0.1, 2]\niterations = 1\ntolerance = 1e-12\ncontinue_from = "first"'
    assert run_strip(tmp_path / "exact", 0.2, exact)["history"][0]["misfit"] == first["misfit"]
    assert second["loss"] < first["loss"]


def test_an_example_refuses_a_folder_that_is_in_use(tmp_path: Path) -> None:
    (tmp_path / "job.toml").write_text("mine")
    demo = [sys.executable, ROOT / "examples/demo.py", "--out", tmp_path]
    done = subprocess.run(demo, capture_output=True, text=True, env={"ADHEX_PROGRAM": PROGRAM})
    assert done.returncode != 0
    assert "new or empty" in done.stderr
    assert (tmp_path / "job.toml").read_text() == "mine"
