"""Zone a has three machines, and zone b has one with little room. That one is rebooted. Meanwhile
Ana submits a movie that zone b can never hold. Once all machines are back, Bob runs a tiny job.

A job that does not fit on the disks is refused, or "waits to start, and holds back only its own
queue". So Bob must get his result. With `control` she submits just before the reboot."""

import json
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.recovery.tools import verdict

FRAMES = 300  # Of 1 MiB each.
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
    assert until(lambda: "h3" in (c.status() or {}).get("keepers", []), 90)
    for user in ("ana", "bob"):
        c.one("user", "add", user, "--out", c.root / f"{user}.toml")
    ana, bob = ({"file": c.root / f"{user}.toml"} for user in ("ana", "bob"))
    (path := c.root / "movie.json").write_text(json.dumps(MOVIE))
    if "control" in sys.argv:
        hers = c("submit", path, **ana)
    c.kill("h3")
    assert until(lambda: small().get("state") == "down", 60)
    if "control" not in sys.argv:
        hers = c("submit", path, **ana)
    time.sleep(3)
    start("h3", "b")
    assert until(lambda: small().get("state") == "up", 60)
    until(lambda: "full" in small().get("note", ""), 45, 1)
    his = c("submit", job(c.root / "tiny", shape=(24, 24, 24), steps=400), **bob)
    got = c.result(his["out"][0]["id"], **bob) if his["rc"] == 0 else his
    status = c.one("status")
jobs = [(j["user"], j["state"], j["step"], j["waits_for"]) for j in status["jobs"]]
verdict(
    got["rc"] == 0,
    f"Ana's `submit` gave {hers['rc']}. Bob's gave {his['rc']}, and his result {got['rc']} "
    f"{got['err'][-200:]!r}. Jobs: {jobs}. Warnings: {status['warnings']}",
)
