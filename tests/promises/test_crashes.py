"""Whichever processes die, and whenever, the job ends with the undisturbed run's bits."""

import signal
from collections import Counter
from pathlib import Path
from typing import Any

import disks
import pytest
from harness import LastingCluster, finish, read_result, start, wait_until
from strips import SMALL, assert_same, placed


def begin(cluster: LastingCluster, tmp_path: Path) -> tuple[str, dict[str, str]]:
    """Submits the strip. Returns its id, and a node for each role. The worker is no keeper."""
    job_id = cluster.submit(SMALL.write(tmp_path / "job"))
    status = placed(cluster, job_id)
    assert len(status["nodes"]) == len(cluster.nodes)
    worker = max(set(status["nodes"][1:]) - {status["leader"]})
    return job_id, {"driver": status["nodes"][0], "leader": status["leader"], "worker": worker}


def give_inputs_a_third_copy(cluster: LastingCluster, tmp_path: Path) -> None:
    """The third copy follows the submission, and only then may any two nodes be lost."""
    cluster.result(cluster.submit(SMALL.write(tmp_path / "short", steps=2)), tmp_path / "short/out")

    def copies_of_inputs() -> Counter[str]:
        return Counter(name for _, name in disks.files(cluster) if name.startswith("input-"))

    wait_until(lambda: min(copies_of_inputs().values()) >= 3)


def has_begun(cluster: LastingCluster, job_id: str, epoch: int) -> bool:
    logs = (cluster.folder / "nodes").glob("*/log")
    return any(f"job {job_id} begins epoch {epoch}" in log.read_text() for log in logs)


def went_on_from(result: Any) -> list[tuple[str, int]]:
    return [(entry["saved_phase"], entry["saved_step"]) for entry in result["recoveries"]]


@pytest.mark.parametrize("role", ["worker", "driver", "leader"])
@pytest.mark.parametrize("phase", ["forward", "reverse"])
def test_a_node_is_killed_in_a_save(
    clean: Path, five: LastingCluster, tmp_path: Path, phase: str, role: str
) -> None:
    job_id, roles = begin(five, tmp_path)
    SMALL.halt(five, [roles[role]], phase, 2500)
    five.signal(roles[role])
    result = five.result(job_id, tmp_path / "out")
    assert_same(result, clean)
    assert any(saved[0] == phase and saved[1] > 0 for saved in went_on_from(result))


def test_a_second_node_is_killed_in_the_recovery(
    clean: Path, five: LastingCluster, tmp_path: Path
) -> None:
    give_inputs_a_third_copy(five, tmp_path)
    job_id, _ = begin(five, tmp_path)
    first, second = five.nodes[-2:]
    epoch = five.json("status", job_id)["epoch"]
    SMALL.halt(five, [first], "reverse", 2500)
    five.signal(first)
    wait_until(lambda: has_begun(five, job_id, epoch + 1))
    five.signal(second)
    result = five.result(job_id, tmp_path / "out")
    assert_same(result, clean)
    assert len(result["recoveries"]) >= 2


@pytest.mark.parametrize("roles", [("worker", "driver"), ("worker", "leader")], ids="+".join)
def test_two_nodes_are_killed_at_once(
    clean: Path, five: LastingCluster, tmp_path: Path, roles: tuple[str, str]
) -> None:
    give_inputs_a_third_copy(five, tmp_path)
    job_id, nodes = begin(five, tmp_path)
    victims = [nodes[role] for role in roles]
    SMALL.halt(five, victims, "reverse", 2500)
    for node in victims:
        five.signal(node)
    result = five.result(job_id, tmp_path / "out")
    assert_same(result, clean)
    assert result["recoveries"]


@pytest.mark.parametrize("role", ["worker", "driver", "leader"])
def test_a_paused_node_wakes_in_a_later_epoch(
    clean: Path, five: LastingCluster, tmp_path: Path, role: str
) -> None:
    job_id, roles = begin(five, tmp_path)
    epoch = five.json("status", job_id)["epoch"]
    SMALL.halt(five, [roles[role]], "reverse", 3000)
    wait_until(lambda: any(copy.epoch > epoch for copy in disks.copies(five)))
    five.signal(roles[role], signal.SIGCONT)
    assert_same(five.result(job_id, tmp_path / "out"), clean)
    wait_until(lambda: five.count_up() == 5)


def test_the_driver_and_the_client_are_killed_in_the_release(
    clean: Path, five: LastingCluster, tmp_path: Path
) -> None:
    """The kills come as the result is written. The simulator tries each instant of that."""
    job_id, roles = begin(five, tmp_path)
    client = start("result", job_id, "--out", tmp_path / "first", "--cluster", five.file)
    wait_until(lambda: any(copy.item.startswith("grad_") for copy in disks.copies(five)))
    five.signal(roles["driver"])
    client.kill()
    client.communicate()
    assert_same(five.result(job_id, tmp_path / "second"), clean)
    if (tmp_path / "first").exists():
        assert_same(read_result(tmp_path / "first"), clean)


def test_a_killed_client_leaves_no_folder_and_the_job_goes_on(
    clean: Path, five: LastingCluster, tmp_path: Path
) -> None:
    job_id, roles = begin(five, tmp_path)
    client = start("result", job_id, "--out", tmp_path / "out", "--cluster", five.file)
    SMALL.halt(five, [roles["worker"]], "reverse", 2500)
    client.kill()
    finish(client, -signal.SIGKILL)
    five.signal(roles["worker"], signal.SIGCONT)
    assert not (tmp_path / "out").exists()
    assert_same(five.result(job_id, tmp_path / "out"), clean)


def test_a_power_cut_keeps_results_and_saved_steps(
    clean: Path, five: LastingCluster, job: Path, tmp_path: Path
) -> None:
    earlier = five.submit(job)
    digest = five.result(earlier, tmp_path / "before")["digest"]
    job_id = five.submit(SMALL.write(tmp_path / "strip"))
    SMALL.halt(five, placed(five, job_id)["nodes"], "reverse", 2000)
    five.cut_power()
    for node in five.nodes:
        five.restart(node)
    result = five.result(job_id, tmp_path / "out")
    assert_same(result, clean)
    assert went_on_from(result)[-1][0] == "reverse"
    assert five.result(earlier, tmp_path / "after")["digest"] == digest
