"""Zone a has three machines, and zone b has one with little room. The operator drains that one, as
docs/zones.md advises for a full zone. With only one zone up, "jobs go on, and saved means on two of
its machines". Ana then submits a movie that fits on those three with much to spare. It must be
made. With `control` the drained machine is stopped and forgotten first."""

import json
import sys

from cases.harness.hosts import lab, until

FRAMES = 480  # Of 1 MiB each.
STIMULUS = {"center": [1, 1, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
MOVIE = {
    "kind": "forward",
    "accept": ["all"],
    "grid": {"shape": [64, 64, 32], "spacing": 0.25, "blocks": [2, 2, 2]},
    "time": {"dt": 0.03, "steps": FRAMES},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"stimulus": [STIMULUS], "snapshot_times": [0.03 * n for n in range(FRAMES)]}],
}


def start(node, zone):
    c.start(node, before=["sh", "-c", f'exec "$@" --zone {zone}', "sh"])


def small():
    return next((n for n in (c.status() or {"nodes": []})["nodes"] if n["name"] == "h3"), {})


with lab(3, disk_mib=1200) as c:
    for node in c.nodes:
        start(node, "a")
    assert until(c.whole, 90)
    c.disk_mib = 480
    start(c.add_host("h3"), "b")
    assert until(lambda: small().get("state") == "up", 60)
    c.one("cluster", "drain", "h3")
    assert until(lambda: "drained" in str(small()), 120), small()
    if "control" in sys.argv:
        c.kill("h3")
        assert until(lambda: c("cluster", "forget", "h3")["rc"] == 0, 60)
    (path := c.root / "movie.json").write_text(json.dumps(MOVIE))
    sent = c("submit", path)
    said = sent["out"][0]
    if sent["rc"] == 0:
        until(lambda: (s := c.status(said["id"])) and s["released"], 240, 1)
        said = c.one("status", said["id"])
fails = said.get("state") != "done"
print(
    f"sieves-2 {'FAILS' if fails else 'holds'}: `submit` of {FRAMES} MiB to three disks of 1,200 "
    f"gave {sent['rc']}: {said.get('error') or said['state']}"
)
sys.exit(fails)
