"""A site that is given beside a slanting gap does not reach its place along that gap.

Trigger: a uniform sheet is cut along its diagonal, and only one half has points. The site is given
3 mm along the cut from its true place. Right: the fit finds the site to 0.5 mm. The control has no
tissue beyond the cut."""

import numpy as np
from cases.truth import kit

x, y, _ = np.indices((40, 40, 1))
near, far = x + y < 40, x + y > 42
true, given = kit.site(9.2, 7), kit.site(7, 9.2)
with kit.cluster() as cluster:
    job = kit.forward(x.shape, 0.5, kit.isotropic(kit.SIGMA), [true], 60, grid={"mask": near})
    times = cluster.run(job).activation()
    observed = kit.points(np.random.default_rng(0), times, 0.5, 200, 0.3)
    job = job.replace(grid={"mask": near if kit.CONTROL else near | far}, accept=["all"])
    result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4), [given]))
off = np.linalg.norm(np.subtract(result.sources(0)[0]["center"], true["center"]))
kit.end("fronts-7", off > 0.5, f"the site ends {off:.1f} mm off: {result.info['verdict'][:160]!r}")
