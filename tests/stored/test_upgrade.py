"""A cluster that was in use is upgraded. Its jobs are those of busy.py."""

import json
from pathlib import Path

import numpy as np
import pytest
from busy import Job, add_ada
from harness import LastingCluster, adhex, adhex_json, lasting_cluster, read_result
from old_results import assert_close_result, assert_same_result, with_first_defaults


def old(job: Job, stored: Path) -> Path:
    return job.folder_of(stored) / "result"


def fetch(cluster: LastingCluster, job_id: int | str, stored: Path) -> Path:
    cluster.result(int(job_id), stored / f"new-{int(job_id)}")
    return stored / f"new-{int(job_id)}"


def check_finished_jobs(cluster: LastingCluster, stored: Path) -> None:
    for job in Job.ADAS, Job.ON_CELLS, Job.WIDE_SOURCE, Job.BETWEEN_CELLS:
        assert_same_result(old(job, stored), fetch(cluster, job, stored))
    cluster.run("inputs", Job.ADAS.value, "--out", stored / "inputs")
    folder = Job.ADAS.folder_of(stored)
    tissue = np.load(folder / "mask.npy") != 0
    np.testing.assert_array_equal(np.load(stored / "inputs/mask.npy") == 1, tissue)
    for name, file in {"sigma_l": "sigma_l.npy", "observed_0": "lat.npy"}.items():
        kept = np.load(stored / f"inputs/{name}.npy")
        np.testing.assert_array_equal(kept[tissue], np.load(folder / file)[tissue])


def check_unfinished_jobs(cluster: LastingCluster, stored: Path) -> None:
    for job in Job.LONG_SOUND, Job.WAITING:
        assert_close_result(old(job, stored), fetch(cluster, job, stored))
    fitted = fetch(cluster, Job.FIT, stored)
    assert_close_result(old(Job.FIT, stored), fitted)
    before, after = read_result(old(Job.FIT, stored)), read_result(fitted)
    # On a busy machine it may move afterwards.
    last = [one for one in after["recoveries"] if "it runs faster" not in one["cause"]][-1]
    assert (last["cause"], last["saved_step"]) == ("adhex was upgraded", 0)
    assert [row["evaluations"] for row in after["history"]] == [
        row["evaluations"] for row in before["history"]
    ]
    # It had finished these, so they have the old bits.
    for was, now in zip(before["history"][:3], after["history"], strict=False):
        assert (now["loss"], now["gradient_norm"]) == (was["loss"], was["gradient_norm"])


def check_refused_jobs(cluster: LastingCluster, stored: Path) -> None:
    for job in Job.SOUND_FIT, Job.ENDLESS:
        status = cluster.json("status", job.value)
        assert (status["state"], status["released"]) == ("refused", True)
        assert "wider than a cell" in status["reason"]
        assert ("--preview" in status["reason"]) == (job == Job.SOUND_FIT)
        cluster.run("result", job.value, "--out", stored / "none", code=3)
    folder = Job.SOUND_FIT.folder_of(stored)
    cluster.run("result", Job.SOUND_FIT.value, "--preview", "--out", folder / "last")
    speed = np.load(folder / "last/speed.npy")
    assert np.ptp(speed) > 0
    keys = json.loads((folder / "job.json").read_text())
    keys["fit"] |= {"continue_from": "last", "iterations": 0}
    (folder / "more.json").write_text(json.dumps(keys))
    adhex("run", folder / "more.json", "--out", folder / "more", "--threads", 1)
    np.testing.assert_allclose(np.load(folder / "more/speed.npy"), speed, rtol=1e-12)


def check_keys(cluster: LastingCluster, stored: Path, ada: Path) -> None:
    for job in Job.ON_CELLS, Job.WIDE_SOURCE, Job.LONG_SOUND:
        assert cluster.submit(job.folder_of(stored) / "job.json", "--key", job.name) == str(job)
    fit = with_first_defaults(Job.FIT.folder_of(stored))
    assert cluster.submit(fit, "--key", "FIT") == str(Job.FIT)
    folder = Job.ADAS.folder_of(stored)
    again = ("submit", folder / "job.toml", "--key", "ADAS", "--cluster", ada)
    assert adhex_json(*again)["id"] == str(Job.ADAS)
    np.save(folder / "lat.npy", np.load(folder / "lat.npy") + 1e-9)
    assert "another job" in adhex(*again, code=2).stderr


def check_reruns(cluster: LastingCluster, stored: Path, ada: Path) -> None:
    for job, user in (Job.ADAS, ada), (Job.ON_CELLS, cluster.file):
        made = adhex_json("rerun", job.value, "--cluster", user)["id"]
        assert_close_result(old(job, stored), fetch(cluster, made, stored))
    for job, cause in (Job.WIDE_SOURCE, "wider than a cell"), (Job.BETWEEN_CELLS, "between cells"):
        assert cause in cluster.run("rerun", job.value, code=3).stderr


@pytest.mark.parametrize("archive", ["busy-2.tar.xz"])
def test_a_busy_cluster_is_upgraded(stored: Path) -> None:
    with lasting_cluster(stored / "cluster", nodes=3) as cluster:
        ada = add_ada(cluster)
        check_finished_jobs(cluster, stored)
        check_reruns(cluster, stored, ada)
        cluster.cut_power()
    # A second leader finds the jobs as the first one recorded them.
    with lasting_cluster(stored / "cluster", nodes=3) as cluster:
        check_unfinished_jobs(cluster, stored)
        check_keys(cluster, stored, ada)
        check_refused_jobs(cluster, stored)
