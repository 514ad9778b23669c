"""Pure noise at points on a chamber's inner surface becomes trusted spots of slow and fast tissue.

Trigger: a uniform cup with a wall of 4.5 mm. 100 points on its inner surface have 0.5 ms of
independent noise, as from a catheter. The model, the shape and the site are right. Right: pure
noise leaves the field flat, or at least the spots have no trust. The control spreads as many points
through the wall."""

import numpy as np
from cases.truth import kit

x, y, z = 0.7 * (np.indices((30, 30, 20)) - np.array([14.5, 14.5, 0])[:, None, None, None])
radius = np.sqrt(x**2 + y**2 + (z / 1.3) ** 2)
paced = kit.site(0, 0) | {"center": [16.15, 10.15, 3]}
job = kit.forward(
    x.shape, 0.7, kit.isotropic(0.6), [paced], 80, grid={"mask": (radius > 5.5) & (radius < 10)}
)
found = []
with kit.cluster() as cluster:
    times = cluster.run(job).activation()
    for seed in 2, 3:
        observed = kit.points(
            np.random.default_rng(seed),
            np.where(kit.CONTROL | (radius < 6.3), times, np.nan),
            0.7,
            100,
            0.5,
        )
        result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.5)))
        ratio, verdict = result["sigma_l"][result["trust"] > 0.5] / 0.6, result.info["verdict"]
        false = np.sum(abs(ratio - 1) > 0.2)
        words = f"{false} of {ratio.size} trusted cells are over 20% off"
        words += f", from {ratio.min():.2f} to {ratio.max():.2f} of the truth" if ratio.size else ""
        found.append(
            (
                false / max(ratio.size, 100) * verdict.startswith("Converged"),
                f"{words}, and the residual is {result.info['beats'][0]['rms']:.2f} ms: "
                f"{verdict[:90]!r}",
            )
        )
wrong, words = max(found)
kit.end("truth-18", wrong > 0.03, words)
