"""A step is saved only on the disks of two machines, and a job outlives the loss of both."""

import json
import resource
import shutil
import subprocess
from pathlib import Path

import disks
import pytest
from harness import LastingCluster, adhex, finish, lasting_cluster, start, wait_until
from strips import SMALL, assert_same


def limit_files(cluster: LastingCluster, nodes: list[str], size: int) -> None:
    """Their disks then take no file of more than `size` bytes."""
    for node in nodes:
        resource.prlimit(cluster.pid(node), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


@pytest.mark.parametrize(
    ("item", "harm"), [("adjoint", "damaged"), ("samples", "removed"), ("state", "removed")]
)
def test_with_both_copies_gone_the_job_falls_back(
    clean: Path, cluster: LastingCluster, tmp_path: Path, item: str, harm: str
) -> None:
    job_id = cluster.submit(SMALL.write(tmp_path / "job"))
    SMALL.halt(cluster, cluster.nodes, "reverse", 2000)
    cluster.cut_power()
    lost = [c.path for c in disks.copies(cluster) if c.item.startswith(item) and c.block == 7]
    assert len(lost) >= 2
    for path in lost:
        if harm == "removed":
            path.unlink()
        else:
            path.write_bytes(bytes([path.read_bytes()[0] ^ 1]) + path.read_bytes()[1:])
    for node in cluster.nodes:
        cluster.restart(node)
    result = cluster.result(job_id, tmp_path / "out")
    assert_same(result, clean)
    assert any(item in recovery["cause"] for recovery in result["recoveries"])


def submit_as_two_disks_fail(cluster: LastingCluster, job: Path) -> str:
    """The job's id. Once the nodes have noticed, their copies of its inputs stop counting, and
    `submit` rightly waits. If they were quicker than it, the disks are healed for a new try."""

    def count_defective() -> int:
        return sum("defective" in node["note"] for node in cluster.json("status")["nodes"])

    for _ in range(3):
        limit_files(cluster, cluster.nodes[1:], 0)
        submit = start("submit", job, "--cluster", cluster.file, "--json")
        try:
            return json.loads(submit.communicate(timeout=30)[0])["id"]
        except subprocess.TimeoutExpired:
            submit.kill()
            submit.communicate()
        assert count_defective() == 2, "submit has waited for no failing disk"
        limit_files(cluster, cluster.nodes[1:], resource.RLIM_INFINITY)
        wait_until(lambda: count_defective() == 0)
    pytest.fail("no job was confirmed before the disks were found to fail")


def test_with_one_disk_that_works_nothing_is_saved_or_released(
    clean: Path, cluster: LastingCluster, tmp_path: Path
) -> None:
    """The inputs are on the disks from an earlier job, before two of those fail."""
    cluster.result(cluster.submit(SMALL.write(tmp_path / "short", steps=2)), tmp_path / "first")
    job_id = submit_as_two_disks_fail(cluster, SMALL.write(tmp_path / "job"))

    def waits_for_a_disk() -> bool:
        status = cluster.json("status", job_id)
        assert status["saved_step"] is None
        assert not status["released"]
        return "only 1 of the 2 machines" in status["note"] and status["step"] > 0

    wait_until(waits_for_a_disk)
    assert any(copy.job == job_id for copy in disks.copies(cluster)), "not even one copy"
    limit_files(cluster, cluster.nodes[1:], resource.RLIM_INFINITY)
    assert_same(cluster.result(job_id, tmp_path / "out"), clean)


def test_nodes_on_one_host_count_as_one_machine(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    """Only a rehearsal declares each node a machine, so its nodes are started again without."""
    adhex("cluster", "down", "--dir", cluster.folder)
    real = LastingCluster(tmp_path)
    real.file.touch(0o600)
    real.file.write_text(cluster.file.read_text().replace("rehearsal = true", "rehearsal = false"))
    nodes = [
        start("node", "--cluster", real.file, "--name", node, "--data", cluster.data(node))
        for node in cluster.nodes
    ]
    try:
        wait_until(lambda: len({node["machine"] for node in real.json("status")["nodes"]}) == 1)
        wait_until(lambda: "machine" in real.run("submit", job, "--timeout", 2, code=1).stderr)
        assert not real.json("status")["jobs"]
    finally:
        for node in nodes:
            node.kill()
            node.communicate()


def test_a_cluster_that_has_shrunk_to_one_machine_waits(job: Path, tmp_path: Path) -> None:
    """The node that is left keeps the records and leads, so only the second copy is lacking."""
    with lasting_cluster(tmp_path / "cluster", nodes=1) as cluster:
        adhex("cluster", "add-node", "--dir", cluster.folder)
        wait_until(lambda: cluster.json("status")["keepers"] == ["n0", "n1"])
        cluster.run("cluster", "drain", "n1")
        wait_until(lambda: cluster.json("status")["keepers"] == ["n0"])
        cluster.signal("n1")
        wait_until(lambda: cluster.member("n1")["state"] == "down")
        cluster.run("cluster", "resume", "n1")
        submit = start("submit", job, "--cluster", cluster.file)
        assert submit.stderr is not None
        assert "only one machine is up, and saving takes two" in submit.stderr.readline()
        assert not cluster.json("status")["jobs"]
        cluster.restart("n1")
        assert cluster.result(finish(submit).stdout.split()[0], tmp_path / "out")["saved"]


@pytest.mark.parametrize("lost", ["n0", "n1"])
def test_two_machines_outlast_either_disk(job: Path, tmp_path: Path, lost: str) -> None:
    with lasting_cluster(tmp_path / "cluster", nodes=2) as cluster:
        job_id = cluster.submit(job)
        before = cluster.result(job_id, tmp_path / "before")
        assert before["saved"]
        cluster.cut_power()
        shutil.rmtree(cluster.data(lost))
        for node in cluster.nodes:
            cluster.restart(node)
        assert cluster.result(job_id, tmp_path / "after")["digest"] == before["digest"]
