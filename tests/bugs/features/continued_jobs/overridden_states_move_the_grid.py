"""An S2 job has its origin from `initial_from`. `replace` keeps that key, and adds `initial`.

These are the same states, from memory. The control overrides only one of the two.
"""

import sys

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, folder, sphere

paced = {"stimulus": [sphere(1, 1)]}
job = adhex.Job(
    {
        "kind": "forward",
        "grid": {"shape": [40, 40, 1], "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 1600},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [paced | {"final_state": True}],
    }
)
with folder(), adhex.Cluster(threads=1) as cluster:
    job = adhex.Job(job.keys)  # Its files are in this folder.
    s1 = cluster.run(job.replace(grid={"origin": [-5, -5, 0]}, time={"steps": 9000}))
    s1.save("s1")
    beat = paced | {"initial_from": "s1"}
    s2 = job.replace(beat=[beat])
    states = {name: s1.final_state(0)[name] for name in ("v" if CONTROL else "vh")}
    before, after = cluster.run(s2), cluster.run(s2.replace(beat=[beat | {"initial": states}]))
off = np.nanmax(np.abs(after.activation(0) - before.activation(0)))
origins = [result.info["job"]["origin"] for result in (before, after)]
holds = off == 0 and origins[0] == origins[1]
print(
    f"mirrors-5 {'holds' if holds else 'FAILS'}: the origin was {origins[0]}, and after replace is "
    f"{origins[1]}; times differ by up to {off:.3g} ms; notes: {after.info['notes']}"
)
sys.exit(not holds)
