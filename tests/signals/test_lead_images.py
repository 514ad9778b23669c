"""A lead field with a torso's coarse voxels gives nearly the signal of one on the grid."""

import adhex
import numpy as np
import pytest
import xarray as xr
from lead_jobs import sheet


def distant(x, y):
    return 1 / np.sqrt((x - 30) ** 2 + (y - 20) ** 2 + 100)


def linear(x, y):
    """It is 0 in some voxels."""
    return 2 * x - y - 0.875


@pytest.mark.parametrize(("field", "tolerance"), [(distant, 0.03), (linear, 1e-12)])
@pytest.mark.parametrize("outside", [None, 0, np.nan, "cut"])
def test_voxels_of_two_millimetres(field, tolerance, outside):
    centres = np.arange(-5.125, 12, 2)
    axes = {name: (name, centres, {"units": "mm"}) for name in "xy"}
    image = xr.DataArray(field(centres[:, None], centres), axes, ["x", "y"])
    inside = (image.x > 0) & (image.x < 6)
    if outside is not None:
        image = image + 50  # A constant changes no signal, unless the outside leaks in.
        image = image[inside] if outside == "cut" else image.where(inside, outside)
    fields = [image, field(*0.25 * np.indices((24, 20)))]
    job = sheet(signals={"positions": None, "names": None, "leads": None, "lead_fields": fields})
    found, right = adhex.run(job.replace(grid={"origin": [0, 0, 0]})).signals()
    assert abs(found - right).max() < tolerance * abs(right).max()
