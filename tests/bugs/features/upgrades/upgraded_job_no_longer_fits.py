"""An acoustic gradient runs on three nodes of 0.2.0, and takes most of their memory. A small job is
behind it in its queue. The cluster is upgraded as the changelog says. A stencil model's adjoint is
now twice as large, so the gradient no longer fits. It must go on, or be refused with its cure, and
hold up no queue. `control` gives the nodes more memory, in both releases."""

import json
import time

import numpy as np
from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, NEW, old_program, stop, use
from cases.records.keepers import conclude, settle

OLD, STEPS = old_program("1d86bb1"), 1500
SOUND = {
    "kind": "gradient",
    "grid": {"shape": [96, 96, 96], "spacing": 0.25, "blocks": [3, 1, 1]},
    "time": {"dt": 0.2, "steps": STEPS},
    "model": {"name": "acoustic", "speed": 0.3},
    "beat": [
        {
            "receivers": [[3, 2.5, 1.25]],
            "observed": "traces.npy",
            "stimulus": [
                {"center": [4.5, 4, 2.5], "radius": 0.3, "frequency": 0.15, "amplitude": 1}
            ],
        }
    ],
}


def start(c, program):
    use(program)
    for node in c.nodes:
        c.start(node, memory="512MiB" if CONTROL else "150MiB")
    settle(c)


with lab(3) as c:
    np.save(c.root / "traces.npy", np.random.default_rng(1).normal(0, 0.01, (1, STEPS)))
    (c.root / "sound.json").write_text(json.dumps(SOUND))
    start(c, OLD)
    large, small = c.submit(c.root / "sound.json"), c.submit(job(c.root / "small"))
    assert until(lambda: (c.status(large) or {}).get("step"), 60), c.status(large)
    stop(c)

    start(c, NEW)
    began = time.monotonic()

    def is_over():
        status = c.status(large) or {}
        waits = "more nodes" in (status.get("waits_for") or "")
        return status.get("released") or (waits and time.monotonic() - began > 90)

    until(is_over, 600, pause=1)
    first, second = c.status(large), c.status(small)
    conclude(
        not second["released"]
        and f"job {large} is {first['state']} and waits for {first['waits_for']}; job {small} is "
        f"{second['state']}, and not released",
        f"job {large} is {first['state']}, and job {small} is released",
    )
