"""A result records its job, which runs again; and a continued fit keeps its grid."""

import datetime
import json
import shutil
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
import pytest
import sheet
from harness import LastingCluster, adhex, adhex_json, read_result

SHAPE = (24, 20, 1)
ORIGIN = [-3.0, -2.0, 0.0]


def placed_job(folder: Path, **changes: Any) -> Path:
    """A job whose grid and step follow from the image of its sigma_l."""
    affine = nibabel.affines.from_matvec(0.25 * np.eye(3), ORIGIN)
    nibabel.save(nibabel.Nifti1Image(np.full(SHAPE, 0.2), affine), folder / "sigma.nii")
    stimulus = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    keys = {
        "kind": "gradient",
        "time": {"duration": 20},
        "tissue": {"sigma_l": "sigma.nii", "sigma_t": 0.2},
        "beat": [{"stimulus": [stimulus], "observed": 5}],
    }
    (folder / "job.json").write_text(json.dumps(keys | changes))
    return folder / "job.json"


def run(job: Path, out: Path, code: int = 0) -> Any:
    return adhex_json("run", job, "--out", out, "--threads", 1, code=code)


def test_a_results_job_runs_again_until_an_input_changes(tmp_path: Path) -> None:
    first = run(placed_job(tmp_path), tmp_path / "first")
    assert f"adhex {first['release']}" == adhex("--version").stdout.strip()
    age = datetime.datetime.now(datetime.UTC) - datetime.datetime.fromisoformat(first["date"])
    assert abs(age) < datetime.timedelta(days=1)
    assert first["keys"]["grid"]["origin"] == ORIGIN
    again = run(tmp_path / "first/job.json", tmp_path / "again")
    assert (again["digest"], again["keys"]) == (first["digest"], first["keys"])

    nibabel.save(
        nibabel.Nifti1Image(np.full(SHAPE, 0.19), nibabel.load(tmp_path / "sigma.nii").affine),
        tmp_path / "sigma.nii",
    )
    assert "sigma.nii has changed" in run(tmp_path / "first/job.json", tmp_path / "no", 2)["error"]


def test_a_cluster_reruns_a_job_whose_files_are_gone(cluster: LastingCluster, job: Path) -> None:
    first = cluster.submit(job, "--key", "once")
    moved = Path(shutil.move(job.parent, job.parent.with_name("moved")))
    assert cluster.submit(moved / job.name, "--key", "once") == first
    before = cluster.result(first, moved.with_name("before"))
    shutil.rmtree(moved)
    second = cluster.json("rerun", first)["id"]
    after = cluster.result(second, moved.with_name("after"))
    assert second != first
    assert (after["digest"], after["keys"]) == (before["digest"], before["keys"])
    assert after["date"] in cluster.run("results").stdout.splitlines()[-1]


@pytest.mark.parametrize("folder_exists", [False, True])
def test_a_cluster_gives_a_jobs_inputs_back(
    shared_cluster: LastingCluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    folder_exists: bool,
) -> None:
    monkeypatch.chdir(tmp_path)
    shape, random = (12, 10, 1), np.random.default_rng(0)
    mask = np.indices(shape)[0] < 9
    sigma, times = random.uniform(0.1, 0.2, shape), random.uniform(1, 5, shape)
    rows, traces = np.array([[1.75, 2, 0, 4], [0.5, 1.125, 0, 3]]), random.random((2, 50))
    traced = {"receivers": rows[:, :3].tolist(), "observed_traces": sheet.save(traces)}
    beats = [{"observed": sheet.save(times)} | traced, {"observed": sheet.save(rows)}]
    fibres = sheet.save(np.tile([0, 2.0, 0], (*shape, 1)))
    job = sheet.sheet(
        kind="gradient",
        grid={"spacing": 0.25, "mask": sheet.save(mask), "blocks": [4, 2, 1]},
        time={"dt": 0.05, "steps": 50},
        tissue={"sigma_l": sheet.save(sigma), "sigma_t": 0.1, "fibres": fibres},
        beat=[beat | {"stimulus": [sheet.pace()]} for beat in beats],
    )
    job_id = shared_cluster.submit(Path(sheet.write(job)))
    shared_cluster.result(job_id, tmp_path / "result")
    if folder_exists:
        Path("back").mkdir()
    shared_cluster.run("inputs", job_id, "--out", "back")
    np.testing.assert_array_equal(np.load("back/mask.npy"), mask)
    np.testing.assert_array_equal(np.load("back/sigma_l.npy"), np.where(mask, sigma, np.nan))
    np.testing.assert_array_equal(np.load("back/fibres.npy"), mask[..., None] * [0, 1, 0])
    np.testing.assert_array_equal(np.load("back/observed_0.npy")[mask], times[mask])
    np.testing.assert_array_equal(np.load("back/observed_traces_0.npy"), traces)
    listed = np.loadtxt("back/observed_1.csv", delimiter=",", skiprows=1)
    np.testing.assert_array_equal(listed[:, :4], rows)


