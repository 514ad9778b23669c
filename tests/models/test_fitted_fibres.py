"""Fits of the fibres' direction, through the real program."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import LastingCluster, adhex, adhex_json, read_result, wait_until
from model_jobs import Job, save, write
from vtkmodules.vtkIOXML import vtkXMLImageDataReader

SHEET = (24, 24, 1)
SPACING = 0.3


def in_plane(degrees: Any) -> Any:
    angle = np.radians(degrees)
    return np.stack([np.cos(angle), np.sin(angle), 0 * angle], axis=-1)


def degrees_between(found: Any, truth: Any) -> Any:
    return np.degrees(np.arccos(np.minimum(np.abs((found * truth).sum(axis=-1)), 1)))


def swirl(shape: tuple[int, ...] = SHEET) -> Any:
    x, y, _ = np.indices(shape) / (shape[0] - 1)
    return in_plane(25 + 35 * np.sin(2 * np.pi * x) * np.cos(np.pi * y))


def run(folder: Path, name: str, job: Job, *options: object) -> Any:
    adhex("run", write(folder, name, job), "--threads", 1, "--out", folder / name, *options)
    return read_result(folder / name)


def fit_job(folder: Path, fibres: Any, sigma_l: float = 0.3, **fit: Any) -> Job:
    """A fit, from fibres along x, to what three corners' beats give with these fibres."""
    shape = fibres.shape[:3]
    far = SPACING * (shape[0] - 1)
    pulse = {"radius": 1.5, "duration": 2.0, "amplitude": 0.5}
    job: Job = {
        "kind": "forward",
        "grid": {"shape": shape, "spacing": SPACING, "blocks": [2, 2, 1]},
        "time": {"dt": 0.05, "steps": 800},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.1, "fibres": save(folder, "true", fibres)},
        "beat": [
            {"stimulus": [pulse | {"center": center}]}
            for center in ([0, 0, 0], [far, 0, 0], [far / 2, far, 0])
        ],
    }
    assert run(folder, "truth", job)["unactivated"] == 0
    for number, beat in enumerate(job["beat"]):
        beat["observed"] = f"truth/activation_{number}.npy"
    tissue = {"sigma_l": 0.3, "sigma_t": 0.1}
    return job | {"kind": "fit", "tissue": tissue, "fit": {"parameters": ["fibres"]} | fit}


def test_three_beats_give_an_uneven_field_back(tmp_path: Path) -> None:
    run(tmp_path, "fit", fit_job(tmp_path, swirl(), iterations=25))
    found = np.load(tmp_path / "fit/fibres.npy")
    np.testing.assert_allclose(np.linalg.norm(found, axis=-1), 1, rtol=1e-15)
    assert not found[..., 2].any()
    assert np.mean(degrees_between(in_plane(0), swirl())) > 20
    assert np.mean(degrees_between(found, swirl())) < 2
    assert "angle in each plane" in (tmp_path / "fit/report.html").read_text()


def test_regions_give_fibres_a_conductivity_and_a_cell_parameter_together(tmp_path: Path) -> None:
    labels = np.indices(SHEET)[1] // 12
    truth = in_plane(np.where(labels == 0, 40, -20))
    bounds = {"sigma_l": [0.1, 0.45], "v_gate": [0, 0.2]}
    job = fit_job(tmp_path, truth, 0.36, bounds=bounds, regions=save(tmp_path, "labels", labels))
    job["fit"]["parameters"] += ["sigma_l", "v_gate"]
    job["fit"]["pinned"] = True  # A soft sphere would leave the fibres 0.3 degrees off.
    run(tmp_path, "fit", job | {"model": {"v_gate": 0.11}})
    assert degrees_between(np.load(tmp_path / "fit/fibres.npy"), truth).max() < 0.1
    np.testing.assert_allclose(np.load(tmp_path / "fit/sigma_l.npy"), 0.36, rtol=0.01)
    np.testing.assert_allclose(np.load(tmp_path / "fit/v_gate.npy"), 0.13, rtol=0.01)


@pytest.mark.parametrize(
    ("shape", "fibre"),
    [(SHEET, [0, 1, 0]), (SHEET, [0.4, 0.9165, 0]), ((16, 16, 3), [0, 1, 0])],
    ids=["across", "aslant", "wall"],
)
def test_fitted_fibres_lie_along_the_fast_direction(
    shape: tuple[int, ...], fibre: list[float], tmp_path: Path
) -> None:
    bounds = {"sigma_l": [0.03, 0.4], "sigma_t": [0.03, 0.4]}
    job = fit_job(tmp_path, np.tile(fibre, (*shape, 1)), bounds=bounds, iterations=30)
    job["fit"]["parameters"] += list(bounds)
    run(tmp_path, "fit", job)
    assert np.median(degrees_between(np.load(tmp_path / "fit/fibres.npy"), fibre)) < 5
    np.testing.assert_allclose(np.load(tmp_path / "fit/sigma_l.npy"), 0.3, rtol=0.15)
    np.testing.assert_allclose(np.load(tmp_path / "fit/sigma_t.npy"), 0.1, rtol=0.15)


