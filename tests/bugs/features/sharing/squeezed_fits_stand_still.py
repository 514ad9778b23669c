"""Ana and Bob run a fit each. Cy submits a short gradient and the same fit, and Dee a short
gradient. The first two fits give up memory for Cy's gradient. Once that has ended, they must go on
at a fair pace. With `control`, nobody submits a gradient."""

import time

import numpy as np
from cases.crowd.kit import CONTROL, end, user, write
from cases.harness.cluster import cluster
from cases.harness.jobs import fit, heart

rng = np.random.default_rng(3)
with cluster(3, "130MiB") as c:
    ana, bob, cy, dee = (user(c, name) for name in ("ana", "bob", "cy", "dee"))
    large = heart(rng, "fit", (72, 64, 16), (3, 2, 1), 900, dt=0.05) | {"accept": ["all"]}
    large = write(c.root / "fit", fit(large, iterations=40, coarse=False, error_bars=4))
    short = heart(rng, "gradient", (96, 96, 24), (3, 2, 1), 900, dt=0.05) | {"accept": ["all"]}
    short = write(c.root / "gradient", short)
    fits = []
    for who in ana, bob:
        fits.append(c.one("submit", large, *who)["id"])
        c.until(fits[-1], lambda s: s["evaluation"] >= 3)
    gradient = None if CONTROL else c.one("submit", short, *cy)["id"]
    fits.append(c.one("submit", large, *cy)["id"])
    if gradient:
        c.until(gradient, lambda s: s["released"], 300)
        time.sleep(1)
        c.one("submit", short, *dee)
    began, before = time.time(), [c.one("status", id)["evaluation"] for id in fits]
    while True:
        time.sleep(2)
        now = [c.one("status", id) for id in fits]
        gains = [s["evaluation"] - earlier for s, earlier in zip(now, before, strict=False)]
        if min(gains[:2]) >= 3 or max(gains) >= 12 or time.time() - began > 120:
            break
end(
    min(gains[:2]) < 2,
    f"in {time.time() - began:.0f} s, the equal fits of Ana, Bob and Cy made {gains} evaluations. "
    f"Their last moves: {[[r['cause'] for r in s['recoveries']][-1:] for s in now]}",
)
