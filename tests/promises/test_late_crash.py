"""512 blocks, 4,000 steps, and a node killed 3,000 steps into the reverse pass."""

from pathlib import Path
from typing import Any

from harness import LastingCluster, adhex_json, lasting_cluster, read_result
from strips import BRIEF, STEPS, assert_same, placed

NODES = 6
KILLED_AT = STEPS - 3000


def crash(cluster: LastingCluster, job: Path, out: Path) -> tuple[Any, Any]:
    """The result, and the recovery from the kill."""
    job_id = cluster.submit(job)
    status = placed(cluster, job_id)
    assert len(status["nodes"]) == NODES, "there is a spare"
    victim = next(node for node in status["nodes"][1:] if node != status["leader"])
    BRIEF.halt(cluster, [victim], "reverse", KILLED_AT)
    cluster.signal(victim)
    result = cluster.result(job_id, out)
    assert result["job"]["simulated_blocks"] == 512
    assert result["nodes"] < NODES
    recovery = next(entry for entry in result["recoveries"] if victim in entry["cause"])
    assert recovery["phase"] == recovery["saved_phase"] == "reverse"
    assert 0 <= recovery["saved_step"] - recovery["step"] <= 500
    assert abs(recovery["saved_step"] - KILLED_AT) <= 500
    return result, recovery


def test_it_costs_under_a_fifth_of_the_work(tmp_path: Path, cache: Path) -> None:
    with lasting_cluster(tmp_path / "cluster", NODES, threads=2) as cluster:
        result, _ = crash(cluster, BRIEF.write(tmp_path / "job"), tmp_path / "out")
    assert_same(result, BRIEF.undisturbed(cache))
    work = read_result(BRIEF.undisturbed(cache))["effort"]["cell_steps"]
    measured = result["effort"]["cell_steps"] - work
    reported = sum(recovery["redone_cell_steps"] for recovery in result["recoveries"])
    assert 0 < measured < 0.2 * work
    assert 0 < reported < 0.2 * work
    assert abs(reported - measured) < 0.03 * work


def test_with_memory_full_the_survivors_plan_anew(tmp_path: Path, cache: Path) -> None:
    """All nodes together hold too little for one recomputation, and the survivors less still."""
    needs = adhex_json("check", BRIEF.write(tmp_path / "sized"))
    memory = (3 * needs["least_memory"] + needs["ample_memory"]) // 4 // (NODES - 1)
    assert NODES * memory < needs["ample_memory"]
    with lasting_cluster(tmp_path / "cluster", NODES, threads=2) as cluster:
        result, recovery = crash(cluster, BRIEF.write(tmp_path / "job", memory), tmp_path / "out")
    assert_same(result, BRIEF.undisturbed(cache))
    work = read_result(BRIEF.undisturbed(cache))["effort"]["cell_steps"]
    assert result["effort"]["cell_steps"] > 1.2 * work, "memory was not short"
    assert recovery["redone_cell_steps"] < 0.2 * work
