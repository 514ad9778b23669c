"""One bit flips in the 1 MB table of `ten-tusscher`'s rates in a node. The table is
data that the node computes at its first use. Later gradients must have their undisturbed digest, or
give no result.

It needs `nm`, and the right to trace its own node. `control` flips nothing."""

import ctypes
import json
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
from cases.harness.cluster import ADHEX, cluster
from cases.harness.memory import LIBC, copy, stopped

SHAPE, PIECES, AT_REST = (32, 24, 2), 514, 86  # A piece for each 0.5 mV from -128 mV.
JOB = {
    "kind": "gradient",
    "accept": ["all"],
    "differentiate": ["sigma_l"],
    "grid": {"shape": SHAPE, "spacing": 0.1, "blocks": [1, 1, 1]},
    "time": {"dt": 0.005, "steps": 2400, "dense": True},
    "model": {"name": "ten-tusscher"},
    "tissue": {"sigma_l": 0.2, "sigma_t": 0.1},
    "beat": [
        {
            "observed": 3.0,
            "stimulus": [{"center": [0, 0, 0], "radius": 1.2, "duration": 2, "amplitude": 80}],
        }
    ],
}


def flip_one_coefficient(pid):
    base = int(Path(f"/proc/{pid}/maps").read_text().split("-")[0], 16)
    symbols = subprocess.check_output(["nm", "-CS", ADHEX], text=True)
    for start, size in re.findall(
        r"(?m)^(\w+) (\w+) \w adhex.*VoltageTerms>::at<double.*::table$", symbols
    ):
        place = base + int(start, 16) + int(size, 16) // PIECES * AT_REST
        copy(LIBC.process_vm_readv, pid, place, number := ctypes.create_string_buffer(8))
        if any(number.raw):  # The tables of other instruction sets are empty.
            number[6] = number.raw[6] ^ 8  # The highest bit of the mantissa.
            return copy(LIBC.process_vm_writev, pid, place, number)
    raise AssertionError("the node has built no table")


with cluster(1) as c:
    (path := c.root / "job.json").write_text(json.dumps(JOB))

    def run():
        id = c.one("submit", path)["id"]
        if c("result", id, "--out", out := c.root / f"out{id}")[0] != 0:
            return None, None
        return json.loads((out / "result.json").read_text()), np.load(out / "grad_sigma_l.npy")

    calm, due = run()
    with stopped(pid := c.pids("n0")[0]):
        if "control" not in sys.argv:
            flip_one_coefficient(pid)
    later = [run() for _ in range(3)]
    wrong = [
        f"{np.abs(seen - due).max() / np.abs(due).max():.1e} off with {len(r['recoveries'])} "
        "recoveries"
        for r, seen in later
        if r and r["digest"] != calm["digest"]
    ]
    print(
        f"bits-1 {'FAILS' if wrong else 'holds'}: {len(wrong)} of 3 later gradients were released "
        f"wrong {wrong}"
    )
    sys.exit(bool(wrong))
