"""A sleeping gradient is far from its electrodes' times. One of its nodes is killed in the forward
pass, after the look at the residuals that found it far.

The result must have the receipt of an undisturbed run. With `control`, no node is killed.
"""

import adhex
import numpy as np
from cases.engine.kit import CONTROL, await_status, end, lasting_cluster

SHAPE, SPACING = np.array([400, 64, 16]), 0.25
places = np.random.default_rng(0).uniform(0, SPACING * (SHAPE - 1), (600, 3))
times = np.linalg.norm(places - 2, axis=1) / 0.4
site = {"center": [2, 2, 2], "radius": 1.5, "duration": 2, "amplitude": 0.9}
job = adhex.Job(
    {
        "kind": "gradient",
        "grid": {"shape": SHAPE.tolist(), "spacing": SPACING, "blocks": [4, 1, 1]},
        "time": {"dt": 0.05, "steps": 4000},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
        "beat": [{"stimulus": [site], "observed": np.column_stack([places, times])}],
        "resources": {"save_every": 256},
    }
)
with lasting_cluster(4) as (cluster, kill):
    calm = cluster.run(job)
    future = cluster.submit(job)
    status = await_status(future, lambda s: (s["saved_step"] or 0) >= 700)
    if not CONTROL:
        kill(status["nodes"][0])
    result = future.result()
resumed = [(r["saved_phase"], r["saved_step"]) for r in result.info["recoveries"]]
one, other = calm.info["receipt"], result.info["receipt"]
end(
    "engine-4",
    one != other or calm.digest != result.digest,
    f"after resuming from {resumed}, {other['applied']} values were applied, with the hash "
    f"{other['applied_hash']}; undisturbed, {one['applied']} with {one['applied_hash']}. "
    f"The digests {'agree' if calm.digest == result.digest else 'differ'}",
)
