"""An array has one name, lies whole in the file that is named, and keeps its zeros and marks."""

import gzip
import json
import struct
import zipfile
from pathlib import Path

import h5py
import nibabel as nib
import numpy as np
import pytest
import scipy.io
from harness import adhex, adhex_json, start
from slab import MASK, SIGMA, TIMES, affine, digest, doubt, refusal, write_slab

PACE = {"radius": 1.5, "duration": 2, "amplitude": 0.5}


def save_image(path, values, spacing, dtype="f4", origin=0):
    matrix = np.diag([spacing] * 3 + [1.0])
    matrix[:2, 3] = origin
    image = nib.Nifti1Image(np.asarray(values, float), matrix)
    image.set_data_dtype(dtype)
    nib.save(image, path)
    return path.name


def write_job(folder, grid, tissue=None, center=(0, 0, 0), beat=None, **more):
    job = {
        "kind": "forward",
        "grid": grid,
        "time": {"duration": 40},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3} | (tissue or {}),
        "beat": [{"stimulus": [{"center": center} | PACE]} | (beat or {})],
    }
    (folder / "job.json").write_text(json.dumps(job | more))
    return folder / "job.json"


def ring(spacing, count, layers):
    """Its cells, and the direction along it."""
    x, y, _ = spacing * np.indices((count, count, layers)) + (spacing - 12) / 2
    inside = abs(np.hypot(x, y) - 4) < 1.2
    return inside, np.stack([-y, x, 0 * x], -1) * inside[..., None]


@pytest.mark.filterwarnings("ignore:Duplicate name")
def test_a_name_that_is_there_twice_is_refused(tmp_path: Path) -> None:
    with (tmp_path / "a.mat").open("wb") as file, zipfile.ZipFile(tmp_path / "a.npz", "w") as zips:
        for values in (2 * SIGMA, SIGMA):
            scipy.io.savemat(file, {"sigma": values})
            with zips.open("sigma.npy", "w") as member:
                np.save(member, values)
    for name in ("a.mat:sigma", "a.npz:sigma"):
        assert 'several arrays named "sigma"' in refusal(write_slab(tmp_path, sigma_l=name))


