"""A long job runs on one machine of four. Another process then takes half of that machine's core,
while the other three machines are idle. The job must move, as it would from one of several nodes.
With `control` twelve processes take nearly all of it. It needs two cores."""

import os
import subprocess
from pathlib import Path

from cases.harness.hosts import lab
from cases.network.net import CONTROL, verdict, watch
from cases.tracks.kit import pace, quick_disks, running, said_of, tissue

with lab(4) as c:
    own, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    quick_disks(c)
    c.up()
    id = c.submit(tissue(c.root / "job.json", [48, 32, 32], [1, 1, 1], 3_000_000))
    [node] = running(c, id)["nodes"]
    tasks = [int(task.name) for task in Path(f"/proc/{c.pids(node)[0]}/task").iterdir()]
    for task in tasks:
        os.sched_setaffinity(task, [own])
    calm, _ = pace(c, id, 8)
    spin = ["taskset", "-c", str(own), "sh", "-c", "while :; do :; done"]
    hogs = [subprocess.Popen(spin, start_new_session=True) for _ in range(12 if CONTROL else 1)]
    try:
        watch(c, id, lambda s: s["nodes"] != [node], 90)
        steps, s = pace(c, id, 10)
    finally:
        for hog in hogs:
            hog.kill()
    verdict(
        s["nodes"] != [node],
        f"the job is on {s['nodes']} at {steps / calm:.0%} of its pace; {said_of(c, node)}",
    )
