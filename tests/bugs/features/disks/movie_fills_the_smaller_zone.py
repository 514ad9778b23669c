"""Three equal machines are in two zones. Every piece needs a copy on the smaller zone's one disk.
Ana submits a movie that is larger than that disk. Bob then runs a tiny job.

A job that can never fit "is refused at submission", and one that lacks disk space "holds back only
its own queue". So Bob must get his result. With `control` there are no zones, and both jobs end.
With `second`, Ana has two movies, of which that disk holds either."""

import json
import re
import sys
import time

from cases.harness.hosts import job, lab, until

ZONES = ["", "", ""] if "control" in sys.argv else ["a", "a", "b"]
UNITS = {"MiB": 1, "GiB": 1024}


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
    for node, zone in zip(c.nodes, ZONES, strict=True):
        c.start(node, before=["sh", "-c", f'exec "$@" --zone {zone}', "sh"] if zone else [])
    assert until(lambda: (s := c.status()) and len(s["nodes"]) == len(s["keepers"]) == 3, 60)
    for user in ("ana", "bob"):
        c.one("user", "add", user, "--out", c.root / f"{user}.toml")
    ana, bob = ({"file": c.root / f"{user}.toml"} for user in ("ana", "bob"))
    said = c("submit", movie(c.root / "huge.json", 999))["out"][0]["error"]
    number, unit = re.search(r"they hold ([\d.]+) (\w+)", said).groups()
    shares = [0.4, 0.4] if "second" in sys.argv else [0.75]
    sent = []
    for share in shares:
        frames = int(share * float(number) * UNITS[unit])
        sent.append(c("submit", movie(c.root / "movie.json", frames), **ana))
        if sent[-1]["rc"] == 0:
            hers = sent[-1]["out"][0]["id"]
            until(lambda id=hers: (s := c.status(id)) and (s["released"] or s["warnings"]), 40, 1)
    time.sleep(5)
    tiny = job(c.root / "tiny", shape=(24, 24, 24), steps=400)
    his = c("submit", tiny, limit=60, **bob)
    got = c.result(his["out"][0]["id"], limit=60, **bob) if his["rc"] == 0 else his
    status = c.one("status")
fails = got["rc"] != 0
jobs = [(j["user"], j["state"], j["step"], j["waits_for"]) for j in status["jobs"]]
print(
    f"ledgers-2 {'FAILS' if fails else 'holds'}: the disks are said to hold {number} {unit}. Ana's "
    f"`submit` of {frames} MiB gave {[reply['rc'] for reply in sent]}. Bob's `submit` gave "
    f"{his['rc']}, and his result {got['rc']} {got['err'][-200:]!r}. Jobs: {jobs}. "
    f"Warnings: {status['warnings']}"
)
sys.exit(fails)
