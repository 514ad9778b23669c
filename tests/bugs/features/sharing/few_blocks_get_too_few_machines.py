"""Four users each submit a gradient of four blocks. It recomputes its steps once on all four
machines, and also fits on one. The machines have four threads each. When the first job has gone,
each job that starts must keep enough machines to recompute about once. With `control` the machines
have one thread each. How often a job recomputes follows from its `fraction_done`."""

import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
from cases.crowd.kit import user, write
from cases.harness.cluster import Cluster
from cases.harness.jobs import heart
from cases.units.kit import CONTROL, end


def recomputations(s):
    """In the forward pass. The whole is that pass, the reverse pass and the recomputations."""
    assert s["phase"] == "forward", s
    return round(s["step"] / s["steps"] / s["fraction_done"] - 2, 1)


job = heart(np.random.default_rng(3), "gradient", (192, 128, 32), (2, 2, 1), 24000, dt=0.005)
c = Cluster(root := Path(tempfile.mkdtemp(prefix="case-")), 4)
try:
    path = write(root / "job", job | {"accept": ["all"]})
    memory = int(1.5 * c.one("check", path, "--threads", 1)["least_memory"])
    c.one(
        "cluster",
        "up",
        "--dir",
        c.dir,
        "--nodes",
        4,
        "--threads",
        1 if CONTROL else 4,
        "--memory",
        memory,
    )
    first = c.one("submit", path, *user(c, "ana"))["id"]
    alone = c.until(first, lambda s: s["step"] > 2000)
    assert len(alone["nodes"]) == 4, alone
    ids = [c.one("submit", path, *user(c, name))["id"] for name in ("bob", "cy", "dee")]
    c.one("cancel", first)
    c.until(ids[0], lambda s: s["step"] > 2000)
    time.sleep(3)
    running = [s for id in ids if (s := c.one("status", id))["nodes"] and s["step"] > 500]
finally:
    c.kill(*c.nodes)
    shutil.rmtree(root, ignore_errors=True)
shares = [(len(s["nodes"]), recomputations(s)) for s in running]
end(
    "units-9",
    any(times > 2 for _, times in shares),
    f"the first job recomputed {recomputations(alone)} times on 4 machines. The later ones' "
    f"machines "
    f"and recomputations: {shares}",
)
