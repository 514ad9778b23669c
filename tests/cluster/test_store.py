"""What the store promises, as a user sees it."""

import shutil
import signal
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import disks
import numpy as np
import pytest
from harness import (
    LastingCluster,
    adhex,
    adhex_json,
    finish,
    lasting_cluster,
    start,
    wait_until,
    write_endless_job,
    write_job,
    write_long_fit,
)


def test_a_cluster_of_one_machine_saves_once_another_joins(job: Path, tmp_path: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster:
        early = cluster.submit(job)
        assert not cluster.result(early, tmp_path / "early")["saved"]
        fit = cluster.submit(write_long_fit(tmp_path / "fit"))
        wait_until(lambda: cluster.json("status", fit)["history"])
        adhex("cluster", "add-node", "--dir", cluster.folder)
        wait_until(lambda: not cluster.json("status")["single_machine"])
        wait_until(lambda: "second machine" in str(cluster.json("status", fit)["recoveries"]))
        wait_until(lambda: "keeps the records" not in str(cluster.json("status")["warnings"]))
        cluster.run("stop", fit)
        assert cluster.result(fit, tmp_path / "fitted")["saved"]
        assert cluster.result(cluster.submit(job), tmp_path / "late")["saved"]

        def names(node: str) -> set[str]:
            return {p.name for p in cluster.data(node).glob(f"pieces-1/precious-{early}-*")}

        wait_until(lambda: names("n0") and names("n1") == names("n0"))


def test_a_result_is_done_only_while_a_copy_is_left(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    adhex("cluster", "down", "--dir", cluster.folder)
    taken = [c.path for c in disks.copies(cluster) if (c.item, c.block) == ("activation_0", 1)]
    assert len(taken) >= 2
    shutil.copy(taken[0], tmp_path / "copy")
    for path in taken:
        path.unlink()
    adhex("cluster", "up", "--dir", cluster.folder)
    wait_until(lambda: cluster.json("results")["state"] == "refused")
    assert "no machine has" in cluster.json("status", job_id)["reason"]
    cluster.run("result", job_id, "--out", tmp_path / "during", code=3)
    cluster.signal(taken[0].parents[2].name)
    cluster.run("result", job_id, "--out", tmp_path / "beside-a-dead-machine", code=3)

    shutil.copy(tmp_path / "copy", taken[0])
    cluster.restart(taken[0].parents[2].name)
    wait_until(lambda: cluster.json("status", job_id)["state"] == "done")
    assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


@contextmanager
def first_job_on_n3(folder: Path, job: Path) -> Iterator[tuple[LastingCluster, str]]:
    """A new cluster of four, and the id of `job`, which runs on the node that is no keeper. A job
    prefers that node, unless busy cores have made it seem slow. Then another cluster is made."""
    for attempt in range(5):
        with lasting_cluster(folder / f"cluster-{attempt}", nodes=4) as cluster:
            job_id = cluster.submit(job)
            wait_until(lambda job_id=job_id: cluster.json("status", job_id)["step"])
            if "n3" in cluster.json("status", job_id)["nodes"]:
                yield cluster, job_id
                return
    pytest.fail("the job has gone to a keeper each time")


def test_a_node_that_slept_through_a_fresh_start_forgets_its_jobs(tmp_path: Path) -> None:
    old = write_endless_job(tmp_path / "old")
    new = write_job(tmp_path / "new", kind="forward", steps=3000, seed=1)
    digest = adhex_json("run", new, "--out", tmp_path / "calm", "--threads", 1)["digest"]
    keepers = "n0", "n1", "n2"
    with first_job_on_n3(tmp_path, old) as (cluster, old_id):
        cluster.signal("n3", signal.SIGSTOP)
        for number in signal.SIGSTOP, signal.SIGKILL:
            for node in keepers:
                cluster.signal(node, number)
        for node in keepers:
            cluster.data(node).rename(tmp_path / f"{node}-before")
        cluster.count_from_one_again()
        for node in keepers:
            cluster.restart(node)
        wait_until(lambda: cluster.count_up() == 3)
        # The sleeper follows only a leader of a later term than the one that it knows.
        cluster.restart(cluster.json("status")["leader"])
        cluster.signal("n3", signal.SIGCONT)
        wait_until(lambda: cluster.count_up() == 4)
        assert cluster.submit(new) == old_id
        assert cluster.result(old_id, tmp_path / "out")["digest"] == digest


def test_researchers_share_inputs_only_through_a_job(
    shared_cluster: LastingCluster, tmp_path: Path
) -> None:
    job = write_job(tmp_path / "job", mask=np.indices((24, 16, 8)).sum(axis=0) < 35)
    ada, bob = (("--cluster", tmp_path / f"{name}.toml") for name in ("ada", "bob"))
    for _, file in ada, bob:
        shared_cluster.run("user", "add", file.stem, "--out", file)
    first = adhex_json("submit", job, "--queue", "ada+bob", *ada)
    assert first["uploaded_bytes"] > 0
    assert adhex_json("submit", job, *ada)["uploaded_bytes"] == 0
    adhex("result", first["id"], "--out", tmp_path / "out", *bob)
    assert np.isnan(np.load(tmp_path / "out/activation_0.npy")[-1, -1, -1])
    assert adhex_json("submit", job, *bob)["uploaded_bytes"] == first["uploaded_bytes"]


@pytest.mark.skipif(not Path("/dev/shm").is_dir(), reason="there is no tmpfs")
def test_pieces_on_tmpfs_count_as_memory() -> None:
    memory = 300 << 20
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        try:
            adhex("cluster", "up", "--nodes", 1, "--memory", "300MiB", "--dir", folder)
            node = LastingCluster(Path(folder)).member("n0")
        finally:
            adhex("cluster", "down", "--dir", folder)
    assert memory / 2 < node["memory"] < memory
    assert node["memory"] + node["free_disk"] <= memory


def test_ctrl_c_cancels_a_job_that_waits_for_a_lost_piece(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    def states() -> list[str]:
        return [job["state"] for job in cluster.json("status")["jobs"]]

    job = write_endless_job(tmp_path / "endless")
    process = start("run", job, "--cluster", cluster.file, "--out", tmp_path / "out")
    try:
        wait_until(lambda: states() == ["running"])
        cluster.cut_power()
        for node in cluster.nodes:
            shutil.rmtree(cluster.data(node) / "pieces-1")
        adhex("cluster", "up", "--dir", cluster.folder)
        wait_until(lambda: states() == ["refused"])
        process.send_signal(signal.SIGINT)
        finish(process, 1)
    finally:
        process.kill()
    assert states() == []
