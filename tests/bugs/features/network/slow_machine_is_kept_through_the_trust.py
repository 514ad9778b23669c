"""A fit on four nodes has ended its search, and works out its trust. One machine begins to stall
for 96% of the time. The fit must leave it, or end.

With `control` the machine stalls early in the search instead."""

import numpy as np
from cases.core import kit
from cases.core.kit import CONTROL, note_of, stuttering
from cases.harness.cluster import cluster
from cases.recovery.tools import fit, job, now, verdict, wait

SHAPE, ITERATIONS = (56, 56, 12), 64
early, kit.CONTROL = CONTROL, False

with cluster(4) as c:
    distance = np.linalg.norm(0.25 * np.moveaxis(np.indices(SHAPE), 0, -1) - [7, 7, 1.4], axis=-1)
    np.save(c.root / "map.npy", distance / 0.35 + np.random.default_rng(0).normal(0, 0.3, SHAPE))
    path = job(
        c.root / "job.toml",
        "fit",
        SHAPE,
        1100,
        (2, 2, 1),
        more=fit(ITERATIONS).replace("0.005", "0.00001"),
    )
    path.write_text(
        path.read_text()
        .replace("observed=10.0", 'observed="map.npy"')
        .replace('"coarse-grid","unreached-tissue"', '"all"')
    )
    id = c.one("submit", path)["id"]
    s = wait(c, id, lambda s: len(s["history"]) > (5 if early else ITERATIONS), 170)
    assert s["state"] == "running", s["state"]
    victim, each = max(n for n in s["nodes"] if n != s["leader"]), s["seconds"] / s["evaluation"]
    with stuttering(c, victim):
        first, began = s, now()
        s = wait(c, id, lambda s: victim not in s["nodes"], 80)
        if s["state"] == "done" or victim not in s["nodes"]:
            verdict(True, f"after {now() - began:.0f} s the fit is {s['state']}, on {s['nodes']}")
        verdict(
            False,
            f"after 80 s the fit is still on {victim}, in epoch {s['epoch']}. It has taken "
            f"{s['evaluation'] - first['evaluation']} evaluations, "
            f"each of which took {each:.1f} s before. {note_of(c, victim)}",
        )
