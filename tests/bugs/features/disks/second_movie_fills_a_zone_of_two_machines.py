"""Six equal machines are in two zones. Ana submits two movies, one after the other. The smaller
zone's two disks hold either, but not both. Bob then runs a tiny job.

A job that lacks disk space for its result "waits to start, and holds back only its own queue". So
Bob must get his result. With `control` all are in one zone."""

import json
import sys
import time

from cases.harness.hosts import job, lab, until

SIZES = [300, 430]  # MiB.
ZONES = "aaaaaa" if "control" in sys.argv else "aaaabb"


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


with lab(6, disk_mib=480) as c:
    for node, zone in zip(c.nodes, ZONES, strict=True):
        c.start(node, before=["sh", "-c", f'exec "$@" --zone {zone}', "sh"])
    assert until(lambda: (s := c.status()) and (len(s["nodes"]), len(s["keepers"])) == (6, 3), 60)
    for user in ("ana", "bob"):
        c.one("user", "add", user, "--out", c.root / f"{user}.toml")
    ana, bob = ({"file": c.root / f"{user}.toml"} for user in ("ana", "bob"))
    for frames in SIZES:
        hers = c.submit(movie(c.root / "movie.json", frames), **ana)
        until(lambda id=hers: (s := c.status(id)) and s["released"], 120, 1)
        time.sleep(15)  # For the third copies, and the nodes' news of their disks.
    tiny = job(c.root / "tiny", shape=(24, 24, 24), steps=400)
    his = c("submit", tiny, limit=60, **bob)
    got = c.result(his["out"][0]["id"], limit=60, **bob) if his["rc"] == 0 else his
    status = c.one("status")
fails = got["rc"] != 0
jobs = [(j["user"], j["state"], j["step"], j["waits_for"]) for j in status["jobs"]]
print(
    f"pegs-2 {'FAILS' if fails else 'holds'}: Ana's "
    f"movies have {SIZES} MiB. Bob's `submit` gave {his['rc']}, and his result {got['rc']} "
    f"{got['err'][-200:]!r}. Jobs: {jobs}. Warnings: {status['warnings']}"
)
sys.exit(fails)