@pytest.mark.parametrize("form", ["npy", "nifti", "hdf5"])
def test_the_next_job_reads_the_fitted_fibres(form: str, tmp_path: Path) -> None:
    job = fit_job(tmp_path, swirl((10, 8, 3)), iterations=2, screen=False, pinned=True)
    for beat in job["beat"]:
        beat["offset"] = "fit"  # As a fit has it, and a forward job does not.
    mask = np.ones((10, 8, 3), bool)
    mask[5, 3] = False
    job["grid"]["mask"] = save(tmp_path, "mask", mask)
    first = run(tmp_path, "first", job, "--format", form)
    fitted = [name for name in first["outputs"] if not name.startswith("predicted_")]
    assert fitted[-2:] == ["fibres", "trust"]
    (file,) = (tmp_path / "first").glob("fibre*")
    tissue = job["tissue"] | {"fibres": f"first/{file.name}"}
    again = run(tmp_path, "again", job | {"kind": "forward", "tissue": tissue})
    assert again["loss"] == pytest.approx(first["misfit"], rel=1e-11)
    job["fit"]["continue_from"] = "first"
    second = run(tmp_path, "second", job)
    assert second["history"][0]["loss"] == pytest.approx(first["loss"], rel=1e-11)
    assert second["loss"] < first["loss"]


def test_paraview_reads_the_fitted_fibres(tmp_path: Path) -> None:
    reader = vtkXMLImageDataReader()
    job = fit_job(tmp_path, swirl((10, 8, 3)), iterations=1)
    for form in ("npy", "vti"):
        run(tmp_path, form, job, "--format", form)
    reader.SetFileName(str(tmp_path / "vti/fibres.vti"))
    reader.Update()
    vectors = np.asarray(memoryview(reader.GetOutput().GetPointData().GetVectors()))
    found = vectors.reshape(3, 8, 10, 3).transpose(2, 1, 0, 3)
    np.testing.assert_array_equal(found, np.load(tmp_path / "npy/fibres.npy"))


def test_the_signs_of_the_guess_change_only_those_of_the_result(tmp_path: Path) -> None:
    job = fit_job(tmp_path, swirl((10, 8, 3)), iterations=4)
    signs = np.random.default_rng(0).choice([-1.0, 1.0], (10, 8, 3, 1))
    results = []
    for name, sign in (("plain", np.abs(signs)), ("mixed", signs)):
        job["tissue"]["fibres"] = save(tmp_path, name, sign * [2, 1, 0.5])
        history = run(tmp_path, name, job)["history"]
        results.append((history, (sign * np.load(tmp_path / name / "fibres.npy")).tolist()))
    assert results[0] == results[1]


def test_verify_turns_the_fibres_of_a_fit(tmp_path: Path) -> None:
    """They lie along an axis, where a direction in proportion to them would only stretch them."""
    job = fit_job(tmp_path, swirl((10, 8, 3)), pinned=True)
    checks = adhex_json("verify", write(tmp_path, "fit", job))["checks"]
    assert [check["passed"] and abs(check["left"]) > 0.1 for check in checks] == [True] * 5
    named = job | {"kind": "gradient", "differentiate": ["fibres"]}
    assert adhex_json("verify", write(tmp_path, "named", named))["checks"] == checks


@pytest.mark.parametrize(("sigma_l", "sigma_t"), [(0.3, 0.1), (0.1, 0.3)])
def test_the_step_is_stable_in_any_direction(
    sigma_l: float, sigma_t: float, tmp_path: Path
) -> None:
    job = fit_job(tmp_path, swirl((10, 8, 3)))
    job |= {"time": {"duration": 5.0}, "grid": job["grid"] | {"spacing": [0.5, 0.3, 0.4]}}

    def limit(kind: str, fibres: Any) -> Any:
        tissue = {"sigma_l": sigma_l, "sigma_t": sigma_t, "fibres": fibres}
        file = write(tmp_path, "job", job | {"kind": kind, "tissue": tissue})
        return adhex_json("check", file)["stability_limit"]

    limits = [limit("gradient", fibres) for fibres in ([1, 0, 0], [0, 1, 0], [1, 2, 1])]
    assert limit("fit", [1, 2, 1]) == pytest.approx(min(limits), rel=1e-9)
    assert min(limits) < 0.9 * max(limits)


def test_a_crash_changes_no_bit(cluster: LastingCluster, tmp_path: Path) -> None:
    job = fit_job(tmp_path, swirl(), iterations=5000, bounds={"scale": [0.5, 1.5]})
    job["fit"]["parameters"].append("scale")
    job["fit"] |= {"regulariser": "total_variation", "smoothness": 0.003}  # To outlast the test.
    job["resources"] = {"save_every": 200}
    job_id = cluster.submit(write(tmp_path, "job", job))

    def iterations() -> int:
        return len(cluster.json("status", job_id)["history"])

    wait_until(lambda: iterations() > 2)
    cluster.run("result", job_id, "--preview", "--out", tmp_path / "preview")
    assert np.load(tmp_path / "preview/fibres.npy").shape == (*SHEET, 3)
    cluster.signal(cluster.json("status", job_id)["nodes"][-1])
    before = iterations()
    wait_until(lambda: iterations() > before + 2)
    cluster.run("stop", job_id)
    crashed = cluster.result(job_id, tmp_path / "crashed")
    assert crashed["recoveries"]
    job["fit"]["iterations"] = len(crashed["history"]) - 1
    assert crashed["digest"] == run(tmp_path, "calm", job)["digest"]


@pytest.mark.parametrize(
    ("fit", "message"),
    [
        ({"bounds": {"fibres": [-1, 1]}}, "a direction has no bounds"),
        ({"parameters": ["fibre_x"]}, '"fibres"'),
        ({"parameters": ["fibres", "fibres"]}, "a second time"),
        ({"parameters": ["sigma_l"], "bounds": {"sigma_l": [0, 1]}}, "sigma_l"),
        ({"parameters": ["v_gate"], "bounds": {"v_gate": [-1, 0]}}, "outside fit.bounds.v_gate"),
    ],
)
def test_a_bad_fit_is_refused_by_name(fit: Job, message: str, tmp_path: Path) -> None:
    job = fit_job(tmp_path, swirl((10, 8, 3)), **fit)
    assert message in adhex_json("check", write(tmp_path, "job", job), code=2)["error"]
