"""A fit finds a site near a corner and a scar, searches from two starts, and keeps the one inside.
A function of the same job, with that result as `continue_from`, must have its misfit.
The control has no scar, and so one start."""

import adhex
import numpy as np
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL

NAMES = ["sigma_l", "sigma_t"]


def findings(cluster):
    x, y, _ = 0.3 * np.indices((48, 48, 1))
    scar = np.hypot(x - 4, y - 4.5) < (0 if CONTROL else 1.8)
    sigma, stimulus = np.where(scar, 0.105, 0.35), pace(1, 1)
    truth = sheet((48, 48, 1), 0.3, dict.fromkeys(NAMES, sigma), [stimulus], 70)
    times = noisy(cluster.run(truth).activation(), 0.1)
    job = fit(truth, [times], dict.fromkeys(NAMES, 0.3), iterations=12)
    job = job.replace(beat=[{"observed": times}])
    first = cluster.run(job)
    try:
        function = adhex.value_and_grad(job.replace(fit={"continue_from": first}), NAMES, cluster)
        value = function(function.pack(**{name: first[name] for name in NAMES}))[0]
    except adhex.BadInputError as error:
        yield False, f"it is refused: {str(error)[:110]}"
        return
    misfit = first.info["misfit"]
    yield abs(value / misfit - 1) < 0.01, f"the function has {value:.5f} for {misfit:.5f}"


main(findings)
