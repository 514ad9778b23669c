"""A gradient has three beats. In the second, one bit flips in the first one's misfit, which the
driver keeps until the job ends. The result must have its undisturbed loss, or there must be none.
The case can't tell the live copy from stale ones, so it flips that bit in each aligned one.

It needs the right to trace its own node. `control` flips nothing."""

import json
import sys

from cases.harness.cluster import cluster
from cases.harness.jobs import heart, recipe, write
from cases.harness.memory import flip, places_of, stopped


@recipe
def three(rng):
    return heart(rng, "gradient", (48, 44, 24), (1, 1, 1), 1400, beats=3)


with cluster(1) as c:
    path = write(c.root, "three-1")
    c.one("run", path, "--threads", 1, "--out", c.root / "calm")
    calm = json.loads((c.root / "calm/result.json").read_text())
    id = c.one("submit", path)["id"]
    said = c.until(id, lambda s: s["beat"] >= 1 or s["state"] == "done")
    assert said["state"] == "running", "the job outran the fault"
    with stopped(pid := c.pids(said["nodes"][0])[0]):
        places = [p for p in places_of(calm["beats"][0]["misfit"], pid) if p % 8 == 0]
        assert places, "the driver does not have the misfit"
        for place in [] if "control" in sys.argv else places:
            flip(place, pid)
    code, _ = c("result", id, "--out", c.root / "out")
    seen = json.loads((c.root / "out/result.json").read_text()) if code == 0 else calm
    wrong = seen["loss"] != calm["loss"]
    print(
        f"bits-2 {'FAILS' if wrong else 'holds'}: exit code {code}, loss {seen['loss']} for "
        f"{calm['loss']}, recoveries {seen['recoveries']}, {len(places)} copies"
    )
    sys.exit(wrong)
