"""Continuing a fit of both conductivities clears the doubt of a patch that hides a second site.

Trigger: `continue_from`, with no other change, after a fit that has halved the trust there.
Right: the continued fit keeps that doubt, or trusts no false cells.
The control judges the first fit.
"""

import tempfile

import adhex
import numpy as np
from cases.fronts import kit

paced = kit.site(3, 3)
keys = kit.forward((36, 36, 1), [paced], 60)
fit = {
    "parameters": ["sigma_l", "sigma_t"],
    "bounds": {"sigma_l": [0.04, 1.2], "sigma_t": [0.04, 1.2]},
}
with kit.cluster() as cluster, tempfile.TemporaryDirectory() as folder:
    times = cluster.run(adhex.Job(keys)).activation()
    both = [paced, kit.site(11, 10, start=round(times[22, 20, 0]) - 3)]
    times = cluster.run(adhex.Job(keys | {"beat": [{"stimulus": both}]})).activation()
    observed = kit.points(np.random.default_rng(0), times, 200, 0.5)
    keys = kit.fit_to_times(keys, times, observed, [paced], fit)
    result = cluster.run(adhex.Job(keys))
    if not kit.CONTROL:
        result.save(f"{folder}/first")
        result = cluster.run(adhex.Job(keys | {"fit": fit | {"continue_from": f"{folder}/first"}}))
    verdict = result.info["verdict"]
    wrong, words = kit.judge(result["sigma_t"], result["trust_sigma_t"], verdict)
doubt = "names" if "site that the job lacks" in verdict else "does not name"
kit.end("fronts-2", wrong > 0.02, f"the verdict {doubt} the patch; of sigma_t, {words}")
