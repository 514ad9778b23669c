"""A lab's cluster of 0.2.0 or 0.3.0 is upgraded in mid-run. Its jobs are those of fitting.py."""

import subprocess
from pathlib import Path

import pytest
from fitting import FINISHED, ITERATIONS, UNFINISHED_FITS, Job
from harness import LastingCluster, adhex, lasting_cluster, read_result
from old_results import assert_close_result, assert_same_result


@pytest.fixture(params=["fitting-3.tar.xz", "fitting-4.tar.xz"])
def archive(request: pytest.FixtureRequest) -> str:
    return request.param


def old_and_new(cluster: LastingCluster, job: Job, stored: Path) -> tuple[Path, Path]:
    folder = job.folder_of(stored)
    cluster.result(job.value, folder / "new")
    return folder / "result", folder / "new"


def check_finished_jobs(cluster: LastingCluster, stored: Path) -> None:
    for job in FINISHED:
        assert_same_result(*old_and_new(cluster, job, stored))


def test_its_jobs_go_on_to_their_old_results(stored: Path, archive: str) -> None:
    with lasting_cluster(stored / "cluster", nodes=3) as cluster:
        check_finished_jobs(cluster, stored)
        assert_close_result(*old_and_new(cluster, Job.GRADIENT, stored))
        for job in UNFINISHED_FITS:
            old, new = old_and_new(cluster, job, stored)
            assert_close_result(old, new, within=1e-9)
            result = read_result(new)
            saved = result["recoveries"][0]["saved_evaluation"]
            assert saved >= 2
            if (archive, job) == ("fitting-4.tar.xz", Job.ENTERING):
                # Its history is of a second search, which began after the upgrade.
                assert saved == 10
                assert cluster.json("status", job.value)["evaluation"] >= saved + ITERATIONS
                continue
            # It had finished these, so they have the old bits.
            losses = [[row["loss"] for row in read_result(x)["history"][:2]] for x in (old, new)]
            assert losses[0] == losses[1]


def test_its_keys_still_give_their_jobs(stored: Path) -> None:
    with lasting_cluster(stored / "cluster", nodes=3) as cluster:
        for job in Job:
            assert cluster.submit(job.file_in(stored), "--key", job.name) == str(job)


def test_its_backup_is_restored(stored: Path) -> None:
    with lasting_cluster(stored / "cluster", nodes=3) as cluster:
        cluster.run("records", "restore", stored / "backup", "--data", cluster.data("n0"))
        check_finished_jobs(cluster, stored)
        for job in UNFINISHED_FITS:
            assert_close_result(*old_and_new(cluster, job, stored), within=1e-9)


def test_a_fit_with_unreached_points_keeps_its_objective(tmp_path: Path) -> None:
    """0.4.0 began it: see archived.py."""
    packed = Path(__file__).with_name("unreached-5.tar.xz")
    subprocess.run(["tar", "-xf", packed], cwd=tmp_path, check=True)
    new = tmp_path / "new"
    adhex(
        "run",
        tmp_path / "job.json",
        "--out",
        new,
        "--archive",
        tmp_path / "archive",
        "--threads",
        1,
    )
    assert_close_result(tmp_path / "result", new, within=1e-9)
