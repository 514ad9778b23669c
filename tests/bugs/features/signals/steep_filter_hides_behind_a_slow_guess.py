"""Behind a steep low-pass that the job does not state, a first guess that is too slow is confirmed.

Trigger: the ECG of `bench/fit_rivals.py steep` for seed 8126, which has a sinc of 20 Hz. The first
guess is half of that script's. Right: the fit does not both say "Converged" and have a median that
is over 20% off with trust. An ECG gives at most 0.5, so a cell counts as trusted above 0.25. The
control has no filter."""

import numpy as np
from cases.truth import kit

bench = kit.bench()
as_drawn = bench.fitted


def from_half(job, times, guess, recordings):
    return as_drawn(job, times, {name: sigma / 2 for name, sigma in guess.items()}, recordings)


bench.fitted = from_half
with kit.cluster() as cluster:
    trial = bench.steep(np.random.default_rng(8126), not kit.CONTROL, cluster)
truth = trial.truth[..., None]
median = np.median(trial.result["sigma_l"] / truth)
wrong, words = kit.judge(trial.result, truth, trial.least_trust)
kit.end("truth-19", wrong > 0.05 and abs(median - 1) > 0.2, f"{median:.2f} of the truth: {words}")
