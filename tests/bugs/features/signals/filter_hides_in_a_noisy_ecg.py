"""The ECG of a uniform sheet passed a causal low-pass at 40 Hz, and has a noise of 3% of its peak.
Under 3% of the cells may be over 20% off and have any trust. The control has no filter."""

import numpy as np
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, main, noisy, pace, sheet
from scipy import signal


def findings(cluster):
    for seed in 0, 3:
        places = np.random.default_rng(seed).uniform([-30, -30, 15], [50, 50, 40], (8, 3))
        site = pace(4, 6, radius=2, amplitude=0.9, start=5, pinned=True)
        job = sheet((32, 32, 1), 0.5, {"sigma_l": 0.6, "sigma_t": 0.3}, [site], 60).replace(
            time={"trace_interval": 1}, signals={"positions": places}
        )
        ecg = cluster.run(job).signals()
        seen = ecg if CONTROL else signal.lfilter(*signal.butter(2, 40, fs=1000), ecg)
        beat = {"stimulus": [site], "observed_signals": noisy(seen, 0.03 * abs(ecg).max(), seed)}
        guess = {"sigma_l": 0.5, "sigma_t": 0.25}
        result = cluster.run(fit(job, [], guess).replace(beat=[beat]))
        kept = np.mean((abs(result["sigma_l"] / 0.6 - 1) > 0.2) & (result["trust"] > 0))
        yield kept < 0.03, f"{kept:.0%} is false and trusted: {first_words(result)}"


main(findings)
