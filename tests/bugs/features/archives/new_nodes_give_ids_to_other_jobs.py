"""A Python Cluster on two machines has finished two submitted jobs. During a later `run`, a node is
killed. The program then submits two more. `results()` must list all four, and `future(id)` must
give the job that had this id, or raise. In the control no node is killed."""

import json
import os
import signal
import sys
from pathlib import Path

from cases.crowd.kit import CONTROL, dense_run, end, write
from cases.outside.kit import evaluations, write_fit
from cases.slurm.kit import real_slurm

PROGRAM = """import adhex, json
with adhex.Cluster(slurm=True) as cluster:
    first = [cluster.submit(f"{n}/job.json") for n in (0, 1)]
    right = first[1].result().info["digest"]
    cluster.run("job.json", archive="archive")
    later = [cluster.submit(f"{n}/job.json") for n in (2, 3)]
    later[1].wait()
    try:
        got = cluster.future(first[1].id).result().info["digest"]
    except adhex.Error:
        got = right
    ids = [future.id for future in first + later]
    listed = [line["id"] for line in cluster.results()]
json.dump({"ids": ids, "listed": listed, "right": right, "got": got}, open("said.json", "w"))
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
    for n in range(4):
        write(slurm.home / str(n), dense_run([24, 12, 4], [2, 1, 1], 100 + 50 * n))
    (slurm.home / "own.py").write_text(PROGRAM)
    slurm.submit("--nodes=2", command=f"{sys.executable} own.py")
    slurm.until(lambda: evaluations((slurm.home / "archive").glob("*/*")) >= 2)
    if not CONTROL:
        os.kill(node_on("c2"), signal.SIGKILL)
    slurm.until(lambda: not slurm.state())
    if not (slurm.home / "said.json").exists():
        assert not CONTROL
        end(False, f"the program was told: {slurm.log().splitlines()[-1]}")
    said = json.loads((slurm.home / "said.json").read_text())
end(said["got"] != said["right"] or len(said["listed"]) < 4, said)
