"""A prediction's 90% interval holds under half of the times after a fit that says "Converged".

Trigger: a graded sheet with a ratio of 2.4. The job's fibres are 43 degrees off, and its ratio is
2. One beat with 50 points is fitted with samples, and a site in the opposite corner is predicted.
Right: the interval holds over 60% of the times, or the fit does not say "Converged". The control
gives the true fibres."""

import numpy as np
from cases.truth import kit

x, y = np.indices((39, 39, 1))[:2] / 38
sigma, fibres = 0.636 * np.exp(0.586 * x - 0.388 * y), [0.743, 0.669, 0]
guess = {"sigma_l": 0.673, "sigma_t": 0.337, "fibres": fibres if kit.CONTROL else [0.09, 0.996, 0]}
with kit.cluster() as cluster:
    job = kit.forward(
        sigma.shape,
        0.5,
        {"sigma_l": sigma, "sigma_t": sigma / 2.44, "fibres": fibres},
        [kit.site(15.9, 5.1)],
        100,
    )
    new = job.replace(beat=[{"stimulus": [kit.site(1.5, 17.5)]}])
    times, true = cluster.run(job).activation(), cluster.run(new).activation()
    observed = kit.points(np.random.default_rng(6), times, 0.5, 50, 0.2)
    fit = cluster.run(kit.fit_to_times(job, times, observed, guess, samples=True))
    result = cluster.run(new.replace(tissue=guess, fit=kit.FIT | {"continue_from": fit}))
held, words = kit.coverage(result, true)
kit.end(
    "truth-17",
    held < 0.6 and fit.info["verdict"].startswith("Converged"),
    f"{words}: {fit.info['verdict'][:110]!r}",
)
