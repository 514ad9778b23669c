"""A map whose clock is 3 ms late is fitted. It is saved for MATLAB and loaded again, which gives
equal values in Fortran order. A gradient job that continues the fit with it must have the fit's
misfit. The control puts the loaded map into C order."""

import numpy as np
import scipy.io
from cases.caveats.kit import CONTROL
from cases.fits.common import fit, main, noisy, pace, scored, sheet


def findings(cluster):
    job = sheet((40, 32, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(3, 3)], 45)
    seen = noisy(cluster.run(job).activation(0)[..., 0], 0.1) + 3
    job = fit(job, [seen], {"sigma_l": 0.25, "sigma_t": 0.25})
    found = cluster.run(job)
    scipy.io.savemat("map.mat", {"lat": seen})
    again = scipy.io.loadmat("map.mat")["lat"]
    assert np.array_equal(again, seen)
    again = np.ascontiguousarray(again) if CONTROL else again
    result = cluster.run(scored(job, [again]).replace(fit={"continue_from": found}))
    yield (
        abs(result.loss / found.info["misfit"] - 1) < 0.2,
        f"the loss is {result.loss:.4f} after a misfit of {found.info['misfit']:.4f}, with an "
        "offset "
        f"of {result.info['beats'][0]['offset']:.2f} ms for {found.info['beats'][0]['offset']:.2f}",
    )


main(findings)
