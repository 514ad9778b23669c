"""Three machines take a movie that needs all three disks. It is confirmed, and waits, since one
machine has died. The operator forgets that machine, and starts a new one with the same disk space.

A job that "fits only with nodes that are down or have left since it came" waits for nodes, so the
movie must be made. With `control` the new machine joins before the old one is forgotten."""

import json
import re
import sys
import time

from cases.harness.hosts import lab, until

CONTROL = "control" in sys.argv
UNITS = {"MiB": 1, "GiB": 1024, "MB": 1e6 / 2**20, "GB": 1e9 / 2**20}


def movie(path, frames):
    """Each frame takes 1 MiB."""
    stimulus = {"center": [1, 1, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    keys = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": [64, 64, 32], "spacing": 0.25, "blocks": [2, 2, 2]},
        "time": {"dt": 0.03, "steps": frames},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [stimulus], "snapshot_times": [0.03 * n for n in range(frames)]}],
    }
    path.write_text(json.dumps(keys))
    return path


with lab(3, disk_mib=480) as c:
    status = c.up()
    said = c("submit", movie(c.root / "huge.json", 999))["out"][0]["error"]
    number, unit = re.search(r"they hold ([\d.]+) (\w+)", said).groups()
    frames = int(0.75 * float(number) * UNITS[unit])  # Two disks hold two thirds of it.
    dead = next(node for node in c.nodes if node != status["leader"])
    c.kill(dead)
    assert until(lambda: (s := c.status()) and any(n["state"] == "down" for n in s["nodes"]), 30)
    id = c.submit(movie(c.root / "movie.json", frames))
    time.sleep(3)
    before = c.one("status", id)
    assert before["state"] == "queued", before

    def add():
        c.start(c.add_host("h3"))
        assert until(lambda: (s := c.status()) and len(s["nodes"]) == 4, 60)

    def forget():
        c.one("cluster", "forget", dead)
        time.sleep(3)

    for step in (add, forget) if CONTROL else (forget, add):
        step()
    until(lambda: (s := c.status(id)) and s["released"], 180, 1)
    after = c.one("status", id)
fails = after["state"] != "done"
print(
    f"ledgers-1 {'FAILS' if fails else 'holds'}: the movie of {frames} MiB waited for "
    f"{before['waits_for']!r}. With a new machine it is {after['state']}: {after['reason']}"
)
sys.exit(fails)
