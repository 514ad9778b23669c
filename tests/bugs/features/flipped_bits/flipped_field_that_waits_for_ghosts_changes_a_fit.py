"""A fit runs on three nodes, and spends much of its time in the smoother. Two nodes pause for a
moment, so the third waits for its ghosts. One bit flips there, in a value that it has just written
and holds twice: in a register, and in the padded copy that waits. The fit must have its undisturbed
digest, or give no result.

Each run has one flip, by lot. It needs the right to trace its own nodes. `control` flips
nothing."""

import contextlib
import sys
import time

import numpy as np
from cases.bitflip.kit import CONTROL, flip, heap, off, result, write
from cases.harness.cluster import cluster
from cases.harness.memory import stopped

SHAPE = (96, 48, 24)
rng = np.random.default_rng(1)
JOB = {
    "kind": "fit",
    "grid": {"shape": list(SHAPE), "spacing": 0.3, "blocks": [3, 1, 1]},
    "time": {"dt": 0.05, "steps": 40},
    "tissue": {"sigma_l": 0.25, "sigma_t": 0.12, "tau_in": 0.3},
    "beat": [
        {
            "stimulus": [{"lo": [0, 0, 0], "hi": [60] * 3, "duration": 2, "amplitude": 0.5}],
            "observed": 0.9 + 0.1 * np.sin(np.indices(SHAPE)[0] / 9) + rng.normal(0, 0.05, SHAPE),
            "offset": 0,
        }
    ],
    "fit": {
        "parameters": ["tau_in"],
        "bounds": {"tau_in": [0.15, 0.6]},
        "iterations": 6,
        "coarse": False,
        "screen": False,
    },
}
rng = np.random.default_rng()


@contextlib.contextmanager
def waiting(pid, others):
    """Gives the words of a node that has done all that it can do without the others."""
    with contextlib.ExitStack() as stack:
        for other in others:
            stack.enter_context(stopped(other))
        time.sleep(0.1)
        stack.enter_context(stopped(pid))
        first, raw = max(heap(pid), key=lambda part: len(part[1]))
        yield first, np.frombuffer(raw, float)


def flip_a_new_value(pid, others):
    with waiting(pid, others) as (_, before):
        pass
    time.sleep(0.004)
    with waiting(pid, others) as (first, now):
        size = np.abs(now := now[: len(before)])
        new = np.flatnonzero((now != before) & (size > 1e-30) & (size < 1e10))
        cells = np.prod(SHAPE) // 3
        if not 2 * cells < len(new) < 6 * cells:  # A pass or other ops have run.
            return False
        _, which, counts = np.unique(now[new], return_inverse=True, return_counts=True)
        twice = new[counts[which] == 2]
        if len(twice) < cells:
            return False
        flip(pid, first + 8 * int(rng.choice(twice)), 51)
        return True


with cluster(3) as c:
    path = write(c.root / "job", JOB)
    due = c.one("run", path, "--threads", 3, "--out", c.root / "calm")
    flips, end = 0, time.time() + 140
    while flips < (1 if CONTROL else 10) and time.time() < end:
        id = c.one("submit", path)["id"]
        said = c.until(id, lambda s: s["history"] or s["state"] == "done")
        while said["state"] == "running" and len(said["nodes"]) > 1:
            pid, *others = (c.pids(node)[0] for node in said["nodes"])
            if flip_a_new_value(pid, others):
                flips += 1
                break
            said = c.one("status", id)
        seen = result(c, id)
        if seen and seen["digest"] != due["digest"]:
            print(
                f"bitflip-7 FAILS: after flip {flips}, tau_in is {off(c, 'tau_in'):.1e} off and "
                f"the "
                f"trust {off(c, 'trust'):.1e}, with the recoveries {seen['recoveries']}"
            )
            sys.exit(1)
        for node in c.nodes:
            c("cluster", "resume", node)  # A flip that is found bars its machine.
    assert flips, "no flip found its moment"
    print(f"bitflip-7 holds: {flips} flips, and every result had the undisturbed digest")
