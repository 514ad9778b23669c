"""An HDF5 map whose dimension scales hold the n + 1 edges of its n pixels, as pcolormesh and
histogram2d have them. The control has their centres."""

import adhex
import numpy as np
from cases.files.probe import main, write_named
from cases.readers.kit import CONTROL, SHAPE, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        edges = [0.25 * (np.arange(count + 1) - 0.5) for count in SHAPE[:2]]
        places = [along[:-1] + 0.125 for along in edges] if CONTROL else edges
        write_named("lat.h5", dict(zip("xy", places, strict=True)), lat=truth(cluster)[0][..., 0])
        yield compare("the job's own map", cluster, job({"observed": "lat.h5"}), 0, may_refuse=True)


main("edges_are_taken_for_centres", findings())
