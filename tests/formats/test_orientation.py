"""Arrays and fibres lie as their writers meant, or the job doubts it."""

import json
from pathlib import Path
from typing import Any

import adhex
import nibabel as nib
import numpy as np
import pytest
from slab import FIBRES, MASK, SIGMA, TIMES, affine, digest, doubt, write_slab

FLIP_X = np.array([[0, -1], [1, 1], [2, 1]])
TO_LPS = np.array([-1, -1, 1])


@pytest.fixture(scope="module")
def clean(tmp_path_factory: pytest.TempPathFactory) -> str:
    return digest(write_slab(tmp_path_factory.mktemp("clean")))


def image(path: Path, values: Any, order: Any = None, place: Any = None, itk: bool = False) -> str:
    saved = nib.Nifti1Image(values * 1.0, affine() if place is None else place)
    saved = saved if order is None else saved.as_reoriented(order)
    if itk:
        saved.header["intent_code"], saved.header["regular"] = 1007, b"r"
    nib.save(saved, path)
    return path.name


def images(folder: Path, order: Any = FLIP_X) -> dict[str, str]:
    arrays = {"mask": MASK, "sigma_l": SIGMA, "fibres": FIBRES, "observed": TIMES}
    return {key: image(folder / f"{key}.nii", values, order) for key, values in arrays.items()}


def test_a_plain_array_beside_a_flipped_mask_is_doubted(tmp_path: Path) -> None:
    files = images(tmp_path) | {"sigma_l": "a.npy"}
    np.save(tmp_path / "a.npy", SIGMA[::-1])
    assert "flipped" in doubt(write_slab(tmp_path, **files), "orientation")
    np.save(tmp_path / "a.npy", SIGMA[::-1] + SIGMA)
    assert not doubt(write_slab(tmp_path, **files), "orientation")


@pytest.mark.parametrize("direction", [1, -1])
def test_its_empty_cells_show_how_it_lies(tmp_path: Path, clean: str, direction: int) -> None:
    np.save(tmp_path / "a.npy", np.where(MASK, TIMES, np.nan)[::direction])
    job = write_slab(tmp_path, **images(tmp_path) | {"observed": "a.npy"})
    assert not doubt(job, "orientation")
    assert digest(job) == clean


def test_its_shape_shows_how_it_lies(tmp_path: Path, clean: str) -> None:
    files = images(tmp_path, np.array([[1, -1], [0, 1], [2, 1]]))
    saved: Any = nib.load(tmp_path / "sigma_l.nii")
    np.save(tmp_path / "a.npy", saved.get_fdata())
    assert digest(write_slab(tmp_path, **files | {"sigma_l": "a.npy"})) == clean


def test_fibres_name_their_axes(tmp_path: Path, clean: str) -> None:
    lps = image(tmp_path / "lps.nii", FIBRES * TO_LPS, itk=True)
    voxel = image(tmp_path / "voxel.nii", FIBRES * [-1, 1, 1], FLIP_X)
    flat = image(tmp_path / "flat.nii", FIBRES * [1, 1, 0], itk=True)
    assert "ITK" in doubt(write_slab(tmp_path, fibres=lps), "orientation")
    assert not doubt(write_slab(tmp_path, fibres=flat), "orientation")
    for name in (f"{lps}:axes=LPS", f"{voxel}:axes=voxel"):
        job = write_slab(tmp_path, **images(tmp_path) | {"fibres": name})
        assert not doubt(job, "orientation")
        assert digest(job) == clean


def shell_job(folder: Path, signs: Any, **saving: Any) -> Path:
    """A hollow ball whose fibres run along its walls, until `signs` multiply their components."""
    radial = np.moveaxis(np.indices((20, 20, 20)), 0, -1) - 9.5
    tissue = abs(np.linalg.norm(radial, axis=-1) - 6.5) < 2
    fibres = np.cross(radial, [1, 2, 3]) * tissue[..., None] * signs
    job = {
        "kind": "forward",
        "grid": {"mask": image(folder / "mask.nii", tissue)},
        "time": {"dt": 0.05, "steps": 80},
        "tissue": {
            "sigma_l": 0.3,
            "sigma_t": 0.1,
            "fibres": image(folder / "f.nii", fibres, **saving),
        },
        "beat": [
            {"stimulus": [{"center": [1, 3, 3], "radius": 1.5, "duration": 2, "amplitude": 1}]}
        ],
    }
    (folder / "job.json").write_text(json.dumps(job))
    return folder / "job.json"


def test_the_walls_show_the_axes_of_fibres(tmp_path: Path) -> None:
    expected = digest(shell_job(tmp_path, 1))
    for signs, saving in [(1, {"order": FLIP_X}), (1, {"itk": True}), (TO_LPS, {"itk": True})]:
        job = shell_job(tmp_path, signs, **saving)
        assert not doubt(job, "orientation")
        assert digest(job) == expected
    assert "LPS axes" in doubt(shell_job(tmp_path, TO_LPS), "orientation")
    assert "voxel axes" in doubt(shell_job(tmp_path, [-1, 1, 1], order=FLIP_X), "orientation")


def test_a_slightly_tilted_image_gives_its_voxels(tmp_path: Path, clean: str) -> None:
    cos, sin = np.cos(np.radians(1)), np.sin(np.radians(1))
    tilt = np.eye(4)
    tilt[:2, :2] = [[cos, -sin], [sin, cos]]
    name = image(tmp_path / "a.nii", MASK, place=tilt @ affine())
    assert digest(write_slab(tmp_path, mask=name)) == clean


@pytest.mark.parametrize("key", ["region", "weights", "cotangent"])
def test_what_overhangs_the_tissue_is_not_mirrored_into_it(tmp_path: Path, key: str) -> None:
    x, y, _ = np.indices((20, 18, 1))
    mask, box = (x < 14) | (y < 12), 1.0 * ((x >= 11) & (y >= 9))
    flipped = str(tmp_path / image(tmp_path / "mask.nii", mask, FLIP_X, np.diag([0.25] * 3 + [1])))
    place = {"region": box} if key == "region" else {"center": [1, 1, 0], "radius": 1}
    beat = {"stimulus": [place | {"duration": 2, "amplitude": 0.5}]}
    beat |= {"cotangent": box} if key == "cotangent" else {"observed": 5.0 * mask}
    beat |= {"weights": box} if key == "weights" else {}
    keys = {"kind": "gradient", "time": {"duration": 30}, "beat": [beat], "accept": ["all"]}
    keys |= {"tissue": {"sigma_l": 0.3, "sigma_t": 0.3}}
    plain, turned = (
        adhex.run(adhex.Job(keys | {"grid": {"mask": given, "spacing": 0.25}}))
        for given in (mask, flipped)
    )
    assert turned.loss == plain.loss
