"""A velocity of 1.2 m/s lies inside the manual's 0.04 to 5 m/s, and is given in m/s. It is no
doubt on units.

A conductivity that gives the same speed still is."""

import adhex
from cases.fits.common import main, pace, sheet


def findings(_):
    job = sheet(
        (48, 40, 1), 0.5, {"velocity_l": 1.2, "velocity_t": 0.5}, [pace(2, 2, radius=4)], 40, 0.02
    )
    try:
        job.check()
    except adhex.BadInputError as error:
        yield False, f"refused, {str(error)[:110]}"
    else:
        yield True, "it is taken"
    try:
        sheet(
            (48, 40, 1), 0.5, {"sigma_l": 2.3, "sigma_t": 0.4}, [pace(2, 2, radius=4)], 40, 0.02
        ).check()
    except adhex.BadInputError as error:
        yield "units" in str(error), "control: 2.3 S/m is doubted"
    else:
        yield False, "control: 2.3 S/m is taken"


main(findings)
