"""A fit of 64 regions has 60 recorded times, and the voltage at one of those electrodes. At a trust
of 0.9 a value is known to about 17%, so at most two such regions may be over 35% off. The control
leaves out the one trace."""

import numpy as np
from cases.caveats.kit import CONTROL
from cases.fits.common import main, noisy, pace, sheet
from scipy.ndimage import map_coordinates

CELLS, H, WIDTH = 48, 0.4, 6


def findings(cluster):
    i, j, _ = np.indices((CELLS, CELLS, 1))
    regions, random = 8 * (i // WIDTH) + j // WIDTH, np.random.default_rng(0)
    sigma = 0.3 * np.exp(random.normal(0, 0.15, 64))[regions]
    places = np.column_stack([random.random((60, 2)) * (CELLS - 1) * H, np.zeros(60)])
    job = sheet(i.shape, H, {"sigma_l": sigma, "sigma_t": sigma / 2}, [], 80, 0.08)
    beat = {"stimulus": [pace(1, 1, pinned=True)]}
    truth = cluster.run(job.replace(beat=[beat | {"receivers": places[:1]}]))
    times = map_coordinates(truth.activation(0), places.T / H, order=1)
    beat["observed"] = np.column_stack([places, noisy(times, 0.2)])
    if not CONTROL:
        beat |= {"receivers": places[:1], "observed_traces": noisy(truth.traces(0), 0.05)}
    table = {"parameters": ["scale"], "bounds": {"scale": [0.3, 2]}, "regions": regions + 1}
    guess = {"sigma_l": 0.3, "sigma_t": 0.15}
    result = cluster.run(job.replace(kind="fit", tissue=guess, beat=[beat], fit=table))
    error = np.abs(np.log(result["sigma_l"] / sigma))[::WIDTH, ::WIDTH]
    trust = result["trust"][::WIDTH, ::WIDTH]
    false = (trust > 0.9) & (error > np.log(1.35))
    yield (
        false.sum() <= 2 and trust.max() > 0.4,
        f"the median trust is {np.median(trust):.3f}; {false.sum()} regions with trust over 0.9 "
        "are "
        f"over 35% off, by a factor of up to {np.exp(error[false].max(initial=0)):.2f}; the RMS "
        "error "
        f"is {np.sqrt(np.mean(error**2)):.2f}, and the guess's 0.14: {result.info['verdict']!r}",
    )


main(findings)
