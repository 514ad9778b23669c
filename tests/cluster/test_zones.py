"""Many real nodes go at once, with their disks, while jobs are submitted and run.

ADHEX_FLEETS=FIRST:END gives other seeds, which then get 24 nodes.
"""

import fcntl
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fleets import destroy, has_exited, wait_for_calm
from harness import PROGRAM, adhex, finish, lasting_cluster, read_result, wait_until, write_job

SEEDS = range(*map(int, os.environ.get("ADHEX_FLEETS", "0:1").split(":")))
NODES = 24 if "ADHEX_FLEETS" in os.environ else 6


def check_jobs_through(fault, cluster, folder, seed):
    """One job has ended before the fault, and others are running, waiting or being submitted."""
    size = {"shape": (48, 32, 16), "blocks": (4, 4, 2)}
    jobs = [write_job(folder / f"job{i}", seed=10 * seed + i, **size) for i in range(5)]
    ids = [cluster.submit(jobs[0])]
    cluster.result(ids[0], folder / "before")
    ids.append(cluster.submit(jobs[1]))
    with ThreadPoolExecutor(1) as user:
        later = user.map(cluster.submit, jobs[2:])
        time.sleep(random.Random(seed).uniform(0, 1))
        fault()
        ids += later
    for job, job_id in zip(jobs, ids, strict=True):
        adhex("run", job, "--out", job.parent / "alone", "--threads", 1)
        digest = read_result(job.parent / "alone")["digest"]
        assert cluster.result(job_id, job.parent / "out")["digest"] == digest


@pytest.mark.parametrize("seed", SEEDS)
def test_a_zone_is_destroyed_and_comes_back(tmp_path, seed):
    with lasting_cluster(tmp_path / "cluster", NODES, more=("--zones", 3)) as cluster:
        wait_for_calm(cluster)
        doomed = [f"n{i}" for i in range(seed % 3, NODES, 3)]
        assert {cluster.member(node)["zone"] for node in doomed} == {f"z{seed % 3}"}
        check_jobs_through(lambda: destroy(cluster, doomed), cluster, tmp_path, seed)
        wait_until(lambda: "its loss would stop" in str(cluster.json("status")["warnings"]))
        adhex("cluster", "up", "--dir", cluster.folder)
        wait_for_calm(cluster)
        assert set(cluster.json("status")["keepers"]) & set(doomed)


def test_a_record_is_saved_in_the_zone_that_has_just_lost_its_keeper(tmp_path, job):
    with lasting_cluster(tmp_path / "cluster", 6, more=("--zones", 2)) as cluster:
        assert sorted(cluster.json("status")["keepers"]) == ["n0", "n1", "n2"]
        destroy(cluster, ["n1"])
        job_id = cluster.submit(job)
        digest = cluster.result(job_id, tmp_path / "before")["digest"]
        heir = "n5" if "n5" in cluster.json("status")["keepers"] else "n3"
        destroy(cluster, ["n0", "n2", "n4"])
        wait_until(lambda: "keeper" in cluster.run("status", "--timeout", 8, code=1).stderr)
        cluster.run("records", "accept-loss", "--data", cluster.data(heir))
        assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


@pytest.mark.parametrize("seed", SEEDS)
def test_nodes_hand_over_within_their_notice(tmp_path, seed):
    notice = 30 if "ADHEX_FLEETS" in os.environ else 250
    with lasting_cluster(tmp_path / "cluster", NODES, more=("--notice", notice)) as cluster:
        wait_for_calm(cluster)
        names = [f"n{i}" for i in range(NODES)]
        if seed % 2:  # Or else all the keepers leave.
            random.Random(seed).shuffle(names)
        leaving = names[: max(3, NODES // 4)]

        def leave():
            for node in leaving:
                cluster.signal(node, signal.SIGTERM)
            begun = time.monotonic()
            wait_until(lambda: all(has_exited(cluster, node) for node in leaving))
            print(f"they left after {time.monotonic() - begun:.1f} s")
            destroy(cluster, leaving)

        check_jobs_through(leave, cluster, tmp_path, seed)
        for node in leaving:
            assert (
                '"it has handed everything over"' in (cluster.data(node).parent / "log").read_text()
            )


def test_with_nobody_to_take_over_they_exit_and_keep_everything(tmp_path, job):
    with lasting_cluster(tmp_path / "cluster", 3, more=("--notice", 3)) as cluster:
        job_id = cluster.submit(job)
        digest = cluster.result(job_id, tmp_path / "before")["digest"]
        for node in 2 * cluster.nodes:
            cluster.signal(node, signal.SIGTERM)
        wait_until(lambda: all(has_exited(cluster, node) for node in cluster.nodes))
        assert "so keep its disk" in (cluster.data("n0").parent / "log").read_text()
        adhex("cluster", "up", "--dir", cluster.folder)
        wait_for_calm(cluster)
        assert cluster.result(job_id, tmp_path / "after")["digest"] == digest


def test_a_node_that_hangs_on_its_log_still_exits_on_notice(tmp_path):
    with lasting_cluster(tmp_path / "cluster", 1) as cluster:
        options = ["--cluster", cluster.file, "--name", "n0", "--data", cluster.data("n0")]
    reading, writing = os.pipe()
    with open(reading, "rb"), open(writing, "wb", 0) as log:
        log.write(bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        node = subprocess.Popen([PROGRAM, "node", *options, "--notice", "1"], stderr=log, text=True)
        wait_until(lambda: len(os.listdir(f"/proc/{node.pid}/task")) > 2)
        time.sleep(0.5)  # It comes to its first line, and has set its handlers by then.
        node.terminate()
        finish(node)


@pytest.mark.parametrize(
    "option", [("--zone", "a b"), ("--zone", ""), ("--notice", -1), ("--notice", "nan")]
)
def test_bad_options_are_named(tmp_path, option):
    done = adhex("node", "--name", "a", "--data", tmp_path, *option, code=2)
    assert option[0].lstrip("-") in done.stderr
