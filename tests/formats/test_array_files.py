"""Each format, as its usual library writes it, gives the digest of the clean .npy files."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import hdf5storage
import nibabel as nib
import numpy as np
import pytest
import scipy.io
from slab import ARRAYS, MASK, SIGMA, affine, digest, refusal, write_slab

Writer = Callable[[Path, Any], object]


def npy_version(version: tuple[int, int]) -> Writer:
    def write(path: Path, array: Any) -> None:
        with path.open("wb") as file:
            np.lib.format.write_array(file, array, version)

    return write


def hdf5(dtype: str | None = None, **options: Any) -> Writer:
    def write(path: Path, array: Any) -> None:
        with h5py.File(path, "w", userblock_size=512) as file:
            data = array if array.dtype == bool else array.astype(dtype)
            file.create_dataset("group/values", data=data, **options)

    return write


def nifti(kind: Any = nib.Nifti1Image, order: str = "<", unit: str = "mm") -> Writer:
    def write(path: Path, array: Any) -> None:
        values = array[:, :, :, None, :] if array.ndim == 4 else array
        scale = np.diag([1000, 1000, 1000, 1]) if unit == "micron" else np.eye(4)
        image = kind(values.astype("f4"), scale @ affine(), kind.header_class(endianness=order))
        image.header.set_xyzt_units(unit)
        nib.save(image, path)

    return write


def turned_nifti(path: Path, array: Any) -> None:
    """The same world, with the voxels' axes swapped and one reversed, in a qform alone."""
    image = nib.Nifti1Image(array.astype("f8"), affine())
    turned = image.as_reoriented(np.array([[1, -1], [0, 1], [2, 1]]))
    turned.set_qform(turned.affine, 1)
    turned.set_sform(None, 0)
    nib.save(turned, path)


def patched(writer: Writer, place: int, patch: bytes) -> Writer:
    def write(path: Path, array: Any) -> None:
        writer(path, array)
        with path.open("r+b") as file:
            file.seek(place)
            file.write(patch)

    return write


def matlab_hdf5(path: Path, array: Any) -> None:
    hdf5storage.savemat(str(path), {"values": array})


WRITERS: dict[str, Writer] = {
    "fortran.npy": lambda path, array: np.save(path, np.asfortranarray(array)),
    "big.npy": lambda path, array: np.save(path, array.astype(">f8")),
    "single.npy": lambda path, array: np.save(path, array.astype("f4")),
    "half.npy": lambda path, array: np.save(path, array.astype(">f2")),
    "long.npy": lambda path, array: np.save(path, array.astype(np.longdouble)),
    "two.npy": npy_version((2, 0)),
    "three.npy": npy_version((3, 0)),
    "stored.npz": lambda path, array: np.savez(path, array),
    "deflated.npz": lambda path, array: np.savez_compressed(path, values=array),
    "plain.h5": hdf5(),
    "chunked.hdf5": hdf5(">f4", chunks=True, compression="gzip", shuffle=True),
    "five.mat": lambda path, array: scipy.io.savemat(path, {"values": array}),
    "seven.mat": lambda path, array: scipy.io.savemat(path, {"v": array}, do_compression=True),
    "seven_three.mat": matlab_hdf5,
    # The first releases that wrote HDF5 said so only in the header's version field.
    "early_seven_three.mat": patched(matlab_hdf5, 0, b"MATLAB 7.0"),
    "one.nii": nifti(),
    "one.nii.gz": nifti(),
    "two.nii.gz": nifti(nib.Nifti2Image),
    "big.nii": nifti(order=">"),
    "big_two.nii": nifti(nib.Nifti2Image, order=">"),
    # A vox_offset that is too small means "after the header and its four bytes of extension flags".
    "no_offset.nii": patched(nifti(), 108, bytes(4)),
    "no_offset_two.nii": patched(nifti(nib.Nifti2Image), 168, bytes(8)),
    "micron.nii": nifti(unit="micron"),
    "turned.nii.gz": turned_nifti,
}


@pytest.fixture(scope="module")
def clean(tmp_path_factory: pytest.TempPathFactory) -> str:
    return digest(write_slab(tmp_path_factory.mktemp("clean")))


def test_one_changed_value_changes_the_digest(tmp_path: Path, clean: str) -> None:
    changed = SIGMA.copy()
    changed[3, 2, 1] += 1 / 128
    np.save(tmp_path / "changed.npy", changed)
    assert digest(write_slab(tmp_path, sigma_l="changed.npy")) != clean


@pytest.mark.parametrize("form", WRITERS)
def test_each_form_gives_the_clean_digest(tmp_path: Path, clean: str, form: str) -> None:
    files = {name: f"{name}_{form}" for name in ARRAYS}
    for name, array in ARRAYS.items():
        WRITERS[form](tmp_path / files[name], array)
    assert digest(write_slab(tmp_path, **files)) == clean


