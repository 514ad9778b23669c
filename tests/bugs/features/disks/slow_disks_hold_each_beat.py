"""A gradient has many short beats, which run side by side, and each sync of a piece takes 0.2 s.
"Saves are written in the background, so slow disks make them rarer", and so the job must take not
much longer than on quick disks. With the word `control`, only one node has the memory for blocks,
so the beats run in turn."""

import json

from cases.bounds.kit import BALL, CONTROL
from cases.harness.hosts import lab, now, until
from cases.known.kit import end

BEATS = 64
KEYS = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": [12, 16, 16], "spacing": 0.25, "blocks": [1, 1, 1]},
    "time": {"dt": 0.03, "steps": 2400, "dense": True},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "beat": [{"observed": 10.0, "offset": 0, "stimulus": [BALL]}] * BEATS,
}


def compute(limit):
    """The seconds until it begins to write its result, and its status then."""
    id, began = c.submit(file), now()

    def has_computed():
        s = c.status(id)
        return s and (s["state"] == "done" or s["stage"] == "finishing")

    until(has_computed, limit, 1)
    return now() - began, until(lambda: c.status(id), 30)


with lab(3, shim=True) as c:
    for node in c.nodes:
        c.start(node, memory="1MiB" if CONTROL and node != "h0" else "1GiB")
    assert until(c.whole, 60)
    (file := c.root / "job.json").write_text(json.dumps(KEYS))
    quick, s = compute(300)
    assert c.result(s["id"])["rc"] == 0
    for node in c.nodes:
        c.fail(node, "fsync", wait_ms=200)
    slow, s = compute(limit := 4 * quick + 60)
story = (
    f"it computed for {quick:.0f} s on quick disks. On slow ones it was at beat {s['beat']} of "
    f"{BEATS} after {slow:.0f} s, with {s['beats_at_once']} at once, in epoch {s['epoch']}"
)
end([story] * (slow >= limit), story)
