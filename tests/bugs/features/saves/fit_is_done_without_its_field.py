"""On two machines, both copies of one piece of a fit's fitted field get a flipped bit while the fit
computes its error bars. Both nodes find that by themselves, and delete the files. The field is
still in memory. From then on no step may be shown as saved without it, and the fit's result must be
there once the fit is done. In the control one copy is damaged. Needs what harness/hosts.py
needs."""

import json
import time

import numpy as np
from cases.harness.hosts import lab, until
from cases.recovery.tools import verdict
from cases.residue.kit import CONTROL, copies, damage, now, outcome, saved, seen

SHAPE = (48, 40, 8)
with lab(2) as c:
    for node in c.nodes:
        c.start(node)
    began = now()
    assert until(lambda: len((c.status() or {}).get("nodes", [])) == 2, 60)
    x, y, z = np.indices(SHAPE) / 4
    times = np.sqrt(((x - 6) / 0.5) ** 2 + ((y - 5) / 0.33) ** 2 + ((z - 1) / 0.33) ** 2)
    times += np.random.default_rng(1).normal(0, 0.3, SHAPE)
    np.save(c.root / "times.npy", np.where(times < 14, times, np.nan))
    ball = {"center": [6, 5, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    keys = {
        "kind": "fit",
        "accept": ["all"],
        "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [2, 1, 1]},
        "time": {"dt": 0.06, "steps": 300},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"observed": "times.npy", "stimulus": [ball]}],
        "fit": {
            "parameters": ["sigma_l"],
            "bounds": {"sigma_l": [0.05, 0.4]},
            "iterations": 4,
            "pinned": True,
            "error_bars": 60,
        },
    }
    (path := c.root / "job.json").write_text(json.dumps(keys))
    time.sleep(max(0, began + 18 - now()))  # A node first reads its disk back after 30 s.
    id = c.submit(path)
    PIECE = "*-fitted*sigma_l-0=*"
    assert until(lambda: len(copies(c, PIECE)) == 2, 100, 0.1), copies(c, "*")
    time.sleep(1)
    hit = list(copies(c, PIECE).items())[: 1 if CONTROL else 2]
    for _, files in hit:
        damage(files[0])
    s = seen(c, id, lambda s: all("is damaged" in c.log(n) for n, _ in hit), 100, 0.2)
    noticed = s["state"] == "running"
    time.sleep(1)
    shown, warned = set(), set()

    def note(s):
        if not copies(c, PIECE):
            shown.add(saved(s))
            warned.update(s["warnings"])

    s = seen(c, id, note, 170, 0.3)
    r = outcome(c, id, 40)
    after = c.status(id)
verdict(
    isinstance(r, dict) and len(shown) <= 1,
    f"the nodes {'had' if noticed else 'had not'} found the damage before the end; "
    f"{len(shown)} saves were shown while no disk had the piece, with the warnings "
    f"{sorted(warned)}; "
    f"the fit ended as {s['state']}, released: {s['released']}; `result` gave "
    f"{'its arrays' if isinstance(r, dict) else r}; it is now {after['state']}",
)
