"""The power of four machines is cut while a gradient runs. One of its nodes comes back with a disk
whose folder of pieces gives EIO when it is listed, and `status` names it as defective. The three
others are sound, and have room for the job, so it must go on.

In the control that disk can be listed, but every read, write and sync gives EIO."""

import errno
import sys

from cases.faults.bad_disks import start_unlistable
from cases.harness.hosts import job, lab, until
from cases.records.keepers import conclude, start

CONTROL, EMPTY = "control" in sys.argv[1:], {"nodes": []}

with lab(4, shim=CONTROL) as c:
    start(c)
    file = job(c.root / "job", shape=(48, 48, 24), steps=15000, blocks=(4, 2, 1))
    file.write_text('accept=["unreached-tissue","no-capture","clock"]\n' + file.read_text())
    id = c.submit(file)
    before = until(lambda: (s := c.status(id)) and s["saved_step"] and s, 90)
    assert before and before["state"] == "running", before
    victim = max(before["nodes"])
    c.kill(*c.nodes)
    if CONTROL:
        c.fail(victim, "read,write,fsync", errno.EIO)
    for node in c.nodes:
        start_unlistable(c, node) if node == victim and not CONTROL else c.start(node)
    assert until(lambda: any("defective" in n["note"] for n in (c.status() or EMPTY)["nodes"]), 60)
    before = until(lambda: (s := c.status(id)) and s["saved_step"] and s, 30)

    def has_advanced():
        s = c.status(id)
        saved = ("saved_phase", "saved_step")
        return s and (s["released"] or (s["saved_step"] and any(s[k] != before[k] for k in saved)))

    advanced = until(has_advanced, 120, 1)
    s, whole = until(lambda: c.status(id), 30), until(c.status, 30)
    shown = {key: s.get(key) for key in ("state", "phase", "epoch", "nodes", "note", "waits_for")}
    notes = {n["name"]: n["note"] or n["state"] for n in whole["nodes"]}
    words = f"the job {'went on' if advanced else 'stood still for 120 s'}: {shown}; {notes}"
    conclude(not advanced and words, words)
