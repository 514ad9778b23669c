"""The disks have room for all of a gradient's checkpoints. Its user cancels it as its reverse pass
begins, and submits it again at once. The disks are empty again, so the new job must keep about as
many checkpoints, and a crash must cost it no more than the work since its save, and one segment. In
the control the user waits for 15 s. Needs what harness/hosts.py needs."""

import time

from cases.harness.hosts import job, lab
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, copies, outcome, seen

SHAPE, STEPS, SEGMENT = (72, 72, 48), 4000, 256

with lab(3, disk_mib=640) as c:
    c.up()
    for node in c.nodes:
        c.fill(node, 150)
    path = job(
        c.root / "job", shape=SHAPE, steps=STEPS, blocks=(3, 1, 1), resources="save_every=256"
    )
    path.write_text('accept=["all"]\n' + path.read_text().replace("dt=0.03", "dt=0.03\ndense=true"))
    time.sleep(12)  # Until the nodes have reported their room.
    most = {}

    def count(s):
        found = copies(c, f"heckpoint-{s['id']}-*-state.*-0=*").values()
        most[s["id"]] = max(most.get(s["id"], 0), len({f.name for files in found for f in files}))
        return s["phase"] == "reverse"

    def free():
        return [n["free_disk"] >> 20 for n in c.status()["nodes"]]

    empty = free()
    seen(c, first := c.submit(path), lambda s: count(s) and min(free()) < 0.85 * min(empty), 100)
    c("cancel", first)
    time.sleep(15 * CONTROL)
    id, reported = c.submit(path), free()
    s = seen(c, id, lambda s: count(s) and s["step"] < 3450, 150, 0.02)
    c.kill(node := min(s["nodes"], key=s["leader"].__eq__))
    c.start(node)
    r = outcome(c, id, 150)
    back = r["recoveries"][0]
redone = back["redone_cell_steps"] // (72 * 72 * 48)
allowed = 2 * (back["saved_step"] - back["step"]) + 2 * SEGMENT
verdict(
    most[id] >= 0.75 * most[first] and redone <= allowed,
    f"the first job kept {most[first]} checkpoints and the second {most[id]}; free MiB were "
    f"{empty}, "
    f"and were reported as {reported} at its start. A crash in reverse step {back['step']}, saved "
    "at "
    f"{back['saved_step']}, redid {redone} steps, where {allowed} are allowed",
)
