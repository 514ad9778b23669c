"""What the readers' cases share. The argument `control` leaves out their triggers."""

import sys

import adhex
import numpy as np

CONTROL = "control" in sys.argv[1:]
SHAPE = (24, 16, 1)
PACE = {"center": [1, 1, 0], "radius": 1.5, "duration": 2.0, "amplitude": 0.5}
RECEIVERS = [[3, 1, 0], [4, 2, 0], [5, 3, 0], [2, 3, 0]]


def job(beat=(), tissue=(), time=(), **keys):
    return {
        "kind": "gradient",
        "grid": {"shape": list(SHAPE), "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 500} | dict(time),
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12} | dict(tissue),
        "beat": [{"stimulus": [PACE]} | dict(beat)],
    } | keys


def truth(cluster):
    """The map, and the traces with a column for each receiver."""
    result = cluster.run(job({"receivers": RECEIVERS}, kind="forward"))
    return result.activation(0), result.traces(0).T


def compare(what, cluster, given, right, may_refuse=False):
    try:
        seen = cluster.run(given).loss
    except adhex.BadInputError as error:
        return may_refuse, f"{what} is refused: {str(error)[:170]}"
    return abs(seen - right) <= 1e-9, f"{what} has a loss of {seen:.4g} for {right:.4g}"


def write_image(name, values, dtype="f8", flipped=False):
    import nibabel

    affine = np.diag([0.25, 0.25, 0.25, 1])
    if flipped:
        affine[0, [0, 3]], values = [-0.25, 0.25 * (len(values) - 1)], values[::-1]
    image = nibabel.Nifti1Image(values, affine)
    image.set_data_dtype(dtype)
    nibabel.save(image, name)
    return name
