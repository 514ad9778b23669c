"""Beats run side by side on threads that a job's blocks leave idle, and no bit changes."""

from pathlib import Path
from typing import Any

import pytest
from harness import LastingCluster, adhex, read_result, wait_until, write_job

BEAT = """
[[beat]]
observed = "lat.npy"
stimulus = [{{ center = [{}, 0, 0], radius = 1.5, start = 0, duration = 2, amplitude = 0.5 }}]
"""


def write_three_beats(folder: Path, kind: str, steps: int = 300) -> Path:
    """One block, which can use only one thread."""
    extra = BEAT.format(2) + BEAT.format(4) + "[resources]\nsave_every = 200"
    return write_job(
        folder, kind=kind, shape=(64, 32, 16), blocks=(1, 1, 1), steps=steps, extra=extra
    )


def run(job: Path, nodes: int) -> Any:
    out = job.with_name(f"out-{nodes}")
    adhex("run", job, "--out", out, "--nodes", nodes, "--threads", 1)
    return read_result(out)


def bits(result: Any) -> Any:
    return result["digest"], result["receipt"], result["beats"]


@pytest.mark.parametrize("kind", ["forward", "gradient", "fit"])
def test_each_beat_gets_a_node(tmp_path: Path, kind: str) -> None:
    job = write_three_beats(tmp_path, kind)
    wide = run(job, nodes=3)
    assert wide["nodes"] == 3
    assert bits(wide) == bits(run(job, nodes=1))


def test_a_beats_node_is_killed(cluster: LastingCluster, tmp_path: Path) -> None:
    job = write_three_beats(tmp_path / "job", "gradient", steps=4000)
    job_id = cluster.submit(job)
    status = wait_until(lambda: (seen := cluster.json("status", job_id))["saved_step"] and seen)
    cluster.signal(status["nodes"][-1])
    assert (status["beat"], status["beats_at_once"]) == (0, 3)
    result = cluster.result(job_id, tmp_path / "out")
    assert result["recoveries"][0]["saved_step"] > 0
    assert bits(result) == bits(run(job, nodes=1))
