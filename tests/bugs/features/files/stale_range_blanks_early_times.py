"""A netCDF map has `valid_range = [0, 500]`. The user opens it in xarray, and subtracts a reference
electrode's time, so that 45% of the times are negative. They cover a scar. The fit must find it, or
the job be refused. The control subtracts nothing."""

import adhex
import numpy as np
import xarray as xr
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import fit, main, noisy, pace, sheet, with_table


def findings(cluster):
    x, y, _ = 0.3 * np.indices((56, 56, 1))
    distance = np.hypot(x - 5, y - 5)
    sigma = np.where(distance < 1.6, 0.1, 0.3)
    job = sheet(x.shape, 0.3, {"sigma_l": sigma, "sigma_t": sigma}, [pace(2, 2)], 65)
    times = noisy(cluster.run(job).activation(0)[..., 0], 0.2) + 20
    attributes = {"units": "ms", "valid_range": [0.0, 500.0]}
    xr.DataArray(times, dims=("x", "y"), name="lat", attrs=attributes).to_netcdf("map.nc")
    lat = xr.load_dataarray("map.nc")
    if not CONTROL:
        lat = lat - np.quantile(times, 0.45)
    try:
        result, rows = with_table(cluster, fit(job, [lat], {"sigma_l": 0.25, "sigma_t": 0.25}))
    except adhex.BadInputError as error:
        yield not CONTROL, f"refused, {error}"
        return
    scar = np.median(result["sigma_l"][distance < 1.2])
    yield (
        len(rows) > 0.9 * times.size and scar < 0.13,
        f"{len(rows)} of {times.size} times are used; the scar of 0.1 S/m has {scar:.2f}: "
        f"{first_words(result)}, notes {result.info['notes']}",
    )


main(findings)
