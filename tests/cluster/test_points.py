"""One recorded point is one residual. Weightless rows, held-out points and clocks have no say."""

import csv
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pytest
from harness import read_result
from scipy.ndimage import map_coordinates
from sheet import SHAPE, SPACING, Array, Keys, activation, electrodes, fitted, run, save, scored
from sheet import sheet as forward

WIDE = 8
PLAIN = {"pinned": True, "iterations": 0}


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def noisy(noise: float = 0.1) -> Array:
    return activation(forward()) + np.random.default_rng(0).normal(0, noise, SHAPE)


def fit(recorded: Array | str, grid: Keys | None = None, **keys: Any) -> Any:
    job = fitted(scored(np.zeros(1)))
    job["beat"][0]["observed"] = recorded if isinstance(recorded, str) else save(recorded)
    job["grid"] |= grid or {}
    job["fit"] |= keys
    out = run(job, "--threads=1")
    rows = list(csv.DictReader((out / "residuals_0.csv").read_text().splitlines()))
    arrays = {name: np.load(out / f"{name}.npy") for name in ("sigma_l", "trust")}
    return read_result(out) | arrays | {"rows": rows}


def camera() -> tuple[str, Array]:
    """An image, and its pixels as electrodes."""
    pixels = noisy().reshape(SHAPE[0] // WIDE, WIDE, -1, WIDE, 1).mean((1, 3))
    affine = np.diag([WIDE * SPACING, WIDE * SPACING, SPACING, 1])
    affine[:2, 3] = SPACING * (WIDE - 1) / 2
    nibabel.Nifti1Image(pixels, affine).to_filename("camera.nii")  # type: ignore[no-untyped-call]
    centres = np.indices(pixels.shape).reshape(3, -1).T @ affine[:3, :3] + affine[:3, 3]
    return "camera.nii", np.column_stack([centres, pixels.ravel()])


def test_a_wide_pixel_is_an_electrode_at_its_centre() -> None:
    image, rows = camera()
    grid = {"blocks": [2, 2, 1]}
    shown, listed = (fit(seen, grid, iterations=4, noise=0.05) for seen in (image, rows))
    assert shown["loss"] == pytest.approx(listed["loss"], rel=1e-9)
    np.testing.assert_allclose(shown["sigma_l"], listed["sigma_l"], rtol=1e-6)
    residuals = np.array([row["residual"] for row in shown["rows"]], float)
    assert shown["beats"][0]["rms"] == pytest.approx(np.sqrt(np.mean(residuals**2)))


@pytest.mark.parametrize("width", [0.11, 0.24, 0.26, 0.4, 0.52])
@pytest.mark.parametrize("blocks", [[1, 1, 1], [5, 3, 1]])
def test_a_pixel_of_any_width_lies_at_its_own_centre(width: float, blocks: list[int]) -> None:
    first = (width - SPACING) / 2
    shape = [int(np.ceil(cells * SPACING / width)) for cells in SHAPE[:2]]
    places = (np.indices(shape) * width + first) / SPACING
    pixels = map_coordinates(activation(forward())[..., 0], places, order=1, mode="nearest")
    affine = np.diag([width, width, SPACING, 1])
    affine[:2, 3] = first
    nibabel.Nifti1Image(pixels[..., None], affine).to_filename("camera.nii")  # type: ignore[no-untyped-call]
    rows = fit("camera.nii", {"blocks": blocks}, **PLAIN)["rows"]
    inner = [row for row in rows if 1 < float(row["x"]) < 11 and 1 < float(row["y"]) < 9]
    numbers = (np.array([[row["x"], row["y"]] for row in inner], float) - first) / width
    assert len(inner) > 250
    np.testing.assert_allclose(numbers, np.round(numbers), atol=0.01)
    np.testing.assert_allclose(
        [float(row["recorded"]) for row in inner], pixels[tuple(np.round(numbers).astype(int).T)]
    )


def test_a_masked_pixel_lies_in_its_own_tissue_however_the_grid_is_cut() -> None:
    mask = np.ones(SHAPE, bool)
    mask[26:30, 18:22] = mask[44:, 32:] = False
    image = camera()[0]
    whole, cut = (
        fit(image, {"mask": save(mask), "blocks": blocks}, **PLAIN)
        for blocks in ([1, 1, 1], [5, 3, 1])
    )
    assert cut["misfit"] == pytest.approx(whole["misfit"], rel=1e-9)
    places = {(float(row["x"]) / SPACING, float(row["y"]) / SPACING) for row in cut["rows"]}
    assert len(places) == 27  # Three lie at the stimulus.
    assert {(25, 19.5), (41.5, 35.5), (35.5, 19.5)} <= places


def test_a_wrong_annotation_is_found_in_sparse_blocks_and_among_weightless_rows() -> None:
    times = noisy()
    rows = electrodes(times, every=4)
    rows = np.column_stack([rows, np.ones(len(rows))])
    rows[33, 3] += 20
    unused = np.random.default_rng(1).random((17000, 5)) * [11, 9, 0, 40, 0]
    grid = {"blocks": [4, 4, 1]}
    assert fit(np.vstack([rows, unused]), grid, **PLAIN)["beats"][0]["set_aside"] == [34]

    # So many that they are not all gathered, and a few by themselves in their block.
    many = np.random.default_rng(2).integers([0, 12, 0], [20, 40, 1], (17000, 3))
    crowd = np.column_stack([SPACING * many, times[tuple(many.T)], np.ones(len(many))])
    assert 34 in fit(np.vstack([rows, crowd]), grid, **PLAIN)["beats"][0]["set_aside"]


def test_every_held_out_point_is_scored_and_none_has_a_say() -> None:
    rows = electrodes(noisy(), every=2)
    first = fit(rows, held_out=0.3, iterations=2)
    held = [i for i, row in enumerate(first["rows"]) if row["role"] == "held out"]
    rows[held[::9], 3] += 20
    second = fit(rows, held_out=0.3, iterations=2)
    np.testing.assert_array_equal(second["sigma_l"], first["sigma_l"])
    assert {second["rows"][i]["role"] for i in held} == {"held out"}
    residuals = np.array([second["rows"][i]["residual"] for i in held], float)
    assert second["beats"][0]["held_out_rms"] == pytest.approx(np.sqrt(np.mean(residuals**2)))


def on_a_clock(clock: float) -> Array:
    """Whole 1024ths of a ms, which a time stamp does not round."""
    return np.round(1024 * noisy()) / 1024 + clock


def test_a_time_stamp_changes_only_the_offset() -> None:
    plain, stamped = (fit(on_a_clock(clock), iterations=3) for clock in (0, 1.7e12))
    assert stamped["history"][-1]["weight"] == pytest.approx(plain["history"][-1]["weight"])
    offset = plain["beats"][0]["offset"]
    assert stamped["beats"][0]["offset"] == pytest.approx(1.7e12 + offset, rel=0, abs=1e-3)
    for name in "sigma_l", "trust":
        np.testing.assert_allclose(stamped[name], plain[name], rtol=1e-3)
    assert float(stamped["rows"][0]["recorded"]) == 1.7e12 + float(plain["rows"][0]["recorded"])


@pytest.mark.parametrize(("clock", "error"), [(1.7e12, -1.7e12), (0, -(2.0**31)), (0, 1.7e12)])
def test_a_wildly_wrong_annotation_does_what_any_other_does(clock: float, error: float) -> None:
    def with_error(clock: float, error: float) -> Any:
        rows = electrodes(on_a_clock(clock), every=4)
        rows[33, 3] += error
        job = fitted(scored(rows)) | {"accept": ["all"]}
        job["fit"] |= {"iterations": 3}
        return read_result(run(job, "--threads=1"))

    mild, wild = with_error(0, 30), with_error(clock, error)
    assert wild["beats"][0]["set_aside"] == mild["beats"][0]["set_aside"] == [34]
    assert wild["history"][-1]["weight"] == pytest.approx(mild["history"][-1]["weight"], rel=1e-3)
    assert wild["loss"] == pytest.approx(mild["loss"], rel=1e-3)


@pytest.mark.parametrize("how", ["--threads=1", "--reference"])
@pytest.mark.parametrize("given", [False, True])
def test_a_clock_costs_a_gradient_no_digits(how: str, given: bool) -> None:
    def gradient(clock: float) -> Array:
        job = scored(on_a_clock(clock), {"offset": clock if given else "fit"})
        return np.asarray(np.load(run(job, how) / "grad_sigma_l.npy"))

    plain = gradient(0)
    np.testing.assert_allclose(gradient(3.6e7), plain, rtol=0, atol=1e-12 * abs(plain).max())


@pytest.mark.parametrize("blocks", [[1, 1, 1], [4, 4, 1], [3, 5, 1]])
def test_a_wrong_pixel_is_found_wherever_tiles_and_blocks_end(blocks: list[int]) -> None:
    """The map is too large to be screened as a whole, and a few of its pixels stick out."""
    tables = {"grid": {"shape": [160, 160, 1], "spacing": SPACING, "blocks": blocks}}
    tables |= {"time": {"duration": 160}}
    times = np.random.default_rng(0).normal(activation(forward(**tables)), 0.1)
    seen = np.indices(times.shape)[1] < 120
    seen[30:33, 120:122] = seen[130:133, 120:122] = seen[70, 150] = True
    wrong = [[31, 120, 0], [60, 60, 0], [70, 150, 0], [131, 121, 0]]
    times[tuple(np.transpose(wrong))] += 15
    job = fitted(scored(np.where(seen, times, np.nan), **tables))
    job["fit"] |= PLAIN
    assert read_result(run(job, "--threads=2"))["beats"][0]["set_aside"] == wrong
