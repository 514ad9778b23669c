"""A forward job has three beats with movies. In the second, one bit flips in a digest of the first
one's frames, which the driver keeps until the job ends. The result must come, with the digest of a
calm run. The case can't tell the live copy from stale ones, so it flips each.

It needs the right to trace its own node. `control` flips nothing."""

from cases.cellars.heap import flip, places_of
from cases.crowd.kit import CONTROL, dense_run, end, write
from cases.harness.cluster import cluster
from cases.harness.memory import stopped

# A short string's length and its 16 bytes, then two words that are neither addresses nor counts.
DIGEST = rb"(?<=[\x09-\x0f]\x00{7}voltage_0.{7})(.{7}[^\x00]){2}"


def fetch(id):
    said = c("result", id, "--out", c.root / f"out{id}", limit=300)[1][-1]
    return said.get("digest", said)


with cluster(1) as c:
    job = dense_run([48, 44, 24], [1, 1, 1], 8000)
    job["beat"] = [job["beat"][0] | {"snapshot_interval": 200.0}] * 3
    calm = fetch(c.one("submit", path := write(c.root / "job", job))["id"])
    id = c.one("submit", path)["id"]
    s = c.until(id, lambda s: s["beat"] >= 1 or s["state"] == "done")
    with stopped(pid := c.pids("n0")[0]):
        places = places_of(pid, DIGEST)
        for place in [] if CONTROL else places:
            flip(pid, place)
    assert places and c.one("status", id)["state"] == "running", (places, s)
    got, s = fetch(id), c.one("status", id)
end(
    got != calm,
    f"the job is {s['state']}, after {s['recoveries']}; `result` gives {got} for {calm}",
)
