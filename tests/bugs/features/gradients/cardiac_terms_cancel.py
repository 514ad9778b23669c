"""The time that a front takes between two cells, by its source; and the delay between two beats
that are paced nearly alike. In the control no terms cancel."""

import numpy as np
from cases.files.probe import PACE, main, sheet
from cases.numerics.jobs import error, run, with_time
from cases.readers.kit import CONTROL

SHAPE = (200, 8, 1)
SITE = {"center": [1, 0.4, 0], "radius": 1.5} | PACE
SIGN = 1 if CONTROL else -1


def strip(*beats):
    tissue = {"sigma_l": 0.3, "sigma_t": 0.2}
    return sheet(SHAPE, 130, kind="gradient", differentiate=["sigma_l"], tissue=tissue, beat=beats)


def by_source(result):
    found = result.info["beats"][0]["sources"][0]["gradient"]
    return np.array([*found["center"], found["start"], found["radius"]])


def near(what, seen, right):
    off = error(seen, right)
    return off <= 1e-12, f"{what}, of size {abs(right).max():.1e}, is {off:.1e} off"


def findings():
    between = np.zeros(SHAPE)
    between[100, 4], between[150, 4] = SIGN, 1
    job = strip({"stimulus": [SITE | {"start": 1, "pinned": False}], "cotangent": between})
    seen = by_source(run(job))
    yield near("a source's gradient by the reference", seen, by_source(run(job, "--reference")))
    yield near("and by the dense run", seen, by_source(run(with_time(job, dense=True))))

    far = 1.0 * (np.indices(SHAPE)[0] >= 100)
    second = {"stimulus": [SITE | {"amplitude": 0.501}], "cotangent": SIGN * far}
    job = with_time(strip({"stimulus": [SITE], "cotangent": far}, second), dense=True)
    seen, right = (run(job, *how).arrays["grad_sigma_l"] for how in ([], ["--reference"]))
    yield near("the gradient of two beats' delay by the reference", seen, right)


main("cardiac_terms_cancel", findings())
