"""Early in a forward job with frames, one bit flips in the box of a block's own cells, which says
where its tables of cells begin. The result must have the bits of a calm run. The control has no
flip."""

import ctypes
import json
import re
import struct
import sys
from pathlib import Path

from cases.harness.cluster import cluster
from cases.harness.memory import LIBC, copy

BALL = {"center": [2, 2, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "forward",
    "accept": ["all"],
    "grid": {"shape": (48, 48, 32), "spacing": 0.25, "blocks": [1, 1, 2]},
    "time": {"dt": 0.01, "steps": 6000, "round_steps": 4, "dense": True},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "resources": {"save_every": 256},
    "beat": [{"stimulus": [BALL], "snapshot_interval": 5.0}],
}
PART = struct.pack("13i", 4, 0, 0, 0, 48, 48, 16, 0, 0, 0, 48, 48, 20)  # The depth, and two boxes.


def offsets_in(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        heap = ctypes.create_string_buffer(end - first)
        copy(LIBC.process_vm_readv, pid, first, heap)
        yield from (first + found.start() + 16 for found in re.finditer(re.escape(PART), heap.raw))


def fetch(c, id):
    said = c("result", id, "--out", c.root / f"out{id}", limit=400)[1][-1]
    return said.get("digest", said)


with cluster(3) as c:
    (path := c.root / "job.json").write_text(json.dumps(JOB))
    calm = fetch(c, c.one("submit", path)["id"])
    id = c.one("submit", path)["id"]
    s = c.until(id, lambda s: s["step"])
    places = [(pid, at) for n in s["nodes"] for pid in c.pids(n)[:1] for at in offsets_in(pid)]
    for pid, at in [] if "control" in sys.argv else places:  # A freed copy may be among them.
        flipped = ctypes.create_string_buffer(struct.pack("I", 48 ^ 16), 4)
        copy(LIBC.process_vm_writev, pid, at, flipped)
    s = c.one("status", id)
    assert places and s["state"] == "running", (places, s)
    got, s = fetch(c, id), c.one("status", id)
print(
    f"wardens-8 {'holds' if got == calm else 'FAILS'}: the job is {s['state']}, with the "
    "recoveries "
    f"{s['recoveries']}; `result` gives {got}"
)
sys.exit(got != calm)
