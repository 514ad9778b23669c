"""Forty researchers have 150 jobs each in their queues, of the 1,000 that each may, and each
waits for 40 of them. The cluster must keep its leader and its nodes. The jobs need a node that
is away, so nothing is computed. With `control` each waits for one."""

import multiprocessing
import os
import threading
import time

import adhex
from cases.harness.cluster import cluster
from cases.scale.lab import CONTROL, count, logged, until, users, verdict

NAME = "waiters_depose_the_leader"
JOB = {
    "kind": "forward",
    "grid": {"shape": [40, 4, 4], "spacing": 0.25, "blocks": [5, 1, 1]},
    "time": {"dt": 0.03, "steps": 100, "dense": True},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"stimulus": [{"center": [0, 0, 0], "radius": 1.2, "duration": 2, "amplitude": 0.5}]}],
}
job = adhex.Job(
    {**JOB, "resources": {"memory_per_node": adhex.Job(JOB).check()["least_memory"] * 28 // 100}}
)  # One block on each node.


def submit(file):
    client = adhex.Cluster(file)
    return [client.submit(job).id for _ in range(150)]


def wait(file, ids):
    os.close(2)
    os.open(os.devnull, os.O_WRONLY)
    client = adhex.Cluster(file)
    for id in ids[-1 if CONTROL else -40 :]:
        threading.Thread(target=client.future(id).wait, daemon=True).start()
    time.sleep(100)


with cluster(5) as c:
    c.kill("n4")
    assert until(lambda: count(c, "nodes", "down"), 60)
    files, forks = users(c, 40), multiprocessing.get_context("fork")
    with forks.Pool(20) as pool:
        ids = pool.map(submit, files)
    assert c.one("status", 1)["state"] == "queued"
    leaders, deaths = logged(c, "leads in term"), logged(c, "marked down")
    waiters = [
        forks.Process(target=wait, args=work, daemon=True) for work in zip(files, ids, strict=False)
    ]
    [waiter.start() for waiter in waiters]
    time.sleep(25)
    code = c("cancel", 1, "--timeout", 20, limit=25)[0]
    leaders, deaths = logged(c, "leads in term") - leaders, logged(c, "marked down") - deaths
    [waiter.kill() for waiter in waiters]
figures = (
    f"{leaders} changes of leader, {deaths} sound nodes marked down, and `cancel` exits with {code}"
)
verdict(NAME, (leaders > 1 or code != 0) and figures, figures)
