"""The commands that talk to a lasting cluster, through the real program."""

import json
import signal
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from harness import (
    LastingCluster,
    adhex,
    adhex_json,
    finish,
    read_result,
    start,
    wait_until,
    write_endless_job,
    write_job,
)


def results(cluster: LastingCluster, *arguments: object) -> list[Any]:
    return list(map(json.loads, cluster.run("results", "--json", *arguments).stdout.splitlines()))


def test_a_submitted_job_gives_the_digest_of_a_run(
    shared_cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    submitted = shared_cluster.run("submit", job)
    job_id = submitted.stdout.strip()
    assert f"adhex result {job_id} " in submitted.stderr
    result = shared_cluster.result(job_id, tmp_path / "kept")
    assert result["digest"] == adhex_json("run", job, "--out", tmp_path / "run")["digest"]
    assert shared_cluster.json("status", job_id)["state"] == "done"


def test_only_what_the_cluster_lacks_is_uploaded(
    shared_cluster: LastingCluster, tmp_path: Path
) -> None:
    job = write_job(tmp_path, seed=11)
    assert shared_cluster.json("submit", job)["uploaded_bytes"] >= 24 * 16 * 8 * 8
    assert shared_cluster.json("submit", job)["uploaded_bytes"] == 0
    sigma = np.load(tmp_path / "sigma_l.npy")
    sigma[3, 3, 3] = 0.2
    np.save(tmp_path / "sigma_l.npy", sigma)
    assert shared_cluster.json("submit", job)["uploaded_bytes"] == 8 * 8 * 4 * 8


def test_a_result_keeps_the_notes_on_its_inputs(shared_cluster: LastingCluster, job: Path) -> None:
    (job.parent / "points.csv").write_text("x,y,z,lat\n1,1,1,3\n1,1,2.25,4\n")
    job.write_text(job.read_text().replace("lat.npy", "points.csv"))
    notes = shared_cluster.json("check", job)["notes"]
    assert any("moved" in note for note in notes)
    assert shared_cluster.result(shared_cluster.submit(job), job.parent / "out")["notes"] == notes


def test_a_job_that_fits_on_no_cluster_takes_no_sequence(
    shared_cluster: LastingCluster, tmp_path: Path
) -> None:
    job = write_job(tmp_path, extra="[resources]\nmemory_per_node = 1000")
    assert "can't fit" in shared_cluster.run("submit", job, "--queue", "/unfit", code=2).stderr
    assert "/unfit" not in shared_cluster.run("status").stdout


def test_one_key_makes_one_job(shared_cluster: LastingCluster, job: Path) -> None:
    first = shared_cluster.submit(job, "--key", "monday")
    assert shared_cluster.submit(job, "--key", "monday") == first
    assert shared_cluster.submit(job, "--key", "tuesday") != first
    write_job(job.parent, steps=301)
    shared_cluster.run("submit", job, "--key", "monday", code=2)


def test_a_result_waits_for_earlier_jobs_of_its_queue_only(
    shared_cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    endless = shared_cluster.submit(write_endless_job(tmp_path / "endless"), "--queue", "/order")
    held = shared_cluster.submit(job, "--queue", "/order")
    shared_cluster.result(shared_cluster.submit(job, "--queue", "/free"), tmp_path / "free")
    wait_until(lambda: shared_cluster.json("status", held)["state"] == "done")
    assert f"waits for job {endless}" in shared_cluster.run("status", held).stdout
    assert results(shared_cluster, "--queue", "/order") == []

    shared_cluster.run("cancel", endless)
    shared_cluster.result(held, tmp_path / "held")
    lines = [(line["id"], line["state"]) for line in results(shared_cluster, "--queue", "/order")]
    assert lines == [(endless, "cancelled"), (held, "done")]
    shared_cluster.run("result", endless, "--out", tmp_path / "none", code=3)
    assert not (tmp_path / "none").exists()


def test_follow_prints_results_as_they_come(shared_cluster: LastingCluster, job: Path) -> None:
    follower = start("results", "--follow", "--queue", "/follow", "--cluster", shared_cluster.file)
    assert follower.stdout is not None
    for _ in range(2):
        job_id = shared_cluster.submit(job, "--queue", "/follow")
        assert follower.stdout.readline().split()[:2] == [job_id, "done"]
    follower.send_signal(signal.SIGINT)
    assert "interrupted" in finish(follower, 1).stderr


def test_a_fit_can_be_previewed_stopped_and_removed(
    shared_cluster: LastingCluster, tmp_path: Path
) -> None:
    job = write_job(tmp_path / "job", kind="fit", shape=(64, 24, 8), steps=1200, iterations=5000)
    job_id = shared_cluster.submit(job, "--queue", "/fit")
    wait_until(lambda: len(shared_cluster.json("status", job_id)["history"]) > 1)
    shared_cluster.run("result", job_id, "--preview", "--out", tmp_path / "preview")
    assert read_result(tmp_path / "preview")["preview"]

    shared_cluster.run("stop", job_id)
    history = shared_cluster.result(job_id, tmp_path / "fit")["history"]
    assert history[-1]["loss"] < history[0]["loss"]
    shared_cluster.run("remove", job_id)
    assert job_id in shared_cluster.run("status", job_id, code=2).stderr


def test_a_label_stays_text(shared_cluster: LastingCluster, job: Path, tmp_path: Path) -> None:
    job.write_text('name = "\\u001b[31mred\\n9 done"\n' + job.read_text())
    job_id = shared_cluster.submit(job, "--queue", "/label")
    shared_cluster.result(job_id, tmp_path / "out")
    for command in (["status"], ["status", job_id], ["results", "--queue", "/label"]):
        assert "\\x1b[31mred\\n9 done" in shared_cluster.run(*command).stdout
    assert shared_cluster.json("status", job_id)["label"] == "\x1b[31mred\n9 done"


def test_verify_and_bench_leave_nothing_on_the_cluster(
    shared_cluster: LastingCluster, job: Path
) -> None:
    bench = ("bench", "larchmont", "--shape", 32, 16, 16, "--steps", 100)
    before = {queue["name"] for queue in shared_cluster.json("status")["queues"]}
    assert shared_cluster.json("verify", job)["passed"]
    digest = shared_cluster.json(*bench)["digest"]
    assert {queue["name"] for queue in shared_cluster.json("status")["queues"]} == before
    detached = shared_cluster.run(*bench, "--detach").stdout.strip()
    assert shared_cluster.result(detached, job.parent / "out")["digest"] == digest


def test_the_client_outlasts_the_leader(cluster: LastingCluster, job: Path, tmp_path: Path) -> None:
    before = cluster.submit(job)
    digest = cluster.result(before, tmp_path / "before")["digest"]
    cluster.signal(cluster.json("status")["leader"])
    assert cluster.result(before, tmp_path / "again")["digest"] == digest
    cluster.result(cluster.submit(write_job(tmp_path / "new", seed=1)), tmp_path / "after")


def test_the_client_passes_over_a_paused_node(
    cluster: LastingCluster, job: Path, tmp_path: Path
) -> None:
    job_id = cluster.submit(job)
    digest = cluster.result(job_id, tmp_path / "before")["digest"]
    cluster.signal(cluster.nodes[0], signal.SIGSTOP)
    assert cluster.result(job_id, tmp_path / "after")["digest"] == digest
    cluster.signal(cluster.nodes[0], signal.SIGCONT)


def test_a_killed_submit_can_be_run_again(cluster: LastingCluster, job: Path) -> None:
    """The nodes are paused, so the command is killed with its fate unknown."""
    arguments = ("submit", job, "--key", "once", "--cluster", cluster.file)
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGSTOP)
    process = start(*arguments)
    assert process.stderr is not None
    assert process.stderr.readline().startswith("waiting: ")
    process.kill()
    for node in cluster.nodes:
        cluster.signal(node, signal.SIGCONT)
    finish(process, -9)
    assert adhex_json(*arguments)["sequence"] == adhex_json(*arguments)["sequence"] == 1


def test_a_drained_node_gets_no_blocks(cluster: LastingCluster, job: Path, tmp_path: Path) -> None:
    node = cluster.nodes[-1]
    assert "draining" in cluster.run("cluster", "drain", node).stdout
    job_id = cluster.submit(write_endless_job(tmp_path / "endless"))
    assert node not in wait_until(lambda: cluster.json("status", job_id)["nodes"])
    assert cluster.json("cluster", "resume", node)["nodes"][0]["state"] == "up"
    assert "nobody" in cluster.run("cluster", "drain", "nobody", code=2).stderr


def test_a_cluster_that_is_down_or_not_named_is_reported(cluster: LastingCluster) -> None:
    adhex("cluster", "down", "--dir", cluster.folder)
    assert "gave up" in cluster.run("status", "--timeout", 0.2, code=1).stderr
    assert "ADHEX_CLUSTER" in adhex("status", code=2).stderr


@pytest.mark.parametrize("job_id", ["0", "-1", "first", "999999"])
def test_an_unknown_id_is_bad_input(shared_cluster: LastingCluster, job_id: str) -> None:
    shared_cluster.run("cancel", job_id, code=2)
