"""What a file says about its numbers is used or refused: scale, marks, unit, axes and labels."""

from pathlib import Path
from typing import Any

import h5py
import hdf5storage
import nibabel as nib
import numpy as np
import pytest
import scipy.io
import scipy.ndimage
from slab import (
    FIBRES,
    MASK,
    ORIGIN,
    SIGMA,
    SPACING,
    TIMES,
    affine,
    digest,
    doubt,
    refusal,
    write_slab,
)

COUNTS = np.nan_to_num(TIMES * 16, nan=-999)


@pytest.fixture(scope="module")
def clean(tmp_path_factory: pytest.TempPathFactory) -> str:
    return digest(write_slab(tmp_path_factory.mktemp("clean")))


def dataset(folder: Path, values: Any, axes: Any = None, **attributes: Any) -> str:
    """Each of `axes` is a name, coordinates and their unit, stored as netCDF stores them."""
    with h5py.File(folder / "a.nc", "w") as file:
        file["values"] = values
        file["values"].attrs.update(attributes)
        for place, (name, coordinates, unit) in enumerate(axes or []):
            file[name] = coordinates
            file[name].attrs["units"] = unit
            file[name].make_scale(name)
            file["values"].dims[place].attach_scale(file[name])
    return "a.nc"


@pytest.mark.parametrize(
    ("values", "attributes"),
    [
        (COUNTS.astype("i2"), {"scale_factor": 1 / 16, "_FillValue": -999}),
        (COUNTS - 160, {"scale_factor": 1 / 16, "add_offset": 10, "missing_value": [-1159, 7e3]}),
        (COUNTS, {"scale_factor": "0.0625", "valid_range": [-200, 200]}),
        (COUNTS, {"scale_factor": 1 / 16, "valid_min": -200}),
        (np.nan_to_num(TIMES, nan=-999.9).astype("f4"), {"_FillValue": -999.9}),
        (np.nan_to_num(TIMES * 1000, nan=-9999), {"units": "microseconds"}),
        (TIMES, {"units": np.bytes_("ms")}),
    ],
)
def test_packed_times_are_unpacked(
    tmp_path: Path, clean: str, values: Any, attributes: Any
) -> None:
    assert digest(write_slab(tmp_path, observed=dataset(tmp_path, values, **attributes))) == clean


def test_a_mark_for_no_time_outlasts_scaling(tmp_path: Path) -> None:
    marked = np.nan_to_num(TIMES, nan=-10000)
    marked[0, 0, 0] = -20000
    nib.save(nib.Nifti1Image(marked, affine(), dtype="i2"), tmp_path / "a.nii")
    stored: Any = nib.load(tmp_path / "a.nii")
    assert -10000 not in stored.get_fdata()
    values = np.asarray(stored.dataobj, float)
    np.save(tmp_path / "a.npy", np.where(np.isnan(TIMES), np.nan, values))
    expected = digest(write_slab(tmp_path, observed="a.npy"))
    assert digest(write_slab(tmp_path, observed="a.nii")) == expected


@pytest.mark.parametrize(
    "unit", ["mS/cm", "mS cm-1", "millisiemens / centimeter", "\u00b5S/mm*%^-1"]
)
def test_a_unit_is_converted(tmp_path: Path, clean: str, unit: str) -> None:
    name = dataset(tmp_path, SIGMA * 10, units=unit)
    assert digest(write_slab(tmp_path, sigma_l=name)) == clean


def test_a_unit_that_does_not_fit_is_refused_or_overruled(tmp_path: Path, clean: str) -> None:
    name = dataset(tmp_path, SIGMA, units="mm^2/ms")
    assert "can't be converted to S/m" in refusal(write_slab(tmp_path, sigma_l=name))
    assert digest(write_slab(tmp_path, sigma_l=f"{name}:values:unit=mS/mm")) == clean


