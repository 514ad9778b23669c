"""A fit that contradicts its job fails the verdict, and has no trust where it is in doubt."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import read_result
from sheet import SHAPE, Array, Keys, activation, fitted, pace, refusal, run, save, scored, sheet

MARGIN = 20


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def noisy(times: Array) -> Array:
    return times + np.random.default_rng(0).normal(0, 0.2, times.shape)


def fit(times: Array, site: Keys, grid: Keys | None = None, **keys: Any) -> Any:
    job = fitted(scored(noisy(times), {"stimulus": [site]}))
    job["grid"] |= {"shape": times.shape, "blocks": [2, 2, 1]} | (grid or {})
    job["fit"] |= keys
    out = run(job, "--threads=1")
    return read_result(out) | {"folder": str(out), "trust": np.load(out / "trust.npy")}


def wider(site: Keys) -> Array:
    """Of tissue that goes on beyond the high end of x."""
    grid = {"shape": (SHAPE[0] + MARGIN, *SHAPE[1:]), "spacing": 0.25}
    return activation(sheet(grid=grid, beat=[{"stimulus": [site]}]))


@pytest.mark.parametrize("masked", [False, True])
def test_a_slow_rim_at_a_cameras_edge_fails_until_the_map_has_a_margin(masked: bool) -> None:
    site = pace((4, 5, 0))
    times = wider(site)
    times[SHAPE[0] :] = np.nan
    mask = {"mask": save(np.isfinite(times))}
    window = fit(times, site, mask) if masked else fit(times[: SHAPE[0]], site)
    assert window["verdict"].startswith("Stopped")
    assert "slow along its edge at high x, " in window["verdict"]
    assert not window["trust"][SHAPE[0] - 14 : SHAPE[0]].any()
    assert window["trust"][SHAPE[0] - 15].min() > 0.5
    assert fit(times, site)["verdict"].startswith("Converged")


def test_a_slab_has_its_rim_doubted_whatever_its_mask() -> None:
    site = pace((4, 5, 0))
    grid = {"shape": (SHAPE[0] + MARGIN, SHAPE[1], 3), "spacing": 0.25}
    times = activation(sheet(grid=grid, beat=[{"stimulus": [site]}]))
    times[SHAPE[0] :] = np.nan
    window = fit(times, site, {"mask": save(np.isfinite(times))})
    assert "slow along its edge at high x, " in window["verdict"]
    assert not window["trust"][SHAPE[0] - 14 : SHAPE[0]].any()


def test_a_rim_in_the_first_guess_is_still_doubted() -> None:
    site = pace((4, 5, 0))
    times = wider(site)[: SHAPE[0]]
    folder = Path(fit(times, site)["folder"])
    job = fitted(scored(noisy(times), {"stimulus": [site]}))
    job["tissue"] = {name: str(folder / f"{name}.npy") for name in job["tissue"]}
    assert "slow along its edge at high x, " in read_result(run(job, "--threads=1"))["verdict"]


def test_one_scar_at_a_wall_is_no_rim() -> None:
    site, shape = pace((3, 6, 0)), (80, 40, 1)
    x, y, _ = 0.25 * np.indices(shape)
    scar = np.hypot(x - 12, y) <= 2.5
    tissue = dict.fromkeys(("sigma_l", "sigma_t"), save(np.where(scar, 0.08, 0.2)))
    grid = {"shape": shape, "spacing": 0.25}
    times = activation(sheet(grid=grid, tissue=tissue, beat=[{"stimulus": [site]}]))
    result = fit(np.where(np.abs(x - 12) <= 3.5, times, np.nan), site)
    assert "rim" not in result["verdict"]
    assert np.median(result["trust"][scar]) > 0.5


def test_a_mirrored_map_fails_also_when_its_fit_is_continued() -> None:
    site = pace((4, 5, 0))
    times = activation(sheet(beat=[{"stimulus": [site]}]))
    assert fit(times, site)["verdict"].startswith("Converged")
    first = fit(times[::-1], site)
    for result in first, fit(times[::-1], site, continue_from=first["folder"]):
        assert result["verdict"].startswith("Stopped")
        assert "mirrored in x" in result["verdict"]
        assert not result["trust"].any()


def test_a_site_at_the_edge_by_which_a_front_enters_contradicts_nothing() -> None:
    times = wider(pace((1, 5, 0)))[MARGIN:]
    result = fit(times, pace((0, 5, 0)), iterations=5)
    assert result["beats"][0]["sources"][0]["center"][0] < -3.25
    assert "site moved" not in result["verdict"]
    assert "site moved" in fit(times, pace((5, 5, 0)), iterations=5)["verdict"]


def test_a_beat_that_captures_only_in_slowed_tissue_is_doubted(doubting: None) -> None:
    times = save(activation(sheet()))
    beats = [{"stimulus": [pace(radius=radius)], "observed": times} for radius in (1.5, 0.3)]
    job = fitted(sheet(beat=beats, tissue={"sigma_l": 0.14, "sigma_t": 0.14}))
    job["fit"] |= {"bounds": {"scale": [0.4, 2]}, "regions": save(np.ones(SHAPE))}
    assert "first guess the stimuli of beat 1" in refusal(job, "no-capture", "--threads=1")


def test_the_loss_is_that_of_the_written_fields_after_fibres_were_turned() -> None:
    sites = [{"stimulus": [pace((x, y, 0), pinned=True)]} for x, y in ((1, 1), (11, 1))]
    beats = [site | {"observed": save(noisy(activation(sheet(beat=[site]))))} for site in sites]
    bounds = {"sigma_l": [0.05, 0.4], "sigma_t": [0.05, 0.4]}
    keys = {"parameters": [*bounds, "fibres"], "bounds": bounds, "iterations": 14}
    job = sheet(kind="fit", beat=beats, tissue={"sigma_l": 0.25, "sigma_t": 0.15}, fit=keys)
    out = run(job, "--threads=1")
    first = read_result(out)
    assert first["loss"] != first["history"][-1]["loss"]
    again = run(job | {"fit": keys | {"continue_from": str(out), "iterations": 0}}, "--threads=1")
    assert first["loss"] == pytest.approx(read_result(again)["history"][0]["loss"], rel=1e-4)


def test_one_edge_that_is_a_little_slow_contradicts_nothing() -> None:
    sigma = save(np.where(np.indices(SHAPE)[0] < 8, 0.87 * 0.2, 0.2))
    site = pace((8, 5, 0))
    times = activation(
        sheet(beat=[{"stimulus": [site]}], tissue={"sigma_l": sigma, "sigma_t": sigma})
    )
    result = fit(times, site)
    field = np.load(f"{result['folder']}/sigma_l.npy")
    assert np.median(field[0] / field[12]) < 0.9
    assert result["verdict"].startswith("Converged")
