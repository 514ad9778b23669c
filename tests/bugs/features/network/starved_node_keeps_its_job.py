"""A long job runs on one machine of four. Other processes then take nine tenths of that machine's
core, while the other three machines are idle. The job must move.

With `control` there are no other processes. It needs two cores."""

import os
import subprocess
from pathlib import Path

from cases.harness.hosts import lab
from cases.tracks.kit import CONTROL, judge_pace, pace, quick_disks, running, tissue


def pin(pids, cores):
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), cores)


with lab(4) as c:
    own, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    quick_disks(c)
    c.up()
    id = c.submit(tissue(c.root / "job.json", [48, 32, 32], [1, 1, 1], 3_000_000))
    [node] = running(c, id)["nodes"]
    pin(c.pids(node), [own])
    calm, _ = pace(c, id, 8)
    spin = ["taskset", "-c", str(own), "sh", "-c", "while :; do :; done"]
    hogs = [subprocess.Popen(spin, start_new_session=True) for _ in range(0 if CONTROL else 12)]
    try:
        judge_pace("tracks-2", c, id, calm, node)
    finally:
        for hog in hogs:
            hog.kill()