def test_named_axes_come_in_any_order_and_direction(tmp_path: Path, clean: str) -> None:
    x, y, z = (ORIGIN[axis] + SPACING * np.arange(n) for axis, n in enumerate(SIGMA.shape))
    axes = [("Z", z.astype("f4"), "mm"), ("y", y[::-1] * 1000, "um"), ("x", x, "")]
    name = dataset(tmp_path, SIGMA.T[:, ::-1], axes)
    assert digest(write_slab(tmp_path, grid="", sigma_l=name)) == clean
    counted = [(name, np.arange(n), "") for name, n in zip("czyx", FIBRES.T.shape, strict=True)]
    assert digest(write_slab(tmp_path, fibres=dataset(tmp_path, FIBRES.T, counted))) == clean
    axes[2] = ("x", x**3, "mm")
    assert "evenly" in refusal(write_slab(tmp_path, sigma_l=dataset(tmp_path, SIGMA.T, axes)))


@pytest.mark.parametrize(("fill", "doubted"), [(None, True), (np.nan, False)])
def test_unwritten_chunks_are_no_times(tmp_path: Path, fill: Any, doubted: bool) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        times = file.create_dataset("t", TIMES.shape, float, chunks=(3, 7, 5), fillvalue=fill)
        times[:6] = TIMES[:6]
    found = doubt(write_slab(tmp_path, observed="a.h5"), "incomplete-file")
    assert ("1 of its 3 chunks" in found) == doubted


def test_what_is_no_array_is_refused_for_what_it_is(tmp_path: Path) -> None:
    hdf5storage.savemat(str(tmp_path / "a.mat"), {"text": "abc", "none": np.zeros((0, 3))})
    scipy.io.savemat(tmp_path / "four.mat", {"m": np.ones((9, 7))}, format="4")
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("mask", data=np.ones(MASK.shape), compression="lzf")
    nib.save(nib.Nifti1Image(np.ones((*MASK.shape, 2)), affine()), tmp_path / "a.nii")
    with (tmp_path / "two.npy").open("wb") as stream:
        for array in (MASK, SIGMA):
            np.save(stream, array)
    for name, cause in [
        ("two.npy", "several arrays"),
        ("a.mat:text", "MATLAB char"),
        ("a.mat:none", "empty"),
        ("a.h5", "lzf"),
        ("a.nii", "(9, 7, 5, 2)"),
        ("four.mat", "the grid needs (9, 7, 1, 3)"),
    ]:
        assert cause in refusal(write_slab(tmp_path, mask=name))


def test_a_mask_of_several_labels_must_name_its_tissue(tmp_path: Path, clean: str) -> None:
    labels = np.where(MASK, 1 + 2 * (SIGMA > 0.2), 2.0)
    nib.save(nib.Nifti1Image(labels, affine(), dtype="u1"), tmp_path / "a.nii")
    assert "labels 1, 2, 3" in doubt(write_slab(tmp_path, mask="a.nii"), "mask-values")
    assert not doubt(write_slab(tmp_path, mask="a.nii:labels=1,3"), "mask-values")
    assert digest(write_slab(tmp_path, mask="a.nii:labels=1,3")) == clean


@pytest.mark.usefixtures("doubting")
def test_an_interpolated_mask_is_refused(tmp_path: Path) -> None:
    np.save(tmp_path / "a.npy", scipy.ndimage.gaussian_filter(MASK * 1.0, 0.5))
    assert "fractions" in refusal(write_slab(tmp_path, mask="a.npy"))


def test_a_threshold_or_rounding_leaves_the_mask(tmp_path: Path, clean: str) -> None:
    np.save(tmp_path / "a.npy", scipy.ndimage.gaussian_filter(MASK * 1.0, 0.5))
    np.save(tmp_path / "b.npy", 255 * MASK + 1e-9 * SIGMA)
    for name in ("a.npy:above=0.5", "b.npy"):
        assert not doubt(write_slab(tmp_path, mask=name), "mask-values")
        assert digest(write_slab(tmp_path, mask=name)) == clean
