"""Ana's fit has three beats whose fronts may enter from outside, and so takes four searches. Bob's
job waits for her memory. Cy submits a job of a few milliseconds after her first search, and again
early in her fourth. Neither may wait for the fit. With `control`, Bob submits nothing."""

import time

import numpy as np
from cases.crowd.kit import CONTROL, dense_run, end, forward, user, write
from cases.harness.cluster import cluster

CELLS, SPACING, ITERATIONS = 48, 0.35, 16
rng = np.random.default_rng(0)
x, y, _ = SPACING * np.indices((CELLS, CELLS, 1))
truth = np.where(np.hypot(x - 6.3, y - 3.8) < 2.5, 0.1, 0.35)


def ball(*at):
    return [{"center": [*at, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}]


def recording(folder, site, margin):
    sigma = np.pad(truth, [(margin, 0), (0, 0), (0, 0)], mode="edge")
    job = {
        "grid": {"spacing": SPACING, "origin": [-SPACING * margin, 0, 0]},
        "time": {"duration": 80},
        "accept": ["coarse-grid"],
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": ball(*site)}],
    }
    return forward(folder, job)["activation_0"][margin:]


with cluster(3, "65MiB") as c:
    ana, bob, cy = (user(c, name) for name in ("ana", "bob", "cy"))
    inside, outside = recording(c.root / "in", (1, 1), 0), recording(c.root / "out", (-4, 5), 18)
    fit = {
        "kind": "fit",
        "accept": ["coarse-grid"],
        "grid": {"shape": [CELLS, CELLS, 1], "spacing": SPACING, "blocks": [1, 1, 1]},
        "time": {"duration": 2400, "dense": True},
        "tissue": {"sigma_l": 0.35, "sigma_t": 0.35},
        "beat": [
            {"observed": times + rng.normal(30, 0.1, truth.shape), "stimulus": ball(*site)}
            for times, site in 2 * [(inside, (1, 1))] + [(outside, (0, 5))]
        ],
        "fit": {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}, "iterations": ITERATIONS},
    }
    tiny = write(c.root / "tiny", dense_run([12, 12, 1], [1, 1, 1], 200))

    def time_tiny():
        """Its seconds, what it waited for, and the fit's state when it ended."""
        began, id = time.time(), c.one("submit", tiny, *cy)["id"]
        reasons = set()
        c.until(id, lambda s: reasons.add(s["waits_for"]) or s["released"], 900)
        return time.time() - began, sorted(reasons - {""}), c.one("status", hers)["state"]

    hers = c.one("submit", write(c.root / "fit", fit), *ana)["id"]
    c.until(hers, lambda s: len(s["history"]) > 2)
    if not CONTROL:
        wide = write(c.root / "wide", dense_run([138, 128, 60], [3, 4, 1], 200))
        c.until(c.one("submit", wide, *bob)["id"], lambda s: "memory" in s["waits_for"], 10)
    first = c.until(hers, lambda s: len(s["history"]) > ITERATIONS, 600)["history"][-1][
        "evaluations"
    ]
    c.until(hers, lambda s: s["seconds"] > 31 or s["evaluation"] > 2.2 * first, 600)
    early = time_tiny()[0]
    status = c.until(hers, lambda s: s["evaluation"] > 3.3 * first or s["released"], 900)
    assert not status["released"], status
    late, reasons, state = time_tiny()
end(
    reasons and late > 3 + 2 * early,
    f"Cy's job took {early:.1f} s at first, and {late:.1f} s from the fit's evaluation "
    f"{status['evaluation']}, where that showed {status['fraction_done']:.0%} done. It waited for "
    f"{reasons}, and at its end the fit was {state}",
)
