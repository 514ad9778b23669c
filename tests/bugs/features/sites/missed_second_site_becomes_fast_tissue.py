"""A second site that the job does not give becomes a trusted lane of fast tissue, and the fit says
"Converged".

Trigger: a uniform sheet with 200 points. A second site fires 3 ms before the first front would
reach its centre, as in a fusion beat or at a breakthrough. The job gives only the pacing site.
Right: the fit finds the other site, or does not both say "Converged" and trust false cells. The
control has no second site."""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    job = kit.forward((36, 36, 1), 0.5, kit.isotropic(kit.SIGMA), [kit.site(3, 3)], 60)
    times = cluster.run(job).activation()
    if not kit.CONTROL:
        both = [kit.site(3, 3), kit.site(11, 10, start=round(times[22, 20, 0]) - 3)]
        times = cluster.run(job.replace(beat=[{"stimulus": both}])).activation()
    found = []
    for seed in 0, 2:
        observed = kit.points(np.random.default_rng(seed), times, 0.5, 200, 0.5)
        found.append(
            kit.judge(
                cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4))), kit.SIGMA
            )
        )
wrong, words = max(found)
kit.end("truth-3", wrong > 0.04, words)
