"""A fit's bits depend on neither the cluster nor its crashes, and fits are released in order."""

import json
from pathlib import Path
from typing import Any

import disks
import pytest
from harness import (
    LastingCluster,
    adhex,
    adhex_json,
    read_result,
    wait_until,
    write_job,
    write_long_fit,
)
from strips import placed


def write_fit(folder: Path, iterations: int = 5000) -> Path:
    saving = "[resources]\nsave_every = 100"
    return write_long_fit(
        folder, iterations, saving, shape=(48, 16, 16), blocks=(6, 2, 2), steps=400
    )


def run(job: Path, nodes: int) -> Any:
    adhex("run", job, "--out", job.parent / str(nodes), "--nodes", nodes, "--threads", 1)
    return read_result(job.parent / str(nodes))


def test_one_digest_on_one_node_and_on_eight(tmp_path: Path) -> None:
    job = write_fit(tmp_path, iterations=4)
    one, eight = run(job, nodes=1), run(job, nodes=8)
    assert eight["nodes"] == 8
    assert len(one["history"]) == 5
    assert (eight["digest"], eight["history"]) == (one["digest"], one["history"])


def await_iteration(cluster: LastingCluster, job_id: str) -> Any:
    """The job's status after its next iteration."""
    before = len(cluster.json("status", job_id)["history"])
    wait_until(lambda: len(cluster.json("status", job_id)["history"]) > before)
    return placed(cluster, job_id)


def await_save(cluster: LastingCluster, name: str) -> None:
    """Returns as a new save begins whose pieces are of this item or kind."""

    def latest() -> tuple[int, int]:
        wanted = (copy for copy in disks.copies(cluster) if name in (copy.item, copy.kind))
        return max(((copy.epoch, copy.save) for copy in wanted), default=(0, 0))

    before = latest()
    wait_until(lambda: latest() > before)


def stop_and_compare(cluster: LastingCluster, job_id: str, tmp_path: Path) -> Any:
    """Stops the fit. It must equal an undisturbed one of as many iterations."""
    await_iteration(cluster, job_id)
    cluster.run("stop", job_id)
    result = cluster.result(job_id, tmp_path / "out")
    clean = run(write_fit(tmp_path / "clean", len(result["history"]) - 1), nodes=4)
    assert (result["digest"], result["history"]) == (clean["digest"], clean["history"])
    return result


@pytest.mark.parametrize("moment", ["adjoint", "precious"], ids=["in", "between"])
def test_one_digest_with_kills_in_and_between_iterations(
    five: LastingCluster, tmp_path: Path, moment: str
) -> None:
    """First the job's last node is killed, then its driver."""
    job_id = five.submit(write_fit(tmp_path / "job"))
    victims = []
    for place in -1, 0:
        victims.append(await_iteration(five, job_id)["nodes"][place])
        await_save(five, moment)
        five.signal(victims[-1])
        five.restart(victims[-1])
        wait_until(lambda: len(five.json("status")["keepers"]) == 3)
        await_iteration(five, job_id)
    assert len(stop_and_compare(five, job_id, tmp_path)["recoveries"]) >= len(victims)


def test_nodes_join_drain_and_leave_while_a_fit_runs(five: LastingCluster, tmp_path: Path) -> None:
    job_id = five.submit(write_fit(tmp_path / "job"))
    leaver = await_iteration(five, job_id)["nodes"][0]
    joiner = adhex_json("cluster", "add-node", "--dir", five.folder)["started"]
    five.run("cluster", "drain", leaver)
    wait_until(lambda: five.member(leaver)["note"].startswith("drained"))
    five.run("cluster", "forget", leaver)
    five.signal(leaver)
    holders = {folder.parents[1].name for folder, _ in disks.files(five)}
    assert joiner in holders
    assert leaver not in holders
    recoveries = stop_and_compare(five, job_id, tmp_path)["recoveries"]
    assert f"{leaver} is being drained" in [recovery["cause"] for recovery in recoveries]


def test_fits_that_finish_out_of_order_are_released_in_order(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    slow = cluster.submit(write_fit(tmp_path / "slow"))
    quick = cluster.submit(write_job(tmp_path / "quick", kind="fit", iterations=1))
    wait_until(lambda: cluster.json("status", quick)["state"] == "done")
    cluster.signal(cluster.json("status")["leader"])
    assert not cluster.json("status", quick)["released"]
    assert cluster.run("results", "--json").stdout == ""

    wait_until(lambda: len(cluster.json("status", slow)["history"]) > 1)
    cluster.run("stop", slow)
    cluster.result(quick, tmp_path / "second")
    lines = cluster.run("results", "--json").stdout.splitlines()
    assert [json.loads(line)["id"] for line in lines] == [slow, quick]


def test_a_stopped_fit_is_continued_from_its_result(
    cluster: LastingCluster, tmp_path: Path
) -> None:
    job = write_fit(tmp_path)
    job_id = cluster.submit(job)
    wait_until(lambda: len(cluster.json("status", job_id)["history"]) > 2)
    cluster.run("result", job_id, "--preview", "--out", tmp_path / "preview")
    cluster.run("stop", job_id)
    seen = read_result(tmp_path / "preview")["history"]
    stopped = cluster.result(job_id, tmp_path / "stopped")
    assert stopped["history"][: len(seen)] == seen

    more = 'iterations = 2\ncontinue_from = "stopped"'
    job.write_text(job.read_text().replace("iterations = 5000", more))
    continued = cluster.result(cluster.submit(job), tmp_path / "continued")
    assert continued["history"][0]["misfit"] == stopped["misfit"]
    assert continued["loss"] < continued["history"][0]["loss"]
