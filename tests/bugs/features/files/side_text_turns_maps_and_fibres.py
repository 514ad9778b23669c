"""A further coordinate of text must change nothing: a letter for each row of a map that `y(row)`
places, or a direction for each of the fibres' components. It may be refused.
The control drops the text."""

import adhex
import numpy as np
import xarray as xr
from cases.files.probe import main
from cases.readers.kit import CONTROL, SHAPE, compare, job, truth

MM = {"units": "mm"}


def beside(array, **coordinates):
    return array if CONTROL else array.assign_coords(coordinates)


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times = truth(cluster)[0][..., 0]
        x, y = (0.25 * np.arange(count) for count in times.shape)
        places = {"y": ("row", y[::-1], MM), "x": ("col", x, MM)}
        image = xr.DataArray(times[:, ::-1].T, places, ["row", "col"])
        lettered = beside(image, letter=("row", list("ABCDEFGHIJKLMNOP")))
        yield compare("a map with letter(row)", cluster, job({"observed": lettered}), 0, True)

        seen = cluster.run(job(tissue={"fibres": [1, 0.4, 0]}, kind="forward")).activation(0)
        parts = np.broadcast_to([0.4, 1, 0], (*SHAPE, 3))
        fibres = xr.DataArray(parts, {"part": ["fy", "fx", "fz"]}, ["x", "y", "z", "part"])
        tissue = {"fibres": beside(fibres, towards=("part", ["front", "right", "up"]))}
        yield compare(
            "fibres with towards(part)", cluster, job({"observed": seen}, tissue), 0, True
        )


main("side_text_turns_maps_and_fibres", findings())
