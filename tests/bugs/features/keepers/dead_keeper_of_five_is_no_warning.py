"""Eighteen machines in three zones have five keepers. One keeper is killed. Once `status` shows it
as down, and shows no warning, another zone is lost with its disks. The keeper then starts again.
In the control the node that is killed first is no keeper."""

import collections
import time

from cases.racks.kit import CONTROL, fleet, job, until, verdict

ZONES = {f"n{i}": f"z{i % 3}" for i in range(18)}
with fleet(len(ZONES)) as f:
    for node, zone in ZONES.items():
        f.start(node, zone=zone)
    assert until(lambda: f.calm() and len(f.last["keepers"]) == 5, 60), f.last
    id = f.one("submit", job(f.root / "a.toml"))["id"]
    first = f.one("result", id, "--out", f.root / "first")
    assert first["saved"] and f.calm()
    keepers = f.last["keepers"]
    zone = collections.Counter(ZONES[node] for node in keepers).most_common()[0][0]
    victim = next(
        node
        for node in ZONES
        if ZONES[node] != zone and node != f.last["leader"] and (node in keepers) != CONTROL
    )
    f.kill(victim)
    began = time.time()

    def all_clear():
        said = f.status()
        down = said and any(n["name"] == victim and n["state"] == "down" for n in said["nodes"])
        return down and not said["warnings"] and said

    said = until(all_clear, 60, 0.05)
    assert said
    print(f"{time.time() - began:.1f} s after {victim} died: keepers {said['keepers']}, no warning")
    f.destroy(*[node for node in ZONES if ZONES[node] == zone])
    f.start(victim)
    code, lines = f("result", id, "--out", f.root / "again", "--timeout", 90, limit=110)
verdict(
    code != 0 or lines[-1]["digest"] != first["digest"],
    f"after the loss of {zone}, `result` exits with {code}: {lines and lines[-1].get('error')}",
)
