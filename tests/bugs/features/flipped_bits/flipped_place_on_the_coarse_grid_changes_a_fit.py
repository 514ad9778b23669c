"""A fit runs on its coarse grid. One bit flips in a block's list of the coarse cells between which
its own cells lie. The fit must have its undisturbed digest, or give no result.

It needs the right to trace its own node. `control` flips nothing."""

import sys

import numpy as np
from cases.bitflip.kit import ball, flip, heap, off, result, write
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
        for site in [[0.6, 0.5, 0]]
    ],
    "fit": {"parameters": ["scale"], "bounds": {"scale": [0.2, 1.5]}, "iterations": 6, "coarse": 2},
}


def lists_of_places(pid):
    """Each entry has a coarse cell's number, four spare bytes, and a share."""
    shares = [1 / 64] + [0.25, 0.75] * 20
    for first, raw in heap(pid):
        words = np.frombuffer(raw, float)
        for at in np.flatnonzero(words[:-200] == shares[0]):
            is_along_x = words[at + 2 * SHAPE[0] - 4] == 0.75
            if is_along_x and list(words[at : at + 2 * len(shares) : 2]) == shares:
                yield first + 8 * (int(at) - 1)


with cluster(1) as c:
    path = write(c.root / "job", JOB)
    due = c.one("run", path, "--threads", 2, "--out", c.root / "calm")
    id, places = c.one("submit", path)["id"], []
    while not places:
        said = c.until(id, lambda s: s["state"] == "done" or s["phase"] == "coarse")
        assert said["state"] == "running", "the job outran the fault"
        with stopped(pid := c.pids("n0")[0]):
            for place in (places := list(lists_of_places(pid))):  # All but one are stale.
                flip(pid, place + 16 * 30, 2)
    seen = result(c, id)
    if seen is None or seen["digest"] == due["digest"]:
        print(f"bitflip-9 holds: {'the undisturbed digest' if seen else 'no result'}")
        sys.exit(0)
    print(
        f"bitflip-9 FAILS: sigma_l is {off(c, 'sigma_l'):.1e} off and the trust "
        f"{off(c, 'trust'):.1e}, with {len(places)} lists and recoveries {seen['recoveries']}"
    )
    sys.exit(1)
