"""Continuing a fit of sigma_l and sigma_t clears a weak site's false scar: "Converged", and
trusted.

Trigger: uniform tissue, and a second stimulus that the job gives too weak. The first fit digs a
scar there, names the stimulus, and trusts nothing. The same job is then run with `continue_from`.
Right: the continued fit has the same doubt, or no false cell with a trust over 0.5 in that field's
own array. The control runs the same job again from its first guess."""

import numpy as np
from cases.truth import kit


def stimuli(amplitude):
    return [
        kit.site(3, 3, amplitude=0.5, pinned=True),
        kit.site(12, 10, radius=0.6, amplitude=amplitude, pinned=True),
    ]


with kit.cluster() as cluster:
    job = kit.forward((48, 48, 1), 0.4, kit.isotropic(0.4), stimuli(1.5), 60)
    times = cluster.run(job).activation()
    fit = kit.fit_to_times(
        job,
        times,
        np.random.default_rng(0).normal(times, 0.5),
        kit.isotropic(0.15),
        stimuli(0.5),
        parameters=["sigma_l", "sigma_t"],
        bounds={"sigma_l": [0.03, 0.6], "sigma_t": [0.03, 0.6]},
    )
    first = cluster.run(fit)
    second = cluster.run(fit if kit.CONTROL else fit.replace(fit={"continue_from": first}))
said = first.info["verdict"].split(". ")[1][:60]
wrong, words = kit.judge(second, 0.4, trust="trust_sigma_l")
kit.end("truth-10", wrong > 0.02, f"by trust_sigma_l, {words}. The first fit said {said!r}")
