"""A twelve-lead ECG is cut 4 ms after the stimulus. The beat has two sites, or one with a pulse of
1 ms, or one with an amplitude of 2. The guess is the truth, and a fit that says "Converged" must
keep it within 20%. The control's ECG begins with the stimulus."""

import numpy as np
from cases.clinic.kit import CONTROL, ECG, pace, sheet
from cases.fits.common import main

LEAD_IN = 10  # ms of the whole recording before the stimulus
BEATS = {
    "two sites": [pace(6, 7, 0), pace(15, 14, 0)],
    "a pulse of 1 ms": [pace(6, 7, 0, duration=1, amplitude=1)],
    "an amplitude of 2": [pace(6, 7, 0, amplitude=2)],
}


def findings(cluster):
    tissue = sheet(41, 41, duration=80, trace_interval=1.0)
    tissue.keys["signals"] = ECG
    for name, sites in BEATS.items():
        later = [site | {"start": LEAD_IN} for site in sites]
        whole = cluster.run(tissue.truth([{"stimulus": later}])).signals()
        noisy = np.random.default_rng(1).normal(whole, 0.05 * whole.std())
        cut = np.full(whole.shape, np.nan)
        first = LEAD_IN + (0 if CONTROL else 4)
        cut[:, :-first] = noisy[:, first:]
        beat = {"stimulus": sites, "observed_signals": cut}
        fit = cluster.run(tissue.fit([beat], {"scale": [0.2, 3]}, iterations=400))
        scale, said = np.median(tissue.scale_of(fit)), fit.info["verdict"]
        yield (
            not said.startswith("Converged") or abs(scale - 1) < 0.2,
            f"with {name} a scale of 1 is {scale:.2f} at a trust of "
            f"{np.median(fit['trust']):.2f}: {said[:60]}",
        )


main(findings)
