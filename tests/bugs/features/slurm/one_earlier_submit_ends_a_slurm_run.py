"""A Python Cluster on two machines submits a job, fetches it and removes it. During a later `run`
with an archive, a node is killed. The run must end. In the control the first job uses `run`."""

import os
import signal
import sys
from pathlib import Path

from cases.crowd.kit import CONTROL, dense_run, end, write
from cases.outside.kit import evaluations, write_fit
from cases.slurm.kit import real_slurm

PROGRAM = f"""import adhex
with adhex.Cluster(slurm=True) as cluster:
    if {CONTROL}:
        cluster.run("first/job.json")
    else:
        first = cluster.submit("first/job.json")
        first.result()
        first.remove()
    cluster.run("job.json", archive="archive").save("result")
"""


def node_on(machine):
    """The node's process, known by the folder that only this Slurm's machine has."""
    folder = next(slurm.root.glob(f"{machine}/scratch/adhex-*")).name
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = file.read_text()
        except OSError:
            continue
        if "\0node\0" in words and f"{slurm.root}/scratch/{folder}" in words:
            return int(file.parent.name)


with real_slurm(2) as slurm:
    write_fit(slurm.home, 12, steps=2000)
    write(slurm.home / "first", dense_run([24, 12, 4], [2, 1, 1], 100))
    (slurm.home / "own.py").write_text(PROGRAM)
    slurm.submit("--nodes=2", command=f"{sys.executable} own.py")
    slurm.until(lambda: evaluations((slurm.home / "archive").glob("*/*")) >= 2)
    os.kill(node_on("c2"), signal.SIGKILL)
    slurm.until(lambda: not slurm.state())
    ended, log = (slurm.home / "result/result.json").exists(), slurm.log()
end(not ended, f"the log ends with {log.splitlines()[-2:]}")
