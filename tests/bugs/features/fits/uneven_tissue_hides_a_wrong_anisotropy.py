"""A trend in tissue cancels the sign of fibres that the job lacks, and false cells are trusted.

Trigger: one beat of the graded, anisotropic sheet that bench/fit_rivals.py draws from seed 6014.
Right: a fit that says "Converged" has at most 5% of false, trusted cells. The control's job has the
true anisotropy, or its tissue has none."""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    trial = kit.bench().anisotropy(np.random.default_rng(6014), not kit.CONTROL, cluster)
wrong, words = kit.judge(trial.result, trial.truth[..., None])
kit.end("truth-15", wrong > 0.05, words)
