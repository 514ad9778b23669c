"""Nodes keep within `memory_per_node`, and neither memory nor disk grows with the work done."""

import re
from pathlib import Path
from typing import Any

import disks
import pytest
from harness import (
    LastingCluster,
    adhex_json,
    lasting_cluster,
    wait_until,
    write_job,
    write_long_fit,
)
from strips import placed

MIB = 2**20


def resident(cluster: LastingCluster, nodes: list[str], figure: str = "VmRSS") -> int:
    """The bytes of the largest node, as the kernel counts them. VmHWM is their peak."""
    statuses = [Path(f"/proc/{cluster.pid(node)}/status").read_text() for node in nodes]
    return 1024 * max(int(re.findall(rf"{figure}:\s+(\d+)", status)[0]) for status in statuses)


def computed_pieces(cluster: LastingCluster) -> int:
    return sum(1 for _ in disks.copies(cluster))


def write_tight_job(folder: Path, nodes: int, save_every: int, **job: Any) -> tuple[Path, int]:
    """A job of 786,432 cells with too little memory for one recomputation, and its budget."""
    job = {"shape": (192, 64, 64), "blocks": (6, 2, 2), "steps": 400} | job
    resources = f"[resources]\nsave_every = {save_every}"
    needs = adhex_json("check", write_job(folder, extra=resources, **job))
    budget = 3 * needs["least_memory"] // 2 // nodes
    assert nodes * budget < needs["ample_memory"]
    return write_job(folder, extra=f"{resources}\nmemory_per_node = {budget}", **job), budget


@pytest.mark.parametrize(
    ("save_every", "job"),
    [
        (250, {"steps": 400, "dense": True}),
        (250, {"steps": 4000}),
        (250, {"kind": "fit", "iterations": 6}),
        (20, {"blocks": (2, 1, 1), "dense": True, "round_steps": 4}),
    ],
    ids=["400 steps", "4000 steps", "a fit", "large blocks saved often"],
)
def test_the_peak_is_within_the_budget(tmp_path: Path, save_every: int, job: Any) -> None:
    path, budget = write_tight_job(tmp_path / "job", 2, save_every, **job)
    with lasting_cluster(tmp_path / "cluster", nodes=2, threads=4) as cluster:
        assert cluster.result(cluster.submit(path), tmp_path / "out")["beats"][0]["late"] > 0
        peak = resident(cluster, cluster.nodes, "VmHWM")
    assert budget / 2 < peak <= budget


@pytest.mark.parametrize("dense", [True, False], ids=["dense", "banded"])
def test_the_survivors_of_a_crash_keep_within_the_budget(tmp_path: Path, dense: bool) -> None:
    path, budget = write_tight_job(tmp_path / "job", 3, save_every=100, round_steps=4, dense=dense)
    with lasting_cluster(tmp_path / "cluster", nodes=4, threads=2) as cluster:
        job_id = cluster.submit(path)
        *survivors, victim = placed(cluster, job_id)["nodes"]
        wait_until(lambda: any(copy.item == "adjoint" for copy in disks.copies(cluster)))
        cluster.signal(victim)
        assert cluster.result(job_id, tmp_path / "out")["recoveries"]
        peak = resident(cluster, survivors, "VmHWM")
    assert budget / 2 < peak <= budget


def test_200_iterations_take_no_more_than_40(cluster: LastingCluster, tmp_path: Path) -> None:
    job = write_long_fit(tmp_path / "job", shape=(24, 24, 16), blocks=(2, 2, 1), round_steps=4)
    job_id = cluster.submit(job)

    def after(iterations: int) -> tuple[int, int]:
        """The memory, and the fewest pieces on the disks in the ten iterations that follow."""
        counts = []

        def reached(number: int) -> bool:
            status = cluster.json("status", job_id)
            assert status["state"] in ("queued", "running")
            counts.append(computed_pieces(cluster))
            return len(status["history"]) > number

        wait_until(lambda: reached(iterations))
        counts.clear()
        wait_until(lambda: reached(iterations + 10))
        return resident(cluster, cluster.nodes), min(counts)

    early, late = after(40), after(200)
    assert late[0] < early[0] + 4 * MIB
    assert 0 < late[1] < 1.5 * early[1]


def test_many_gradients_leave_nothing_behind(cluster: LastingCluster, tmp_path: Path) -> None:
    extra = "[resources]\nsave_every = 20"
    job = write_job(tmp_path / "job", shape=(48, 32, 32), blocks=(3, 2, 1), steps=60, extra=extra)

    def after(gradients: int) -> int:
        for _ in range(gradients):
            job_id = cluster.submit(job)
            wait_until(lambda: cluster.json("status", job_id)["released"])  # noqa: B023
            cluster.run("remove", job_id)
        wait_until(lambda: computed_pieces(cluster) == 0)
        return resident(cluster, cluster.nodes)

    early, late = after(15), after(45)
    assert late < early + 8 * MIB
