"""The verdict names the fast patch that stands for a missed site, but false cells beyond it keep
their trust.

Trigger: the sheet of missed_second_site_becomes_fast_tissue, with the worse draw of its points.
Right: a fit that says "Converged" has at most 1% of false, trusted cells. The control has no second
site."""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    job = kit.forward((36, 36, 1), 0.5, kit.isotropic(kit.SIGMA), [kit.site(3, 3)], 60)
    times = cluster.run(job).activation()
    if not kit.CONTROL:
        both = [kit.site(3, 3), kit.site(11, 10, start=round(times[22, 20, 0]) - 3)]
        times = cluster.run(job.replace(beat=[{"stimulus": both}])).activation()
    observed = kit.points(np.random.default_rng(2), times, 0.5, 200, 0.5)
    result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4)))
wrong, words = kit.judge(result, kit.SIGMA)
kit.end("truth-21", wrong > 0.01, words)
