"""A front enters a sheet from 10 mm outside. A gradient job has the same tissue and stimulus, and
that very map as its recording. It must run, with a loss of 0. The control paces inside the
sheet."""

import sys

import adhex
from cases.clinic.kit import CONTROL, pace, sheet


def finding(cluster):
    tissue = sheet(31, 29, duration=70.0)
    beat = {"stimulus": [pace(4, 8, 0) if CONTROL else pace(-10, 8, 0, speed=0.5)]}
    times = cluster.run(tissue.truth([beat])).activation()
    try:
        loss = cluster.run(tissue.job("gradient", [beat | {"observed": times}])).loss
    except adhex.BadInputError as error:
        return False, f"it is refused: {error}"
    return loss < 1e-12, f"the loss is {loss:.2g}"


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-10 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
