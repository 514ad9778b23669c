"""A twelve-lead ECG is cut 4 ms after the stimulus, about where its deflection begins. signals.md
says that a site's `start` is fitted if it is given to about 5 ms. The guess is the truth, and a fit
that says "Converged" must keep it within 20%. The control's ECG begins 4 ms before the stimulus."""

import numpy as np
from cases.clinic.kit import CONTROL, ECG, pace, sheet
from cases.fits.common import main

LEAD_IN = 10  # ms of the whole recording before the stimulus


def findings(cluster):
    tissue = sheet(41, 41, duration=80, trace_interval=1.0)
    tissue.keys["signals"] = ECG
    whole = cluster.run(tissue.truth([{"stimulus": [pace(6, 7, 0, start=LEAD_IN)]}])).signals()
    for seed in range(3):
        noisy = np.random.default_rng(seed).normal(whole, 0.05 * whole.std())
        cut = np.full(whole.shape, np.nan)
        first = LEAD_IN + (-4 if CONTROL else 4)
        cut[:, :-first] = noisy[:, first:]
        beat = {"stimulus": [pace(6, 7, 0)], "observed_signals": cut}
        fit = cluster.run(tissue.fit([beat], {"scale": [0.2, 3]}, iterations=300))
        scale, said = np.median(tissue.scale_of(fit)), fit.info["verdict"]
        yield (
            not said.startswith("Converged") or abs(scale - 1) < 0.2,
            f"a scale of 1 is {scale:.2f} at a trust of {np.median(fit['trust']):.2f}, and the "
            f"site starts at {fit.sources(0)[0]['start']:.1f} ms: {said[:120]}",
        )


main(findings)
