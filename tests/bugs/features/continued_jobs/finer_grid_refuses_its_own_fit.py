"""A fit with bounds in m/s ends with some cells on a bound. The same job on a finer grid must
continue from it. The control continues on the same grid."""

import adhex
import numpy as np
from cases.fits.common import electrodes, fit, main, pace, sheet
from cases.lab.common import CONTROL


def findings(cluster):
    shape, h = (32, 32, 1), 0.5
    x, y, _ = h * np.indices(shape)
    sigma = np.where(np.hypot(x - 9, y - 8) < 3, 0.125, 0.5)
    job = sheet(shape, h, {"sigma_l": sigma, "sigma_t": sigma}, [pace(3, 3), pace(13, 3)], 70, 0.02)
    truth = cluster.run(job)
    rows = [electrodes(truth.activation(beat), h, 300, 0.2, beat) for beat in (0, 1)]
    names = ["velocity_l", "velocity_t"]
    guess = {"sigma_l": None, "sigma_t": None} | dict.fromkeys(names, 0.5)
    coarse = fit(
        job,
        rows,
        guess,
        parameters=names,
        bounds={key: [0.25, 0.55] for key in names},
        iterations=20,
    )
    first = cluster.run(coarse)
    grid = {} if CONTROL else {"shape": (63, 63, 1), "spacing": h / 2}
    try:
        again = cluster.run(
            coarse.replace(grid=grid, fit={"continue_from": first, "iterations": 1})
        )
    except adhex.BadInputError as error:
        yield (
            False,
            f"velocity_l was at most {first['velocity_l'].max():.3f}, within [0.25, 0.55], but: "
            f"{error}",
        )
        return
    yield (
        again["velocity_l"].max() < 0.556,
        f"it goes on, with velocity_l up to {again['velocity_l'].max():.3f}",
    )


main(findings)