def test_links_are_followed_only_within_the_file(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["run/lat"] = TIMES
        file["lat"], file["last"] = h5py.SoftLink("/run/lat"), file["run"]
    clean = digest(write_slab(tmp_path))
    for name in ("a.h5", "a.h5:lat", "a.h5:run/lat", "a.h5:last/lat"):
        assert digest(write_slab(tmp_path, observed=name)) == clean
    layout = h5py.VirtualLayout(TIMES.shape, float)
    layout[:] = h5py.VirtualSource("a.h5", "run/lat", TIMES.shape)
    with h5py.File(tmp_path / "b.h5", "w") as file:
        file.create_virtual_dataset("view", layout)
        file.create_dataset("raw", data=TIMES, external=[(tmp_path / "raw", 0, TIMES.nbytes)])
        file["far"] = h5py.ExternalLink("a.h5", "run")
    for name, cause in (
        ("view", "virtual"),
        ("raw", "external storage"),
        ("far/lat", "external link"),
    ):
        assert cause in refusal(write_slab(tmp_path, observed=f"b.h5:{name}"))


def test_a_dataset_that_does_not_open_is_not_passed_over(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("lat", data=TIMES, chunks=(3, 7, 5))
        file["other"] = TIMES
    data = (tmp_path / "a.h5").read_bytes()
    chunked = data.index(struct.pack("<4I", 3, 7, 5, 8)) - 11  # The version of its layout.
    (tmp_path / "a.h5").write_bytes(data[:chunked] + b"\x63" + data[chunked + 1 :])
    assert "several arrays" in refusal(write_slab(tmp_path, observed="a.h5"))
    assert "can't be opened" in refusal(write_slab(tmp_path, observed="a.h5:lat"))


def test_a_huge_dataset_is_refused_before_it_is_unpacked(tmp_path: Path) -> None:
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("movie", (64, 512, 512), "f4", chunks=(1, 64, 64))
    job = write_slab(tmp_path, "shape = [9, 7, 5]", sigma_l="a.h5")
    assert "larger than the grid's" in refusal(job)


def test_an_images_header_is_checked(tmp_path: Path) -> None:
    def changed(kind, offset, new):
        image = kind(MASK.astype("u1"), None)
        image.set_qform(affine(), 1)
        data = image.to_bytes()
        (tmp_path / "a.nii").write_bytes(data[:offset] + new + data[offset + len(new) :])
        return refusal(write_slab(tmp_path, mask="a.nii"))

    assert "pixdim[1] is -0.25" in changed(nib.Nifti1Image, 80, struct.pack("<f", -0.25))
    assert "no shape" in changed(nib.Nifti1Image, 46, struct.pack("<h", -5))
    assert "no shape" in changed(nib.Nifti2Image, 16, struct.pack("<q", 65535))


def test_a_checksum_far_beyond_the_values_is_compared(tmp_path: Path) -> None:
    data = gzip.compress(nib.Nifti1Image(SIGMA, affine()).to_bytes() + bytes(1 << 22))
    (tmp_path / "a.nii.gz").write_bytes(data[:-8] + bytes(4) + data[-4:])
    assert "damaged" in refusal(write_slab(tmp_path, sigma_l="a.nii.gz"))


def test_a_vanishing_velocity_is_bad_input(tmp_path: Path) -> None:
    job = write_job(tmp_path, {"shape": [9, 9, 1], "spacing": 0.25})
    keys = json.loads(job.read_text()) | {"tissue": {"velocity_l": 0.5, "velocity_t": 1e-300}}
    job.write_text(json.dumps(keys))
    assert "velocity" in refusal(job)


@pytest.mark.parametrize("dtype", ["i2", "u1"])
def test_a_zero_fibre_stays_zero_in_scaled_integers(tmp_path: Path, dtype: str) -> None:
    def notes(dtype):
        fibres = save_image(tmp_path / "f.nii", ring(1, 12, 2)[1], 1, dtype, -5.5)
        job = write_job(tmp_path, {"mask": mask}, {"fibres": fibres}, (4, 0, 0))
        return adhex_json("check", job)["notes"]

    mask = save_image(tmp_path / "m.nii", ring(0.25, 48, 3)[0], 0.25, origin=-5.875)
    assert "took the nearest" in "".join(notes("f4"))
    assert notes(dtype) == notes("f4")


@pytest.mark.usefixtures("doubting")
def test_marks_are_judged_in_the_files_numbers(tmp_path: Path) -> None:
    x, y, _ = 0.25 * np.indices((40, 40, 1))
    times, hole = 1 + np.hypot(x, y) / 0.43, (x > 7) & (y < 4)

    def check(observed, code):
        grid, beat = (
            {"shape": [40, 40, 1], "spacing": 0.25},
            {"observed": observed, "offset": "fit"},
        )
        return adhex("check", write_job(tmp_path, grid, beat=beat, kind="gradient"), code=code)

    for mark, code in (np.nan, 0), (-1, 2), (-999, 2), (65535, 2):
        np.save(tmp_path / "us.npy", np.where(hole, mark, 1000 * times))
        assert ("time-marks" in check("us.npy:unit=us", code).stderr) == bool(code), mark
    check(save_image(tmp_path / "a.nii", times - 11.3, 0.25, "i2"), 0)
    for mark in (0, -1, 99):
        packed = save_image(tmp_path / "a.nii", np.where(hole, mark, times - 11.3), 0.25, "i2")
        assert "time-marks" in check(packed, 2).stderr, mark


def test_fibres_that_may_be_fsls_are_doubted(tmp_path: Path) -> None:
    def found(values, option=":axes=voxel"):
        fibres = save_image(tmp_path / "f.nii", values, 0.25) + option
        job = write_job(tmp_path, {"mask": mask}, {"fibres": fibres}, (2, 6, 0))
        return doubt(job, "orientation")

    inside, along = ring(0.25, 48, 5)
    mask = save_image(tmp_path / "m.nii", inside, 0.25)
    assert not found(along)
    assert "FSL" in found(along * [-1, 1, 1])
    assert found(along * [-1, 1, 1], "")
    assert "FSL" in found(np.ones_like(along))
    assert not found(np.ones_like(along) * [0, 1, 1])


def test_regions_of_wider_voxels_reach_the_walls(tmp_path: Path) -> None:
    def job(labels):
        regions = save_image(tmp_path / "r.nii", labels, 1, origin=-5.5)
        fit = {"parameters": ["scale"], "bounds": {"scale": [0.5, 2]}, "regions": regions}
        beat = {"observed": "times.npy"}
        return write_job(tmp_path, {"mask": mask}, {}, (4, 0, 0), beat, kind="fit", fit=fit)

    mask = save_image(tmp_path / "m.nii", ring(0.25, 48, 1)[0], 0.25, origin=-5.875)
    np.save(tmp_path / "times.npy", np.random.default_rng(0).random((48, 48)))
    inside, right = ring(1, 12, 1)[0], np.indices((12, 12, 1))[0] > 5
    notes = adhex_json("check", job(np.where(inside, 1 + right, np.nan)))["notes"]
    assert any("fit.regions" in note and "took the nearest" in note for note in notes)
    assert "label 0" in doubt(job(inside * (1 + right)), "mask-values")
    assert not doubt(job(inside * right), "mask-values")


@pytest.mark.parametrize("name", ["a.npy", "a.npz", "a.nii", "a.nii.gz", "a.h5", "a.mat", "z.mat"])
def test_a_cut_off_array_gives_the_clean_result_or_is_refused(tmp_path: Path, name: str) -> None:
    file = tmp_path / name
    if name == "a.h5":
        with h5py.File(file, "w") as opened:
            opened.create_dataset("sigma", data=SIGMA, compression="gzip")
    elif name.endswith("mat"):
        scipy.io.savemat(file, {"sigma": SIGMA}, do_compression=name == "z.mat")
    elif "nii" in name:
        nib.save(nib.Nifti2Image(SIGMA, affine()), file)
    else:
        (np.save if name == "a.npy" else np.savez)(file, SIGMA)
    job, whole = write_slab(tmp_path, sigma_l=name), file.read_bytes()
    clean = digest(job)
    for length in (*np.random.default_rng(list(name.encode())).integers(len(whole), size=6), -1):
        file.write_bytes(whole[:length])
        process = start("run", job, "--reference", "--json", "--out", tmp_path / f"cut{length}")
        out = process.communicate()[0]
        assert process.returncode == 2 or json.loads(out)["digest"] == clean, length


def test_a_packed_parameter_is_0_only_if_its_range_has_0(tmp_path: Path) -> None:
    for dtype, scar, code in ("i2", 1e-6, 0), ("u1", 5e-4, 0), ("i2", 0, 2), ("u1", 0, 2):
        sigma = np.full((24, 16, 1), 0.3)
        sigma[15:18, 4:7] = scar
        tissue = {"sigma_t": save_image(tmp_path / "s.nii", sigma, 0.25, dtype)}
        job = write_job(tmp_path, {"shape": sigma.shape, "spacing": 0.25}, tissue, accept=["all"])
        assert ("has 0" in adhex("check", job, code=code).stderr) == bool(code)
