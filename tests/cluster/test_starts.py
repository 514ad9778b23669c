"""Where a front may enter from outside, a fit searches from both starts, and the loss decides."""

import csv
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import adhex
from sheet import Array, Keys, activation, check, electrodes, pace, refusal, save, sheet, write
from test_sites import fit_to, miss, recorded, run, sources

X, Y, _ = 0.25 * np.indices((48, 40, 1))
SITE = (1, 1, 0)
IN_SCAR = np.hypot(*(0.35 * np.indices((48, 48, 1))[:2].T - [6.3, 3.8]).T) < 2.5
TRUTH = np.where(IN_SCAR, 0.1, 0.35)
SCARRED = {"time": {"duration": 75}, "accept": ["coarse-grid"]}


@pytest.fixture(autouse=True)
def as_a_user(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, doubting: None) -> None:
    monkeypatch.chdir(tmp_path)


def beside_a_scar(site: tuple[float, ...], margin: int = 0) -> Array:
    """The times in a sheet that may go on beyond its left edge."""
    sigma = save(np.pad(TRUTH, [(margin, 0), (0, 0), (0, 0)], mode="edge"))
    grid = {"spacing": 0.35, "origin": [-0.35 * margin, 0, 0]}
    job = sheet(grid=grid, tissue={"sigma_l": sigma, "sigma_t": sigma}, **SCARRED)
    times = activation(job | {"beat": [{"stimulus": [pace(site)]}]})
    return times[margin:] + np.random.default_rng(0).normal(30, 0.1, TRUTH.shape)


def fit_beside_a_scar(*beats: Keys, **keys: Any) -> Keys:
    job = fit_to(np.zeros(TRUTH.shape), {}, iterations=12) | SCARRED | {"beat": beats}
    job["grid"]["spacing"] = 0.35
    job["fit"] |= keys
    return job | {"tissue": {"sigma_l": 0.35, "sigma_t": 0.35}}


def doubted_sites(job: Keys) -> int:
    return sum("may enter from outside" in note for note in check(job)["notes"])


def fitted_cells(result: Any, beat: int = 0) -> set[tuple[int, int]]:
    with (result["folder"] / f"residuals_{beat}.csv").open() as file:
        return {(int(row["i"]), int(row["j"])) for row in csv.DictReader(file)}


@pytest.mark.parametrize("stimuli", [[pace(SITE)], []], ids=["given", "found"])
def test_a_true_site_stays_though_a_cone_would_move_it_out(stimuli: list[Keys]) -> None:
    beat = {"observed": save(beside_a_scar(SITE)), "stimulus": stimuli}
    job = fit_beside_a_scar(beat)
    assert doubted_sites(job) == 1
    result = run(job)
    (source,) = sources(result)
    assert miss(source, SITE) < 0.3
    assert "entrance" not in source
    assert np.log(np.load(result["folder"] / "sigma_l.npy") / TRUTH).std() < 0.15
    assert {(0, j) for j in range(20, 40)} <= fitted_cells(result)

    again = run(fit_beside_a_scar(beat, iterations=0, continue_from=str(result["folder"])))
    assert again["misfit"] == pytest.approx(result["misfit"], rel=1e-4)
    assert "ended before it knew whether a front enters" in again["verdict"]


def test_a_start_gains_nothing_by_the_noisy_points_that_it_leaves_out() -> None:
    noise = np.random.default_rng(1).normal(0, 0.5, TRUTH.shape)
    noise[:2] *= 3
    noise[2:, :2] *= 3
    beat = {"observed": save(beside_a_scar(SITE) + noise), "stimulus": [pace(SITE)]}
    job = fit_beside_a_scar(beat, iterations=30)
    assert doubted_sites(job) == 1
    assert miss(sources(run(job))[0], SITE) < 0.5


def test_each_beat_gets_its_own_start() -> None:
    outside = (-4, 5, 0)
    job = fit_beside_a_scar(
        {"observed": save(beside_a_scar(outside, 18)), "stimulus": [pace((0, 5, 0))]},
        {"observed": save(beside_a_scar(SITE)), "stimulus": [pace(SITE)]},
    )
    assert doubted_sites(job) == 2
    result = run(job)
    (entering,), (inside,) = (beat["sources"] for beat in result["beats"])
    assert entering["center"][0] < -1
    assert miss(inside, SITE) < 0.3
    assert (0, 35) in fitted_cells(result, 1) - fitted_cells(result, 0)


