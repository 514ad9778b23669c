"""A map of a slab's top face is cut from an xarray with .isel(z=-1), which leaves z as a scalar
coordinate. It is compared with the bottom face. The control cuts it with .isel(z=[-1]). The map
is the job's own, so the loss should be 0, or the map be refused as a plain 2-D array is."""

import adhex
import numpy as np
import xarray
from cases.clients.desk import CONTROL, STIMULUS, or_refused, scratch, small, verdict

shape, faults = (32, 24, 9), []
job = small(shape, time={"steps": 800})
with scratch(), adhex.Cluster(threads=1) as local:
    places = {
        axis: (axis, 0.25 * np.arange(n), {"units": "mm"})
        for axis, n in zip("xyz", shape, strict=False)
    }
    whole = xarray.DataArray(
        local.run(job.replace(kind="forward")).activation(0), dims=list("xyz"), coords=places
    )
    top = whole.isel(z=[-1] if CONTROL else -1)
    result = or_refused(
        lambda: local.run(job.replace(beat=[{"observed": top, "stimulus": [STIMULUS]}]))
    )
    assert result or not CONTROL
    if result and result.loss > 1e-20:
        faults.append(
            f"the job's own map at z = {top.z.item()} mm has the loss {result.loss:.3f}; notes: "
            f"{result.info['notes']}"
        )
verdict(faults, "the map lies on its own face, or is refused")
