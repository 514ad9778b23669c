"""Electrograms that were filtered and then thinned give false, trusted tissue, although the job
states the filter.

Trigger: a uniform sheet under 16 electrodes. The signals pass a zero-phase low-pass of order 4, and
are then thinned: to 250 Hz behind 100 Hz, and to 125 Hz behind 50 Hz. The job states that filter
and its clock. Right: the fit finds the uniform tissue, or does not both say "Converged" and trust
false cells. A refusal that names the interval will do. The control keeps every sample of the same
filtered signals."""

import adhex
import numpy as np
from cases.truth import kit
from scipy import signal

worst, seen = 0, []
with kit.cluster() as cluster:
    for seed, hertz, every in (2, 100, 4), (1, 50, 8):
        dice, every = np.random.default_rng(seed), 1 if kit.CONTROL else every
        job, sigma = kit.sheet_for_signals(dice, False, {"positions": kit.electrodes(4, 4, 0.5)})
        strip = np.pad(cluster.run(job).signals(), [(0, 0), (300, 300)], "edge")
        rows = signal.sosfiltfilt(signal.butter(4, hertz, fs=1000, output="sos"), strip)[
            :, 300:-300
        ]
        rows = dice.normal(rows, 0.01 * abs(rows).max())[:, ::every]
        stated = {"low_pass": hertz, "order": 4, "causal": False}
        guess = kit.isotropic(kit.SIGMA * dice.uniform(0.75, 1.3))
        try:
            result = cluster.run(
                kit.fit_to_signals(job, rows, guess, every, signal_filter=stated, signal_offset=0)
            )
            wrong, words = kit.judge(result, sigma)
        except adhex.BadInputError as error:
            if "trace_interval" not in str(error):
                raise
            wrong, words = 0, f"refused: {error}"
        worst = max(worst, wrong)
        seen.append(f"every {every} ms behind {hertz} Hz, {words}")
kit.end("truth-2", worst > 0.05, "; ".join(seen))