def test_electrodes_and_error_bars_take_the_points_of_the_start_that_won() -> None:
    points = electrodes(beside_a_scar(SITE), every=2, first=0) * [1.4, 1.4, 1, 1]
    beat = {"observed": save(points), "stimulus": [pace(SITE)]}
    job = fit_beside_a_scar(beat, error_bars=8)
    assert doubted_sites(job) == 1
    result = run(job)
    assert miss(sources(result)[0], SITE) < 0.5
    with (result["folder"] / "residuals_0.csv").open() as file:
        rows = list(csv.DictReader(file))
    left_out = [(float(r["x"]), float(r["y"]), 0) for r in rows if r["role"] == "left out"]
    assert 0 < np.linalg.norm(np.subtract(left_out, SITE), axis=1).max() < 2.2
    residuals = [float(row["residual"]) for row in rows if row["role"] == "fitted"]
    assert np.mean(np.square(residuals)) / 2 == pytest.approx(result["misfit"])
    low, high = (np.load(result["folder"] / f"sigma_l_{end}.npy") for end in ("low", "high"))
    assert ((low <= TRUTH) & (high >= TRUTH)).mean() > 0.7


@pytest.mark.parametrize(("weight", "early", "count"), [(1e-9, 25, 1), (0.02, 3, 1), (1, 25, 2)])
def test_a_patch_counts_as_a_site_by_its_weight(weight: float, early: float, count: int) -> None:
    patch = np.hypot(X - 9, Y - 7) < 1
    beat = {"weights": save(np.where(patch, weight, 1))}
    job = fit_to(recorded(pace((3, 3, 0))) - early * patch, beat) | {"accept": "all"}
    assert f"shows {count} site" in str(check(job))


@pytest.mark.parametrize(("share", "weight"), [(0.92, 1e-9), (0.25, 1e-4)])
def test_junk_that_is_weighted_out_makes_no_site(share: float, weight: float) -> None:
    random = np.random.default_rng(0)
    junk = random.random(X.shape) < share
    times = np.where(junk, random.uniform(-9, 40, X.shape), recorded(pace((3, 3, 0))))

    def sites(light: float) -> list[str]:
        job = fit_to(times, {"weights": save(np.where(junk, light, 1))}) | {"accept": "all"}
        return [note for note in check(job)["notes"] if "shows" in note]

    assert sites(weight) == sites(0) != []


@pytest.mark.parametrize("form", ["map", "electrodes"])
def test_a_weight_of_next_to_nothing_is_as_none(form: str) -> None:
    random = np.random.default_rng(0)
    times = random.normal(recorded(pace((3, 3, 0))), 0.1)
    light = random.random(X.shape) < 0.9

    def digest(weight: float) -> str:
        weights = np.where(light, weight, 1)
        job = fit_to(times, {"stimulus": [pace((3, 3, 0))]}, iterations=2)
        rows = np.stack([X, Y, 0 * X, times, weights], axis=-1).reshape(-1, 5)
        job["beat"][0] |= {"weights": save(weights)} if form == "map" else {"observed": save(rows)}
        return str(run(job)["digest"])

    assert digest(1e-9) == digest(0) != digest(1e-3)


def test_doubts_judge_the_sites_as_they_were_given() -> None:
    times, beat = recorded(pace()), {"stimulus": [pace()]}
    assert "runs toward the stimuli" in refusal(fit_to(-times, beat), "orientation")
    window = times[16:, 12:]
    assert "the recorded front may enter" in str(check(fit_to(window, beat)))
    refusal(fit_to(window[::-1], beat), "orientation")


def test_zeros_round_a_stimulus_are_marks_if_a_gap_follows_them() -> None:
    times, beat = recorded(pace()), {"stimulus": [pace()]}
    near = np.hypot(X - 1, Y - 1) < 3.5
    refusal(fit_to(np.where(near, 0, times), beat), "time-marks")
    from_zero = np.maximum(times - times[near].max(), 0)
    adhex("check", write(fit_to(from_zero, beat)))
