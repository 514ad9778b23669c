"""In a fit, neither a dead cell beside a recorded point nor an unreached one pulls on the rest."""

from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pytest
from harness import read_result
from scipy.ndimage import map_coordinates
from sheet import SHAPE, SPACING, Array, Keys, activation, fitted, run, save, scored, sheet

X, Y, _ = SPACING * np.indices(SHAPE)
SCAR = np.hypot(X - 7, Y - 5) < 1.8
SIGMA = np.where(SCAR, 0.0005, 0.2)


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def tissue(sigma: Array) -> Keys:
    return dict.fromkeys(["sigma_l", "sigma_t"], save(sigma))


def noisy(times: Array) -> Array:
    return np.random.default_rng(0).normal(times + 30, 0.1)


def read_living(cells: Array) -> Array:
    """From the cells around each place that activate. Where most do not, there is no time."""
    times = activation(sheet(tissue=tissue(SIGMA)))[..., 0]
    sums, share = (
        map_coordinates(part, cells, order=1)
        for part in (np.nan_to_num(times), 1.0 * np.isfinite(times))
    )
    assert ((share > 0.5) & (share < 0.99)).any()
    return noisy(sums / np.where(share > 0.5, share, np.nan))


def fit(recorded: str, guess: Array, duration: float = 60) -> Any:
    job = fitted(scored(np.zeros(1), {"observed": recorded}, tissue=tissue(guess)))
    job["grid"]["blocks"] = [2, 2, 1]
    out = run(job | {"time": {"duration": duration}}, "--threads=1")
    return read_result(out) | {"field": np.load(out / "sigma_l.npy")}


def electrodes() -> str:
    cells = np.random.default_rng(1).random((600, 2)) * np.subtract(SHAPE[:2], 1)
    rows = np.column_stack([SPACING * cells, np.zeros(600), read_living(cells.T)])
    return save(rows[np.isfinite(rows[:, 3])])


def pixels() -> str:
    affine = np.diag([0.45, 0.45, SPACING, 1])
    affine[:2, 3] = 0.1
    seen = read_living((0.45 * np.indices((26, 22)) + 0.1) / SPACING)
    nibabel.Nifti1Image(seen[..., None], affine).to_filename("map.nii")  # type: ignore[no-untyped-call]
    return "map.nii"


@pytest.mark.parametrize("recording", [electrodes, pixels])
def test_a_point_beside_a_scar_reads_only_living_cells(recording: Any) -> None:
    result = fit(recording(), 0.85 * SIGMA)
    assert result["beats"][0]["unreached"] == 0
    np.testing.assert_allclose(result["field"][~SCAR], 0.2, rtol=0.05)


def test_times_within_a_scar_count_but_pull_on_nothing() -> None:
    truth = np.where(np.hypot(X - 3, Y - 7) < 1.8, 0.1, SIGMA)
    times = noisy(activation(sheet(tissue=tissue(truth))))
    clean, filled = (
        fit(save(seen), 0.85 * SIGMA) for seen in (times, np.nan_to_num(times, nan=50))
    )
    assert filled["misfit"] > 100 * clean["misfit"]
    assert filled["beats"][0]["offset"] == pytest.approx(clean["beats"][0]["offset"], abs=0.1)
    assert np.sqrt(np.mean(np.log(filled["field"] / clean["field"])[~SCAR] ** 2)) < 0.03


@pytest.mark.parametrize("guess", [0.13, 0.3])
def test_a_short_run_neither_bends_the_field_nor_stops_the_search(guess: float) -> None:
    times = activation(sheet())
    result = fit(save(noisy(times)), np.full(SHAPE, guess), 0.8 * times.max())
    assert "lengthen the run" in result["verdict"]
    np.testing.assert_allclose(result["field"][times < 0.7 * times.max()], 0.2, rtol=0.05)
