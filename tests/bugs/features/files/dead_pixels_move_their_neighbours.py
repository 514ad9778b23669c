"""A camera's pixels are as wide as the cells and lie between them. Some are dead, and hold NaN.
Each other has the exact time at its centre, with noise of 0.02 ms. The fit must end at that noise,
set nothing aside, and say "Converged". In the control the dead pixels have a weight of 0."""

import numpy as np
import xarray as xr
from cases.fits.common import fit, main, noisy, pace, sheet
from cases.lab.common import CONTROL
from scipy.ndimage import map_coordinates

NAMES, H, FIRST, COUNT = ["sigma_l", "sigma_t"], 0.25, 0.12, 47


def image(values):
    places = FIRST + H * np.arange(COUNT)
    return xr.DataArray(values, {a: (a, places, {"units": "mm"}) for a in "xy"}, ["x", "y"])


def findings(cluster):
    truth = sheet((48, 48, 1), H, dict.fromkeys(NAMES, 0.2), [pace(2, 3)], 70)
    truth = truth.replace(grid={"origin": [0, 0, 0]})
    times = cluster.run(truth).activation()[..., 0]
    seen = noisy(map_coordinates(times, np.indices((COUNT, COUNT)) + FIRST / H, order=1), 0.02)
    for share in 0.05, 0.2:
        dead = np.random.default_rng(3).random(seen.shape) < share
        recorded = image(seen if CONTROL else np.where(dead, np.nan, seen))
        job = fit(truth, [recorded], dict.fromkeys(NAMES, 0.17), pinned=True)
        if CONTROL:
            job = job.replace(beat=[job.keys["beat"][0] | {"weights": image(1.0 - dead)}])
        result = cluster.run(job)
        field, beat = result["sigma_l"] / 0.2, result.info["beats"][0]
        verdict, aside = result.info["verdict"].split(":")[0], beat["set_aside"]
        aside = aside if isinstance(aside, int) else len(aside)
        yield (
            beat["rms"] < 0.03 and not aside and verdict == "Converged",
            f"{share:.0%} dead: {beat['rms']:.3f} ms, {aside} set aside, {field.min():.2f} to "
            f"{field.max():.2f} of the truth, {verdict}",
        )


main(findings)
