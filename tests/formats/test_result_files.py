"""Each format of a result opens in its usual library, with the same values and the geometry."""

import base64
import io
import json
import re
from pathlib import Path
from typing import Any

import h5py
import nibabel as nib
import numpy as np
import pytest
from harness import adhex, read_result, write_job
from matplotlib.image import imread
from slab import MASK, ORIGIN, SHAPE, SPACING, affine, write_slab
from vtkmodules.vtkIOXML import vtkXMLImageDataReader


def result(folder: Path, form: str) -> Path:
    adhex("run", write_slab(folder), "--reference", "--out", folder / form, "--format", form)
    return folder / form


@pytest.fixture
def times(tmp_path: Path) -> Any:
    array = np.load(result(tmp_path, "npy") / "activation_0.npy")
    assert array.shape == SHAPE
    assert np.isnan(array[~MASK]).all()
    assert len(np.unique(array[np.isfinite(array)])) > 50
    return array


def test_nifti(tmp_path: Path, times: Any) -> None:
    image: Any = nib.load(result(tmp_path, "nifti") / "activation_0.nii")
    np.testing.assert_array_equal(image.get_fdata(), times)
    np.testing.assert_allclose(image.get_sform(), affine(), atol=1e-7)
    np.testing.assert_allclose(image.get_qform(), affine(), atol=1e-7)
    assert image.header.get_xyzt_units()[0] == "mm"
    known: Any = nib.load(tmp_path / "nifti/has_activation_0.nii")
    np.testing.assert_array_equal(known.get_fdata(), np.isfinite(times))


def test_hdf5(tmp_path: Path, times: Any) -> None:
    with h5py.File(result(tmp_path, "hdf5") / "activation_0.h5") as file:
        np.testing.assert_array_equal(file["activation_0"], times)
        assert tuple(file["activation_0"].attrs["origin_mm"]) == ORIGIN
        assert tuple(file["activation_0"].attrs["spacing_mm"]) == (SPACING,) * 3


def test_vti(tmp_path: Path, times: Any) -> None:
    reader = vtkXMLImageDataReader()
    reader.SetFileName(str(result(tmp_path, "vti") / "activation_0.vti"))
    reader.Update()
    image = reader.GetOutput()
    values = np.asarray(memoryview(image.GetPointData().GetArray("activation_0")))
    np.testing.assert_array_equal(values.reshape(image.GetDimensions(), order="F"), times)
    assert (image.GetOrigin(), image.GetSpacing()) == (ORIGIN, (SPACING,) * 3)


def test_the_report_draws_the_tissue_and_loads_nothing(tmp_path: Path) -> None:
    page = (result(tmp_path, "npy") / "report.html").read_text()
    sources = re.findall(r'(?:src|href)="([^"]*)"', page)
    # Two gradients, three maps of times and one of speeds, each on three planes.
    assert len(sources) == 18
    pictures = [base64.b64decode(s.removeprefix("data:image/png;base64,")) for s in sources]
    opaque = imread(io.BytesIO(pictures[0]))[:, :, 3] == 1
    np.testing.assert_array_equal(opaque[::-1].T, MASK[:, :, 2])


@pytest.mark.parametrize(("parameters", "form"), [('"sigma_l"', "nifti"), ('"scale"', "npy")])
def test_a_fit_goes_on_from_a_result(tmp_path: Path, parameters: str, form: str) -> None:
    job = write_job(tmp_path, kind="fit")
    job.write_text(job.read_text().replace('"sigma_l", "sigma_t"', parameters))
    adhex("run", job, "--out", tmp_path / "first", "--format", form)
    job.write_text(job.read_text() + 'continue_from = "first"\n')
    adhex("run", job, "--out", tmp_path / "second")
    first, second = (read_result(tmp_path / name)["history"] for name in ("first", "second"))
    assert first[-1]["loss"] < first[0]["loss"]
    assert second[0]["loss"] == pytest.approx(first[-1]["loss"], rel=1e-9)


@pytest.mark.parametrize("outside", [np.nan, 0], ids=["now", "earlier"])
def test_a_masked_fit_goes_on_on_a_finer_grid(tmp_path: Path, outside: float) -> None:
    radius = np.linalg.norm(np.indices((20, 20, 1)).T - [9.5, 9.5, 0], axis=-1).T
    nib.save(nib.Nifti1Image((radius < 9) * 1.0, np.diag([0.25] * 3 + [1])), tmp_path / "mask.nii")
    np.save(tmp_path / "points.npy", [[3, 3, 0, 4], [3.5, 2, 0, 5]])

    def fit(name: str, spacing: float, **keys: Any) -> Any:
        stimulus = {"center": [1.5, 1.5, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}
        job = {
            "kind": "fit",
            "grid": {"mask": "mask.nii", "spacing": spacing},
            "time": {"duration": 10},
            "tissue": {"sigma_l": 0.2, "sigma_t": 0.2},
            "beat": [{"observed": "points.npy", "stimulus": [stimulus]}],
            "fit": {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.3]}} | keys,
        }
        (tmp_path / "job.json").write_text(json.dumps(job))
        adhex("run", tmp_path / "job.json", "--out", tmp_path / name, "--format", "nifti")
        return nib.load(tmp_path / name / "sigma_l.nii", mmap=False)

    coarse = fit("coarse", 0.5, iterations=1)
    values = coarse.get_fdata()
    assert np.isnan(values[0, 0, 0])
    earlier = nib.Nifti1Image(np.nan_to_num(values, nan=outside), coarse.affine)
    nib.save(earlier, tmp_path / "coarse/sigma_l.nii")
    fine = fit("fine", 0.25, iterations=0, continue_from="coarse").get_fdata()
    assert np.nanmin(fine) == pytest.approx(np.nanmin(values), rel=0.2)
    assert np.isfinite(fine).sum() > 3 * np.isfinite(values).sum()
