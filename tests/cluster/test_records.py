"""A lasting cluster's records outlast its nodes and their disks, through the real program."""

import shutil
from pathlib import Path

from harness import LastingCluster, wait_until


def cut_power(cluster: LastingCluster, emptied: list[str]) -> None:
    """Kills all nodes, and restarts them, some with empty disks."""
    cluster.cut_power()
    for node in emptied:
        shutil.rmtree(cluster.data(node))
    for node in cluster.nodes:
        cluster.restart(node)


def test_a_result_outlasts_a_power_cut_and_an_empty_disk(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    cut_power(cluster, emptied=["n0"])
    assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


def test_a_keeper_whose_small_files_were_cut_short_returns_unattended(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    cluster.cut_power()
    for name in "identity", "records/identity":
        (cluster.data("n1") / name).write_bytes(b"")
    for node in cluster.nodes:
        cluster.restart(node)
    assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


def test_two_empty_disks_stop_the_cluster_until_the_loss_is_accepted(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    refused = cluster.run("records", "accept-loss", "--data", cluster.data("n2"), code=1)
    assert "no loss to accept" in refused.stderr

    cut_power(cluster, emptied=["n0", "n1"])
    wait_until(lambda: "too much is lost" in cluster.run("status", "--timeout", 3, code=1).stderr)
    cluster.run("records", "accept-loss", "--data", cluster.data("n2"))
    assert cluster.result(cluster.submit(job), tmp_path / "after")["digest"] == digest


def test_a_backup_brings_back_the_queues_of_its_time(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    first = cluster.submit(job)
    digest = cluster.result(first, tmp_path / "before")["digest"]
    backup = tmp_path / "backup"
    assert cluster.json("records", "backup", backup, "--data", cluster.data("n0"))["records"] > 0
    cluster.result(cluster.submit(job), tmp_path / "second")

    cluster.run("records", "restore", backup, "--data", cluster.data("n1"))
    wait_until(lambda: len(cluster.run("results", "--json").stdout.splitlines()) == 1)
    assert cluster.result(first, tmp_path / "after")["digest"] == digest
