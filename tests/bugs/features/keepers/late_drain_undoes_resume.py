"""A node that passes `cluster drain` on to the leader is cut off from it for a few seconds. The
operator gives up, and asks another node, which confirms the drain. So does a `cluster resume`
after it. Then the cut heals. The node must stay resumed. `control` has no cut."""

import sys

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, file_that_reaches, start

with lab(5) as c:
    status = start(c)
    relay, target = [n for n in c.nodes if n not in status["keepers"]]
    only, others = (
        file_that_reaches(c, [relay]),
        file_that_reaches(c, [n for n in c.nodes if n != relay]),
    )

    def state():
        return next(n["state"] for n in c.status(file=others)["nodes"] if n["name"] == target)

    if "control" not in sys.argv:
        c.cut([relay], [status["leader"]])
    c("cluster", "drain", target, file=only, limit=1)
    c.one("cluster", "drain", target, file=others)
    c.one("cluster", "resume", target, file=others)
    assert state() == "up"
    c.heal()
    undone = until(lambda: state() != "up", 15)
    conclude(
        undone and f"{target} is {state()} again, after its resume was confirmed",
        f"{target} stays up",
    )
