"""Each of three machines runs one user's long job. Other processes then take 19 twentieths of one
machine's core. "Each is due an equal share of the threads", and half of a sound machine would be
ten times as quick. So that job must move, and `status` must name the machine.

With `control` only two users have a job, so that one machine is idle. It needs three cores."""

import os
import subprocess
from pathlib import Path

from cases.harness.hosts import lab
from cases.tracks.kit import CONTROL, pace, quick_disks, running, said_of, tissue, verdict


def pin(pids, cores):
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), cores)


with lab(3) as c:
    own, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    quick_disks(c)
    leader, jobs = c.up()["leader"], {}
    path = tissue(c.root / "job.json", [48, 32, 32], [1, 1, 1], 9_000_000)
    for name in ["ana", "bob"] if CONTROL else ["ana", "bob", "cy"]:
        c.one("user", "add", name, "--out", file := c.root / f"{name}.toml")
        id = c.submit(path, file=file)
        jobs[running(c, id)["nodes"][0]] = id
    assert len(jobs) == 3 - CONTROL, jobs
    node = next(n for n in jobs if n != leader)
    pin(c.pids(node), [own])
    calm, _ = pace(c, jobs[node], 8)
    spin = ["taskset", "-c", str(own), "sh", "-c", "while :; do :; done"]
    hogs = [subprocess.Popen(spin, start_new_session=True) for _ in range(20)]
    try:
        shares = []
        for _ in range(9):
            steps, status = pace(c, jobs[node], 10)
            shares.append(f"{steps / calm:.0%}")
            if has_moved := status["nodes"] not in ([], [node]):
                break
        twin, _ = pace(c, next(id for n, id in jobs.items() if n != node), 5)
        verdict(
            Path(__file__).stem,
            has_moved,
            f"of {calm:.0f} steps a second the job kept {', '.join(shares)}, and its twin makes "
            f"{twin:.0f}. Epoch {status['epoch']} on {status['nodes']}; {said_of(c, node)}",
        )
    finally:
        for hog in hogs:
            hog.kill()
