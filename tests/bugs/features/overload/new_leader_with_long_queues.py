"""Forty researchers have 75 jobs each in their queues. The leader is killed, and each keeps
asking for `status`. The next leader must last, or the one after it. It must show all researchers
their jobs, never only some of them, and then cancel one. The jobs need a node that is away, so
nothing is computed. To be quick, each job has 1,024 stimuli, so that a few thousand make long
records. It needs 5 GB of disk and 10 GB of memory. With `control` each has two jobs."""

import functools
import multiprocessing
import operator
import threading
import time

import adhex
from cases.harness.cluster import cluster
from cases.scale.lab import CONTROL, count, logged, until, users, verdict

NAME, EACH, WATCH = "new_leader_with_long_queues", 2 if CONTROL else 75, 90
JOB = {
    "kind": "forward",
    "grid": {"shape": [160, 16, 16], "spacing": 0.25, "blocks": [5, 1, 1]},
    "time": {"dt": 0.03, "steps": 100, "dense": True},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [
        {
            "stimulus": [
                {
                    "center": [0.5 * site, 0.01 * beat, 0],
                    "radius": 1.2,
                    "duration": 2,
                    "amplitude": 0.5,
                }
                for site in range(16)
            ]
        }
        for beat in range(64)
    ],
}
job = adhex.Job(
    {**JOB, "resources": {"memory_per_node": adhex.Job(JOB).check()["least_memory"] * 28 // 100}}
)  # One block on each node.


def submit(file):
    client = adhex.Cluster(file)
    for _ in range(EACH):
        client.submit(job)


def ask(file):
    while time.time() < end:
        code, lines = c("status", "--cluster", file, "--timeout", 10, limit=15)
        answers[file].append(
            sum(queue["queued"] for queue in lines[-1]["queues"]) if code == 0 else None
        )
        time.sleep(2)


with cluster(5, "4GiB") as c:
    c.kill("n4")
    assert until(lambda: count(c, "nodes", "down"), 60)
    files = users(c, 40)
    with multiprocessing.get_context("fork").Pool(20) as pool:
        pool.map(submit, files, 1)
    time.sleep(5)
    first = c.one("status", 1)
    assert first["state"] == "queued", first
    leaders, end, answers = (
        logged(c, "leads in term"),
        time.time() + WATCH,
        {file: [] for file in files},
    )
    c.kill(first["leader"])
    askers = [threading.Thread(target=ask, args=(file,)) for file in files]
    [asker.start() for asker in askers]
    [asker.join() for asker in askers]
    code = c("cancel", 1, "--timeout", 20, limit=25)[0]
    leaders = logged(c, "leads in term") - leaders
every = functools.reduce(operator.iadd, answers.values(), [])
served = sum(set(counts) - {None} == {EACH} for counts in answers.values())
figures = (
    f"with {40 * EACH} waiting jobs there were {leaders} new leaders. In {WATCH} s `status` "
    f"failed {every.count(None)} times of {len(every)}, "
    f"and showed {served} of 40 researchers all their jobs. `cancel` exits with {code}"
)
verdict(NAME, (leaders > 2 or served < 40 or code != 0) and figures, figures)
