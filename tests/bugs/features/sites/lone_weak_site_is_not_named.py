"""A beat has one pinned site, which captures in the guess, but not in the true, faster tissue. The
verdict must name it as weak. The control gives the true amplitude, and must not."""

import numpy as np
from cases.caveats.kit import CONTROL
from cases.fits.common import electrodes, fit, main, pace, sheet


def findings(cluster):
    random = np.random.default_rng(40)
    scar, site = random.uniform(4, 15, 2), np.round(random.uniform(3, 16, 2) / 0.4) * 0.4

    def beat(amplitude):
        return [{"stimulus": [pace(*site.tolist(), radius=0.6, amplitude=amplitude, pinned=True)]}]

    x, y, _ = 0.4 * np.indices((48, 48, 1))
    truth = 0.4 * (1 - 0.7 * np.exp(-((x - scar[0]) ** 2 + (y - scar[1]) ** 2) / 8))
    job = sheet((48, 48, 1), 0.4, {"sigma_l": truth, "sigma_t": truth}, [], 90, dt=0.04)
    seen = electrodes(cluster.run(job.replace(beat=beat(1.5))).activation(), 0.4, 100, 0.5)
    job, guess = job.replace(beat=beat(1.5 if CONTROL else 0.4)), {"sigma_l": 0.15, "sigma_t": 0.15}
    reached = np.isfinite(cluster.run(job.replace(accept=["all"])).activation()).mean()
    result = cluster.run(fit(job, [seen], guess, bounds={"scale": [0.2, 3]}))
    false = (np.abs(np.log(result["sigma_l"] / truth)) > np.log(1.4)) & (result["trust"] > 0.5)
    yield (
        ("weak" in result.info["verdict"]) != CONTROL,
        f"the site reaches {reached:.0%} of the true tissue, and {false.mean():.1%} of the fit's "
        f"is off by a factor of 1.4 and trusted: {result.info['verdict']!r}",
    )


main(findings)
