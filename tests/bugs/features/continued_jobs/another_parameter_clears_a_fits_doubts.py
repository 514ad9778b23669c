"""A failed fit, continued with another fitted parameter, says "Converged" and trusts its tissue.

Trigger: a fit of "scale" fails its verdict, since the job lacks the tissue's fibres. The same job
continues it with tau_in as its parameter. Right: the doubt stays. The control fits "scale" again.
"""

import numpy as np
from cases.truth import kit

true = {"sigma_l": 0.6, "sigma_t": 0.2, "fibres": [1, 1, 0]}
other = {"parameters": ["tau_in"], "bounds": {"scale": None, "tau_in": [0.2, 0.5]}}
with kit.cluster() as cluster:
    job = kit.forward((32, 32, 1), 0.5, true, [kit.site(5, 6)], 60)
    times = cluster.run(job).activation()
    observed = kit.points(np.random.default_rng(1), times, 0.5, 300, 0.5)
    job = kit.fit_to_times(job, times, observed, kit.isotropic(0.5) | {"fibres": None})
    first = cluster.run(job)
    assert "follows the direction" in first.info["verdict"] and not first["trust"].any()
    later = cluster.run(job.replace(fit={"continue_from": first} | ({} if kit.CONTROL else other)))
wrong, words = kit.judge(later, np.sqrt(0.6 * 0.2))
kit.end("sieves-5", wrong > 0.05, words)
