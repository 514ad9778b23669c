"""A job with an input of its own is removed, and three nodes come to keep results of 140,800
arrays. The input must go, and that of a kept job must stay. The manual says 5 minutes. The case
allows 11, which leaves time for two laps over all arrays, at today's 1,024 a second. To be
quick, the jobs have 64 beats, and syncs are skipped. It needs `cc`, and 2 GB of disk. With
`control` there are 1,280 arrays."""

import logging
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adhex
import numpy as np
from cases.harness.cluster import cluster
from cases.scale.lab import CONTROL, logged, until, users, verdict

NAME, JOBS = "inputs_are_never_freed", 10 if CONTROL else 1100
BEAT = {
    "stimulus": [{"center": [0, 0, 0], "radius": 1.2, "duration": 0.03, "amplitude": 30}],
    "receivers": [[0.25, 0.25, 0]],
}  # Two arrays.
logging.getLogger("adhex").setLevel(logging.ERROR)


def job(sigma, beats):
    return adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [4, 4, 1], "spacing": 0.25, "blocks": [1, 1, 1]},
            "time": {"dt": 0.03, "steps": 1},
            "tissue": {"sigma_l": sigma, "sigma_t": 0.1},
            "beat": [BEAT] * beats,
        }
    )


def finish(job):
    future = client.submit(job)
    future.wait()
    return future.id


def with_input(seed):
    """The id of a finished job, and the three files of its input."""

    def inputs():
        return {file for node in c.nodes for file in c.data(node).glob("pieces-*/input-*")}

    before, id = inputs(), finish(job(np.random.default_rng(seed).uniform(0.2, 0.3, (4, 4, 1)), 1))
    assert until(lambda: len(inputs() - before) == 3, 60), inputs()
    return id, inputs() - before


with tempfile.TemporaryDirectory() as folder:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/quick.so"],
        check=True,
        text=True,
        input="int fsync(int f) { return 0; } int fdatasync(int f) { return 0; }",
    )
    os.environ["LD_PRELOAD"] = f"{folder}/quick.so"
    with cluster(3, "2GiB") as c:
        client = adhex.Cluster(users(c, 1)[0])
        (_, needed), (id, garbage) = with_input(1), with_input(2)
        c.one("remove", id)
        removed = time.time()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(finish, [job(0.3, 64)] * JOBS))
        filled = time.time() - removed
        until(lambda: not any(map(Path.exists, garbage)), max(660 - filled, 300))
        waited, left, leaders = (
            time.time() - removed,
            sum(map(Path.exists, garbage)),
            logged(c, "leads in term") - 1,
        )
        time.sleep(5)
        kept = sum(map(Path.exists, needed))
        del os.environ["LD_PRELOAD"]
        c.kill(*c.nodes)
        files = [file for node in c.nodes for file in c.data(node).glob("pieces-*/*")]
        with ThreadPoolExecutor(
            32
        ) as pool:  # One by one, so many files can take minutes to remove.
            list(
                pool.map(
                    lambda first: [file.unlink() for file in files[first : first + 1000]],
                    range(0, len(files), 1000),
                )
            )
figures = (
    f"{waited:.0f} s after `remove`, {left} of the input's 3 copies are left, and {kept} of the "
    f"kept job's 3. "
    f"{128 * JOBS} arrays were kept after {filled:.0f} s, and there were {leaders} changes of "
    f"leader"
)
verdict(NAME, (left or kept < 3) and figures, figures)
