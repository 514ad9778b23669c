"""The first form of disks/coarse_fit_needs_its_result_twice. Two disks each have room for a coarse
fit's inputs and its result, so it is taken and starts. Its stimulus is weak, so it searches twice.
It is the cluster's only job and there is no fault, so it must end. With `control` each disk has one
MiB more. Needs what harness/hosts.py needs."""

import json
import sys
import time

import numpy as np
from cases.harness.hosts import lab, until
from cases.recovery.tools import verdict

SHAPE, BEATS = (64, 48, 16), 32
# MiB. Pieces can fill all but 4. The result has 34 arrays of 0.375.
ROOM = 22 if "control" in sys.argv else 21

with lab(2, disk_mib=512) as c:
    for node in c.nodes:
        c.start(node)
    assert until(lambda: len((c.status() or {}).get("nodes", [])) == 2, 60)
    time.sleep(15)  # Until both keep the records, and etcd has taken its room.
    for node in c.nodes:
        c.fill(node, ROOM)
    x, y, z = np.indices(SHAPE) / 4
    times = np.sqrt(((x - 8) / 0.5) ** 2 + ((y - 6) / 0.33) ** 2 + ((z - 2) / 0.33) ** 2)
    np.save(c.root / "times.npy", np.where(times < 14, times, np.nan))
    ball = {"center": [8, 6, 2], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    keys = {
        "kind": "fit",
        "accept": ["all"],
        "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [2, 1, 1]},
        "time": {"dt": 0.06, "steps": 260},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"observed": "times.npy", "stimulus": [ball]}] * BEATS,
        "fit": {
            "parameters": ["sigma_l"],
            "bounds": {"sigma_l": [0.05, 0.4]},
            "iterations": 1,
            "coarse": 2,
            "pinned": True,
        },
    }
    (path := c.root / "job.json").write_text(json.dumps(keys))
    time.sleep(12)
    id = c.submit(path)
    place, since = None, time.time()
    while (s := until(lambda: c.status(id), 20))["state"] != "done" and time.time() < since + 120:
        if place != (place := (s["evaluation"], s["phase"], s["step"], s["stage"])):
            since = time.time()
        time.sleep(1)
    size = sum(file.stat().st_size for file in c.data("h0").glob("pieces-1/*"))
    warnings = c.one("status")["warnings"]
verdict(
    s["state"] == "done",
    f"the fit is {s['state']}, at {place} for {time.time() - since:.0f} s; h0 has "
    f"{size >> 20} MiB of pieces in {ROOM}. {s['note'][:250]} {warnings}",
)
