"""A job's tissue has two pieces that don't touch, each on its own node. The smaller runs ahead,
and ends first. Then the operator drains the larger's node. The job keeps saving, so it must move
off that node. In the control a thin bridge joins the pieces. Needs what harness/hosts.py needs."""

import time

from cases.crowd.kit import write
from cases.harness.hosts import lab, now, until
from cases.rota.kit import CONTROL, end, two_pieces

STEPS = 150000

with lab(4) as c:
    c.up()
    id = c.submit(write(c.root / "job", two_pieces(STEPS, CONTROL)))
    s = until(lambda: (s := c.status(id)) and (s["step"] or 0) > 0.45 * STEPS and s, 600)
    assert s and len(s["nodes"]) == 2, s
    node, began, saves = next(n for n in s["nodes"] if n != c.status()["leader"]), now(), set()
    c.one("cluster", "drain", node)
    first, note = s["step"], ""
    while s["state"] == "running" and node in s["nodes"]:
        saves.add(s["saved_step"])
        note = next(n["note"] for n in c.status()["nodes"] if n["name"] == node) or note
        time.sleep(0.5)
        s = c.status(id) or s
    took, moved = now() - began, s["state"] == "running"
did = f"moved at step {s['step']}" if moved else "stayed until its end"
end(
    "rota-1",
    len(saves) > 3 and took > 15,
    f"drained at step {first} of {STEPS}, the job {did}, after {took:.0f} s and "
    f"{len(saves) - 1} saves. The node's note: {note!r}",
)
