"""A fit of 0.2.0 has ended its search, and is among the members of its ensemble when the cluster is
upgraded. Its trust and error bars must be a rerun's. `control` upgrades during the search."""

import time

import numpy as np
from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, NEW, old_program, stop, use
from cases.records.keepers import conclude, start

ITERATIONS = 3

with lab(3) as c:
    file = job(c.root / "job", kind="fit", shape=(24, 16, 4), steps=600, iterations=ITERATIONS)
    file.write_text(file.read_text().replace("[fit]", "[fit]\nerror_bars = 40"))
    use(old_program("1d86bb1"))
    start(c)
    id = c.submit(file)
    rows = 1 if CONTROL else ITERATIONS + 1
    assert until(lambda: len((c.status(id) or {}).get("history") or ()) >= rows, 120)
    time.sleep(0 if CONTROL else 5)
    assert not c.status(id)["released"]
    stop(c)

    use(NEW)
    start(c)
    assert until(lambda: (c.status(id) or {}).get("released"), 600)
    again = c.one("rerun", id)["id"]
    assert until(lambda: (c.status(again) or {}).get("released"), 600)
    for one in id, again:
        c.one("result", one, "--out", c.root / str(one))
    off = {}
    for name in "trust", "sigma_l_low", "sigma_l_high":
        upgraded, rerun = (np.load(c.root / f"{one}/{name}.npy") for one in (id, again))
        off[name] = float(np.nanmax(abs(upgraded - rerun)) / np.nanmax(rerun))
    conclude(max(off.values()) > 1e-3 and f"they are off by {off}", "they are the rerun's")
