"""Early in a reverse pass, one bit flips in the table by which a block rounds and saves its partial
gradient. No node fails. The result must have the bits of a calm run. The control has no flip."""

import ctypes
import json
import re
import struct
import sys
from pathlib import Path

import numpy as np
from cases.harness.cluster import cluster
from cases.harness.memory import LIBC, copy

BALL = {"center": [2, 2, 1], "radius": 1.5, "duration": 2, "amplitude": 0.5}
JOB = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": (48, 48, 32), "spacing": 0.25, "blocks": [1, 1, 2]},
    "time": {"dt": 0.01, "steps": 6000, "round_steps": 4},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
    "resources": {"save_every": 256},
    "beat": [{"stimulus": [BALL], "observed": 10.0}],
}
ROW = 16 * 48 + 16  # With z = 8, the corner of a tile. The block's rows have 20 cells.
PART = struct.pack("=IIIQ", 512, 8, ROW * 20 + 8, (ROW * 32 + 8) * 0x9E3779B97F4A7C15 % 2**64)


def offsets_in(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        heap = ctypes.create_string_buffer(end - first)
        copy(LIBC.process_vm_readv, pid, first, heap)
        yield from (first + found.start() + 8 for found in re.finditer(re.escape(PART), heap.raw))


def fetch(c, id):
    out = c.root / f"out{id}"
    c.one("result", id, "--out", out, limit=400)
    arrays = {file.stem: np.load(file) for file in out.glob("*.npy")}
    return json.loads((out / "result.json").read_text()), arrays


with cluster(3) as c:
    (path := c.root / "job.json").write_text(json.dumps(JOB))
    calm, right = fetch(c, c.one("submit", path)["id"])
    id = c.one("submit", path)["id"]
    s = c.until(id, lambda s: s["saved_phase"] == "reverse" and s["saved_step"] < 5800)
    places = [(pid, at) for n in s["nodes"] for pid in c.pids(n)[:1] for at in offsets_in(pid)]
    for pid, at in [] if "control" in sys.argv else places:  # A freed copy may be among them.
        flipped = ctypes.create_string_buffer(struct.pack("I", (ROW * 20 + 8) ^ 8), 4)
        copy(LIBC.process_vm_writev, pid, at, flipped)
    s = c.one("status", id)
    assert places and s["state"] == "running", (places, s)
    result, got = fetch(c, id)
wrong = [
    f"{name}: {(got[name] != a).sum()} values, by up to "
    f"{np.nanmax(np.abs(got[name] - a)) / np.nanmax(np.abs(a)):.2g} of the largest"
    for name, a in right.items()
    if not np.array_equal(a, got[name], equal_nan=True)
]
holds = not wrong and result["digest"] == calm["digest"]
print(
    f"wardens-7 {'holds' if holds else 'FAILS'}: exit 0, other bits in {wrong}; the table was in "
    f"{len(places)} places at step {s['step']}; recoveries: {result['recoveries']}"
)
sys.exit(not holds)
