"""The tissue has a speck in a block of its own, and the beat is run again densely after a quick
sleeping pass. With the default saves, a crash late in the reverse pass must cost less than a third
of that pass. The control has no speck. Needs what harness/hosts.py needs."""

import json

import numpy as np
from cases.harness.hosts import lab, until
from cases.recovery.tools import ESTIMATED, save_last_time, verdict
from cases.residue.kit import CONTROL, now, outcome, saved, seen, start

SHAPE, STEPS = (144, 64, 48), 12000
OPTIONS = "--threads", 4, "--memory", "2GiB"
with lab(3) as c:
    for node in c.nodes:
        start(c, node, *OPTIONS)
    mask = np.zeros(SHAPE, bool)
    mask[:30] = True
    mask[132:136, 10:14, 10:14] = not CONTROL
    np.save(c.root / "mask.npy", mask)
    ball = {"center": [4, 8, 6], "radius": 1.2, "duration": 2, "amplitude": 0.5, "start": 354}
    keys = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [3, 1, 1], "mask": "mask.npy"},
        "time": {"dt": 0.03, "steps": STEPS, "tolerance": ESTIMATED},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [ball]}],
    }
    (path := c.root / "job.json").write_text(json.dumps(keys))
    assert until(c.whole, 60)
    save_last_time(outcome(c, c.submit(path))["folder"], c.root / "near.npy")
    keys["kind"] = "gradient"
    keys["beat"][0].update(observed="near.npy", offset=0)
    path.write_text(json.dumps(keys))
    id, began, saves = c.submit(path), now(), {}

    def late(s):
        saves.setdefault(saved(s)[2:], round(now() - began, 1))
        return s["phase"] == "reverse" and s["step"] < STEPS // 4

    s = seen(c, id, late, 150)
    assert s["state"] == "running", (s, saves)
    crashed = now() - began
    c.kill(s["nodes"][0])
    start(c, s["nodes"][0], *OPTIONS)
    r = outcome(c, id, 150)
    assert r["dense_reruns"] == 1, r["dense_reruns"]
    back = r["recoveries"][0]
verdict(
    back["saved_phase"] == "reverse" and back["saved_step"] - s["step"] < STEPS // 3,
    f"the saves shown, with their seconds, were {saves}. A crash after {crashed:.0f} s, in reverse "
    f"step {s['step']} of {STEPS}, went back to {back['saved_phase']} step {back['saved_step']}, "
    "and "
    f"redid {back['redone_cell_steps'] // int(mask.sum())} steps in {back['seconds']:.0f} s",
)
