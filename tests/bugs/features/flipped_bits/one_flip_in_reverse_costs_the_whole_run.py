"""One bit of a cell's tau_in flips in a node's memory, 3,000 steps into a reverse pass of 4,000.
Every earlier save has passed its checks and is on two machines, so the job must go on from the
reverse pass. In the control the node is killed instead. Needs what harness/hosts.py needs."""

import numpy as np
from cases.harness.hosts import lab
from cases.harness.memory import flip, places_anywhere
from cases.ledger.kit import sheet
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, outcome, saved, seen

SHAPE, STEPS, MARK = (80, 80, 40), 4000, 0.2912345678


with lab(3) as c:
    c.up()
    field = np.full(SHAPE, 0.3)
    field[20, 20, 20] = MARK
    np.save(c.root / "field.npy", field)
    more = '[model]\ntau_in="field.npy"\n[resources]\nsave_every=256'
    path = sheet(c.root / "job.toml", "gradient", SHAPE, (1, 1, 1), STEPS, more=more)
    id = c.submit(path)
    (node,) = seen(c, id, lambda s: s["saved_phase"] == "reverse", 150)["nodes"]
    places = list(places_anywhere(MARK, pid := c.pids(node)[0]))
    s = seen(c, id, lambda s: s["saved_phase"] == "reverse" and s["saved_step"] <= 1024, 150, 0.01)
    assert s["state"] == "running" and s["epoch"] == 1, s
    if CONTROL:
        places = []
        c.kill(node)
        c.start(node)
    for place in places:  # The case can't tell which copy of the value the block reads.
        flip(place, pid)
    (back,) = outcome(c, id, 150)["recoveries"]
verdict(
    back["saved_phase"] == "reverse",
    f"{saved(s)[2:]} was shown as saved, and the bit was flipped in {len(places)} places. After "
    f"'{back['cause'][:150]}', the job went on from {back['saved_phase']} step "
    f"{back['saved_step']}, "
    f"and redid {back['redone_cell_steps'] // np.prod(SHAPE)} steps",
)
