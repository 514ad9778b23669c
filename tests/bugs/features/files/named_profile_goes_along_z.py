"""A function is given an xarray whose only axis is named x, on a grid with as many cells along
z. It must lay it along x. The control names all three axes."""

import adhex
import numpy as np
import xarray
from cases.clients.desk import CONTROL, or_refused, scratch, small, verdict

CUBE, faults = (12, 12, 12), []
with scratch(), adhex.Cluster(threads=1) as local:
    f = adhex.value_and_grad(small(CUBE), ["sigma_l"], local)
    ramp = np.linspace(0.1, 0.35, 12)
    for axes in ("x",), ("y",), ("x", "y"):
        given = xarray.DataArray(
            ramp if len(axes) == 1 else np.add.outer(ramp, ramp / 10), dims=axes
        )
        whole = given.broadcast_like(
            xarray.DataArray(np.zeros(CUBE), dims=("x", "y", "z"))
        ).transpose("x", "y", "z")
        x = or_refused(lambda whole=whole, given=given: f.pack(sigma_l=whole if CONTROL else given))
        if x is None:
            faults.append(f"a field over {', '.join(axes)} is refused")
        elif not np.array_equal(field := f.unpack(x)["sigma_l"], whole.values):
            varies = [name for axis, name in enumerate("xyz") if np.ptp(field, axis=axis).any()]
            faults.append(f"a field over {', '.join(axes)} is laid along {', '.join(varies)}")
verdict(faults, "named axes are kept")