@pytest.mark.parametrize("fitted", [["sigma_l"], ["sigma_l", "sigma_t"], ["scale"]])
def test_a_cluster_gives_a_fits_inputs_back(
    shared_cluster: LastingCluster, tmp_path: Path, fitted: list[str]
) -> None:
    bounds = {name: [0.5, 1.5] if name == "scale" else [0.02, 0.35] for name in fitted}
    fit = {"parameters": fitted, "bounds": bounds, "iterations": 1}
    job_id = shared_cluster.submit(placed_job(tmp_path, kind="fit", fit=fit))
    shared_cluster.result(job_id, tmp_path / "result")
    assert (tmp_path / "result/velocity_l.npy").exists()
    back = tmp_path / "back"
    shared_cluster.run("inputs", job_id, "--out", back)
    np.testing.assert_array_equal(np.load(back / "guess_sigma_l.npy"), np.full(SHAPE, 0.2))
    assert not list(back.glob("velocity*"))


@pytest.mark.parametrize("guess", ["sigma.nii", "deleted.nii", 0.1])
def test_a_continued_fit_keeps_its_grid(tmp_path: Path, guess: str | float) -> None:
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.02, 0.35]}, "iterations": 1}
    first = run(placed_job(tmp_path, kind="fit", fit=fit), tmp_path / "first")
    fit |= {"continue_from": "first", "iterations": 0}
    job = placed_job(tmp_path, kind="fit", fit=fit, tissue={"sigma_l": guess, "sigma_t": 0.2})
    run(job, tmp_path / "second")
    second = read_result(tmp_path / "second")
    assert second["job"] == first["job"]
    assert second["misfit"] == pytest.approx(first["misfit"], rel=1e-9)


def test_a_continued_fits_job_needs_all_that_it_took_from_the_first(tmp_path: Path) -> None:
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.02, 0.35]}, "iterations": 2}
    run(placed_job(tmp_path, kind="fit", fit=fit), tmp_path / "first")
    continued = placed_job(tmp_path, kind="fit", fit=fit | {"continue_from": "first"})
    second, settled = run(continued, tmp_path / "second"), tmp_path / "second/job.json"
    (tmp_path / "first").rename(tmp_path / "old")
    run(tmp_path / "old/job.json", tmp_path / "first")
    assert run(settled, tmp_path / "again")["digest"] == second["digest"]

    (tmp_path / "sigma.nii").rename(tmp_path / "guess.nii")
    assert "sigma.nii" in run(settled, tmp_path / "no", 2)["error"]
    (tmp_path / "guess.nii").rename(tmp_path / "sigma.nii")
    earlier = read_result(tmp_path / "first")
    earlier["beats"][0]["sources"][0]["start"] += 0.1
    (tmp_path / "first/result.json").write_text(json.dumps(earlier))
    assert "result.json has changed" in run(settled, tmp_path / "no", 2)["error"]
    (tmp_path / "first/result.json").unlink()
    assert "result.json, which inputs.hashes lists" in run(settled, tmp_path / "no", 2)["error"]


def test_a_fit_is_not_continued_in_another_place(tmp_path: Path) -> None:
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.02, 0.35]}, "iterations": 0}
    run(placed_job(tmp_path, kind="fit", fit=fit), tmp_path / "first")
    moved = {"shape": SHAPE, "spacing": 0.25, "origin": [-2, -2, 0]}
    job = placed_job(tmp_path, kind="fit", fit=fit | {"continue_from": "first"}, grid=moved)
    assert "not its place" in run(job, tmp_path / "second", 2)["error"]
