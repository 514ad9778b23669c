"""The power of three machines is cut. The leader comes back with a disk whose folder of pieces
gives EIO when it is listed. `status` names it as defective, and it leads again. Two sound machines
are up, so `submit` must work.

In the control the same happens to a node that does not lead."""

import sys

from cases.faults.bad_disks import start_unlistable
from cases.harness.hosts import job, lab, until
from cases.records.keepers import conclude, start

CONTROL = "control" in sys.argv[1:]


def serving(c):
    s = c.status()
    good = s and all(n["state"] == "up" for n in s["nodes"]) and len(s["keepers"]) == 3
    return good and not any("keep" in w for w in s["warnings"]) and s


with lab(3) as c:
    s = start(c)
    for _ in range(8):
        victim = next(k for k in s["keepers"] if (k == s["leader"]) != CONTROL)
        c.kill(*c.nodes)
        for node in c.nodes:
            start_unlistable(c, node) if node == victim else c.start(node)
        s = until(lambda: serving(c), 60)
        if (s["leader"] == victim) != CONTROL:
            break
    assert (s["leader"] == victim) != CONTROL, "the election was never won"
    reply = c("submit", job(c.root / "job"), limit=90)
    s = until(c.status, 30)
    notes = {n["name"]: n["note"] or n["state"] for n in s["nodes"]}
    words = (
        f"submit exits with {reply['rc']} (None: still waits after 90 s), and says "
        f"{reply['err']!r}. {s['leader']} leads; {notes}; warnings: {s['warnings']}"
    )
    conclude(reply["rc"] != 0 and words, words)
