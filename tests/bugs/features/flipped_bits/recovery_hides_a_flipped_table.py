"""One bit flips in a block's table of cells, early in a reverse pass. Some saves later that node
is drained, or with `kill` it is killed. The result must have the bits of a
calm run. With `movie`, the job is a forward one with frames. The control has only the flip."""

import ctypes
import json
import re
import struct
import sys
from pathlib import Path

import numpy as np
from cases.harness.cluster import cluster
from cases.harness.memory import LIBC, copy

CONTROL, MOVIE = "control" in sys.argv, "movie" in sys.argv
SHAPE, ROW = (48, 48, 32), 44 * 48 + 20
LENGTH = 16 if MOVIE else 20  # Of the first block's rows: without its ghosts, or with them.
JOB = {
    "kind": "forward" if MOVIE else "gradient",
    "accept": ["all"],
    "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [1, 1, 2]},
    "time": {"dt": 0.01, "steps": 6000, "round_steps": 4, "dense": True},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "resources": {"save_every": 256},
    "beat": [
        {
            "stimulus": [{"center": [2, 2, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}],
            **({"snapshot_interval": 5.0} if MOVIE else {"observed": 10.0}),
        }
    ],
}


def places_of(pattern, pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        heap = ctypes.create_string_buffer(end - first)
        copy(LIBC.process_vm_readv, pid, first, heap)
        raw, found = heap.raw, -1
        while (found := raw.find(pattern, found + 1)) >= 0:
            yield first + found


def fetch(c, id):
    out = c.root / f"out{id}"
    c.one("result", id, "--out", out, limit=200)
    arrays = {file.stem: np.load(file) for file in out.glob("*.npy")}
    return json.loads((out / "result.json").read_text()), arrays


with cluster(3) as c:
    (path := c.root / "job.json").write_text(json.dumps(JOB))
    calm, right = fetch(c, c.one("submit", path)["id"])
    id = c.one("submit", path)["id"]
    s = c.until(id, lambda s: s["step"] if MOVIE else s["saved_phase"] == "reverse")
    rows = b"".join(struct.pack("iiQ", 0, LENGTH, (ROW + i) * LENGTH) for i in range(100))
    pids = [c.pids(node)[0] for node in s["nodes"]]
    places = [(pid, at + 8) for pid in pids for at in places_of(rows, pid)]
    s = c.one("status", id)
    assert places and s["state"] == "running", (places, s)
    for pid, at in places:  # A freed copy may be among them.
        byte = ctypes.create_string_buffer(1)
        copy(LIBC.process_vm_readv, pid, at, byte)
        byte[0] = byte.raw[0] ^ 64
        copy(LIBC.process_vm_writev, pid, at, byte)
    nodes = s["nodes"]
    flipped = next(node for node in nodes if c.pids(node)[0] == places[0][0])
    s = c.until(id, lambda s: (s["saved_step"] or 0) > 3500 if MOVIE else s["saved_step"] <= 1280)
    assert s["state"] == "running", s
    if "kill" in sys.argv and not CONTROL:
        c.kill(flipped)
    elif not CONTROL:
        c.one("cluster", "drain", flipped)
    result, got = fetch(c, id)
wrong = [
    f"{name}: {(got[name] != a).sum()} values, by up to "
    f"{np.abs(got[name] - a).max() / np.abs(a).max():.2g} of the largest"
    for name, a in right.items()
    if not np.array_equal(a, got[name], equal_nan=True)
]
went = [(r["cause"], r["saved_phase"], r["saved_step"]) for r in result["recoveries"]]
holds = not wrong and result["digest"] == calm["digest"]
print(
    f"retries-1 {'holds' if holds else 'FAILS'}: exit 0, wrong arrays: {wrong}; "
    f"the table was in {len(places)} places; recoveries: {went}"
)
sys.exit(not holds)
