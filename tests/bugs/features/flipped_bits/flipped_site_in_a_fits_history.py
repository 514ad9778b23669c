"""A fit moves its pacing site. After its fourth iteration, one bit flips in the site's fitted x,
which the optimiser keeps as part of its history. The fit must end with its undisturbed digest, or
give no result. The case can't tell the live copy from stale ones, so it flips each aligned one.

It needs the right to trace its own node. `control` flips nothing."""

import json
import sys

import numpy as np
from cases.harness.cluster import cluster
from cases.harness.jobs import fit, heart, recipe, write
from cases.harness.memory import flip, places_of, stopped


@recipe
def paced(rng):
    job = heart(rng, "fit", (40, 36, 8), (1, 1, 1), 900, dt=0.05)
    job["beat"][0]["stimulus"][0].update(center=[0.7, 0.6, 0.4], pinned=False)
    return fit(job, ("sigma_l",), iterations=14)


with cluster() as c:
    path = write(c.root, "paced-1")
    c.one("run", path, "--threads", 1, "--out", c.root / "calm")
    id = c.one("submit", path)["id"]
    said = c.until(id, lambda s: len(s["history"]) > 4)
    assert said["state"] == "running", "the job outran the fault"
    c.one("result", id, "--preview", "--out", c.root / "preview")

    def read(folder):
        return json.loads((c.root / folder / "result.json").read_text())

    def site(folder):
        return read(folder)["beats"][0]["sources"][0]["center"]

    with stopped(pid := c.pids(said["nodes"][0])[0]):
        places = [p for p in places_of(site("preview")[0], pid) if p % 8 == 0]
        assert 0 < len(places) < 50, f"{len(places)} copies"
        for place in [] if "control" in sys.argv else places:
            flip(place, pid)
    code, _ = c("result", id, "--out", c.root / "out")
    out = "out" if code == 0 else "calm"
    wrong = read(out)["digest"] != read("calm")["digest"]
    seen, due = (np.load(c.root / folder / "sigma_l.npy") for folder in (out, "calm"))
    print(
        f"bits-3 {'FAILS' if wrong else 'holds'}: exit code {code}, sigma_l is "
        f"{np.abs(seen / due - 1).max():.1e} off, x is {site(out)[0]} for {site('calm')[0]}, "
        f"{len(places)} copies, recoveries {[r['cause'] for r in read(out)['recoveries']]}"
    )
    sys.exit(wrong)