@pytest.mark.parametrize("dtype", ["i1", "u1", ">i2", "u2", "i4", ">u4", "i8", "u8"])
def test_a_mask_may_be_labels_of_any_type(tmp_path: Path, clean: str, dtype: str) -> None:
    np.save(tmp_path / "labels.npy", (MASK * SIGMA * 128).astype(dtype))
    assert digest(write_slab(tmp_path, mask="labels.npy")) == clean


def test_an_image_gives_the_origin_and_is_scaled(tmp_path: Path, clean: str) -> None:
    image = nib.Nifti1Image((SIGMA * 128 - 16).astype("i2"), affine())
    image.header.set_slope_inter(1 / 128, 1 / 8)
    nib.save(image, tmp_path / "scaled.nii.gz")
    assert digest(write_slab(tmp_path, grid="", sigma_l="scaled.nii.gz")) == clean


@pytest.mark.parametrize("ending", ["npz", "h5", "mat"])
def test_one_of_several_arrays_must_be_named(tmp_path: Path, clean: str, ending: str) -> None:
    np.savez(tmp_path / "all.npz", mask=MASK, sigma=SIGMA)
    scipy.io.savemat(tmp_path / "all.mat", {"mask": MASK, "sigma": SIGMA})
    with h5py.File(tmp_path / "all.h5", "w") as file:
        file.update(mask=MASK, sigma=SIGMA)
    assert digest(write_slab(tmp_path, sigma_l=f"all.{ending}:sigma")) == clean
    assert "several arrays (mask, sigma)" in refusal(write_slab(tmp_path, sigma_l=f"all.{ending}"))
    assert "only mask, sigma" in refusal(write_slab(tmp_path, sigma_l=f"all.{ending}:other"))


@pytest.mark.parametrize("form", WRITERS)
def test_a_cut_off_file_is_refused(tmp_path: Path, form: str) -> None:
    WRITERS[form](tmp_path / form, ARRAYS["observed"])
    whole = (tmp_path / form).read_bytes()
    for length in (0, 40, len(whole) // 2, len(whole) - 1):
        (tmp_path / form).write_bytes(whole[:length])
        message = refusal(write_slab(tmp_path, observed=form))
        assert f"beat[0].observed ({form})" in message
        assert "cut off" in message


@pytest.mark.parametrize("form", ["stored.npz", "deflated.npz", "one.nii.gz", "seven.mat"])
def test_damage_that_a_checksum_covers_is_refused(tmp_path: Path, form: str) -> None:
    WRITERS[form](tmp_path / form, ARRAYS["observed"])
    whole = (tmp_path / form).read_bytes()
    for place in range(len(whole) // 2, len(whole) - 100, 8):
        damaged = bytearray(whole)
        damaged[place] ^= 16
        (tmp_path / form).write_bytes(damaged)
        assert form in refusal(write_slab(tmp_path, observed=form))


@pytest.mark.parametrize("place", [0, 9, 16, 24, 25, 27, 31, 48, 49])
@pytest.mark.parametrize("kept", ["unit", "scale"])
def test_a_damaged_hdf5_heap_is_refused(tmp_path: Path, kept: str, place: int) -> None:
    with h5py.File(tmp_path / "sigma.h5", "w", userblock_size=512) as file:
        values = file.create_dataset("sigma", data=SIGMA)
        if kept == "unit":
            values.attrs["units"] = "S/m"
        else:
            values.dims[0].attach_scale(file.create_dataset("x", data=np.arange(len(SIGMA))))
    damaged = bytearray((tmp_path / "sigma.h5").read_bytes())
    damaged[damaged.index(b"GCOL") + place] ^= 64
    (tmp_path / "sigma.h5").write_bytes(damaged)
    assert "it is damaged" in refusal(write_slab(tmp_path, sigma_l="sigma.h5"))


@pytest.mark.parametrize("dtype", ["c16", "U3", "O", "M8[s]", [("a", "f8")]], ids=str)
def test_other_types_are_refused(tmp_path: Path, dtype: Any) -> None:
    np.save(tmp_path / "other.npy", np.zeros(SIGMA.shape, dtype))
    assert "(other.npy): it holds" in refusal(write_slab(tmp_path, sigma_l="other.npy"))


@pytest.mark.parametrize("magic", [b"ni1\0", bytes(4)], ids=["pair", "analyze"])
def test_a_header_whose_values_lie_in_another_file_is_refused(tmp_path: Path, magic: bytes) -> None:
    patched(patched(nifti(), 108, bytes(4)), 344, magic)(tmp_path / "lat.nii", ARRAYS["observed"])
    assert "NIfTI" in refusal(write_slab(tmp_path, observed="lat.nii"))


def test_a_missing_file_is_named(tmp_path: Path) -> None:
    assert "(gone.npy): there is no such file" in refusal(write_slab(tmp_path, mask="gone.npy"))
