"""While a forward job with signals runs, one bit flips in the flag that tells a block whether it
has arrays that wait to become samples. The result must have its undisturbed digest, or there must
be none.

It needs the right to trace its own node. `control` flips nothing."""

import struct
import sys

import numpy as np
from cases.bitflip.kit import ball, flip, heap, off, result, write
from cases.harness.cluster import cluster
from cases.harness.memory import stopped

JOB = {
    "kind": "forward",
    "grid": {"shape": [200, 48, 16], "spacing": 0.3, "blocks": [1, 1, 1]},
    "time": {"dt": 0.05, "steps": 2400, "trace_interval": 0.5},
    "tissue": {"sigma_l": 0.25, "sigma_t": 0.12},
    "signals": {"positions": [[x, 7, 8.0] for x in (10, 30, 50)]},
    "beat": [{"stimulus": [ball([0.6, 0.5, 0.5])]}],
}


def flags(pid):
    """Four ints follow each other: the first sample held, their end, the arrays of a sample, and
    the samples so far. A parity and the flag follow. The record begins 224 bytes earlier, with two
    addresses and a vector's width."""
    for first, raw in heap(pid):
        begin, end, arrays, listed = (np.frombuffer(raw, np.int32)[i::4] for i in range(4))
        is_held = (begin > 0) & (begin < end) & (end <= begin + 8) & (end <= 240)
        for at in np.flatnonzero(is_held & (arrays == 1) & (abs(listed - end) <= 8)):
            *addresses, lanes = struct.unpack_from("2Qi", raw, max(16 * int(at) - 224, 0))
            if lanes in (2, 4, 8) and all(0 <= place - first < len(raw) for place in addresses):
                yield first + 16 * int(at) + 24


with cluster(1) as c:
    path = write(c.root / "job", JOB)
    due = c.one("run", path, "--threads", 2, "--out", c.root / "calm")
    id = c.one("submit", path)["id"]
    places = []
    while not places:
        said = c.until(id, lambda s: s["step"] > 100 or s["state"] == "done")
        assert said["state"] == "running", "the job outran the fault"
        with stopped(pid := c.pids("n0")[0]):
            places = list(flags(pid))
            if len(places) > 1:  # One is a chance match. The next look will hardly have it.
                places = []
            for place in places:
                flip(pid, place, 0)
    seen = result(c, id)
    if seen is None or seen["digest"] == due["digest"]:
        print(f"bitflip-8 holds: {'the undisturbed digest' if seen else 'no result'}")
        sys.exit(0)
    print(
        f"bitflip-8 FAILS: the signals are {off(c, 'signals_0'):.1e} off, with the recoveries "
        f"{seen['recoveries']}"
    )
    sys.exit(1)
