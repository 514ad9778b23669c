"""A fit of two beats runs on its coarse grid. While the second beat runs, one bit flips in the
driver's sum over the finished beats. The fit must have its undisturbed digest, or give no result.

It needs the right to trace its own node. `control` flips nothing."""

import sys
import time

import numpy as np
from cases.bitflip.kit import CONTROL, ball, flip, heap, off, result, write
from cases.harness.cluster import cluster
from cases.harness.memory import stopped

SHAPE = (96, 80, 1)
rng = np.random.default_rng(1)
place = 0.3 * np.moveaxis(np.indices(SHAPE), 0, -1)
scar = 3 * np.exp(-np.sum((place - [14, 12, 0]) ** 2, -1) / 16)
JOB = {
    "kind": "fit",
    "grid": {"shape": list(SHAPE), "spacing": 0.3, "blocks": [1, 1, 1]},
    "time": {"dt": 0.05, "steps": 1700},
    "tissue": {"sigma_l": 0.25, "sigma_t": 0.25},
    "beat": [
        {
            "stimulus": [ball(site, pinned=True)],
            "observed": np.linalg.norm(place - site, axis=-1) / 0.5
            + scar
            + rng.normal(0, 0.1, SHAPE),
        }
        for site in ([0.6, 0.5, 0], [27, 22, 0])
    ],
    "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 1.5]}, "iterations": 6, "coarse": 2},
}


def sums_of_one_beat(pid):
    """The record begins with the misfit. Its twelfth word is the finished beats' share of the
    weight, and the words between that are sure to be set are 0."""
    for first, raw in heap(pid):
        words = np.frombuffer(raw, float)
        for at in np.flatnonzero((words[11:-20] > 0.4) & (words[11:-20] < 0.51)):
            if words[at] > 1e-6 and not words[at + np.array([1, 4, 12, 13, 14, 15])].any():
                yield first + 8 * int(at)


with cluster(1) as c:
    path = write(c.root / "job", JOB)
    due = c.one("run", path, "--threads", 2, "--out", c.root / "calm")
    flips = 0
    for run in range(1, 2 if CONTROL else 9):
        id, places = c.one("submit", path)["id"], []
        while not places:
            said = c.until(id, lambda s: s["state"] == "done" or s["phase"] == "coarse")
            if said["state"] == "done":
                break
            with stopped(pid := c.pids("n0")[0]):
                for place in (places := list(sums_of_one_beat(pid))):  # All but one are stale.
                    flip(pid, place, 50)
            time.sleep(0.01)
        flips += bool(places)
        seen = result(c, id)
        if seen and seen["digest"] != due["digest"]:
            print(
                f"bitflip-6 FAILS: in run {run}, sigma_l is {off(c, 'sigma_l'):.1e} off, with "
                f"{len(places)} copies and recoveries {seen['recoveries']}"
            )
            sys.exit(1)
    assert flips, "the sum was not found"
    print(f"bitflip-6 holds: {flips} runs had the undisturbed digest")
