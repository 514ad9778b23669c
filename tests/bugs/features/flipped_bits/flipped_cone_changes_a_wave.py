"""While an acoustic gradient runs, one bit flips in the kernel's table of the steps in which each
group of cells is computed. The result must have its undisturbed digest, or there must be none.

It needs the right to trace its own node. `control` flips nothing."""

import ctypes
import json
import re
import sys
from pathlib import Path

import numpy as np
from cases.harness.cluster import cluster
from cases.harness.memory import LIBC, copy, stopped

STEPS, BIT = 12000, 13
JOB = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": [64, 48, 32], "spacing": 0.25, "blocks": [1, 1, 1]},
    "time": {"dt": 0.2, "steps": STEPS},
    "model": {"name": "acoustic", "speed": 0.3},
    "beat": [
        {
            "receivers": [[12.1, 8.2, 5.3]],
            "observed": "trace.npy",
            "stimulus": [{"center": [4, 4, 2], "radius": 0.3, "frequency": 0.15, "amplitude": 1}],
        }
    ],
}


def place_in_table(pid):
    """The table has a pair of ints for each group: its first step, and its end."""
    maps = Path(f"/proc/{pid}/maps").read_text()
    for ends in re.findall(r"(?m)^(\w+)-(\w+) .*\[heap\]$", maps):
        first, end = (int(text, 16) for text in ends)
        copy(LIBC.process_vm_readv, pid, first, heap := ctypes.create_string_buffer(end - first))
        begin, stop = np.frombuffer(heap.raw, np.uint32).reshape(-1, 2).T
        pairs = np.flatnonzero((begin < 200) & (stop > STEPS - 200) & (stop < STEPS))
        if len(pairs) > 500:
            return first + 8 * int(pairs[len(pairs) // 2]) + 4
    raise AssertionError("the table was not found")


with cluster(1) as c:
    np.save(c.root / "trace.npy", np.full((1, STEPS), 1e-3))
    (path := c.root / "job.json").write_text(json.dumps(JOB))
    calm = c.one("run", path, "--threads", 1, "--out", c.root / "calm")
    id = c.one("submit", path)["id"]
    assert c.until(id, lambda s: s["step"])["state"] == "running", "the job outran the fault"
    with stopped(pid := c.pids("n0")[0]):
        place = place_in_table(pid) + BIT // 8
        copy(LIBC.process_vm_readv, pid, place, byte := ctypes.create_string_buffer(1))
        byte[0] = byte.raw[0] ^ ("control" not in sys.argv) << BIT % 8
        copy(LIBC.process_vm_writev, pid, place, byte)
    code, said = c("result", id, "--out", c.root / "out")
    result, out = (said[-1], "out") if code == 0 else (calm, "calm")
    seen, due = (np.load(c.root / folder / "grad_speed.npy") for folder in (out, "calm"))
    wrong = result["digest"] != calm["digest"]
    print(
        f"bits-5 {'FAILS' if wrong else 'holds'}: exit code {code}, the gradient is "
        f"{np.abs(seen - due).max() / np.abs(due).max():.1e} off, recoveries "
        f"{[r['cause'] for r in result['recoveries']]}"
    )
    sys.exit(wrong)
