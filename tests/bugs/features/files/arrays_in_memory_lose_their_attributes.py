"""An array in memory "is read by the same rules" as its file. So an xarray must give the file's
result. An h5py dataset may also be refused. The control stores the same values plainly."""

import adhex
import h5py
import numpy as np
import xarray
from cases.clients.desk import CONTROL, or_refused, scratch, small, times, verdict

CUBE, faults = (12, 12, 12), []
with scratch(), adhex.Cluster(threads=1) as local:
    ramp = np.broadcast_to(np.linspace(0.1, 0.35, 12)[:, None, None], CUBE)
    lat = times(CUBE)
    lat[5:8, 3:6] = np.nan if CONTROL else np.random.default_rng(1).uniform(14, 18, (3, 3, 12))
    with h5py.File("case.h5", "w") as file:
        file["lat"], file["sigma_t"], file["sigma_l"] = (
            lat,
            np.full(CUBE, 0.035 if CONTROL else 0.35),
            ramp if CONTROL else ramp.T,
        )
        if not CONTROL:
            file["lat"].attrs["valid_range"] = [0.0, 13.0]
            file["sigma_t"].attrs["unit"] = "mS/cm"
            for axis, label in zip(file["sigma_l"].dims, "zyx", strict=False):
                axis.label = label
    jobs = {
        "lat": ("valid_range", lambda given: small(CUBE, given)),
        "sigma_t": ('unit = "mS/cm"', lambda given: small(CUBE, tissue={"sigma_t": given})),
        "sigma_l": ("axes z, y, x", lambda given: small(CUBE, tissue={"sigma_l": given})),
    }
    with h5py.File("case.h5") as file:
        for name, (what, job) in jobs.items():
            dataset = file[name]
            named = xarray.DataArray(
                dataset[...],
                dims=[axis.label or own for axis, own in zip(dataset.dims, "xyz", strict=False)],
                attrs={
                    key: value for key, value in dataset.attrs.items() if key != "DIMENSION_LABELS"
                },
            )
            right = local.run(job(f"case.h5:{name}"))
            for kind, given in ("an h5py dataset", dataset), ("an xarray", named):
                if not (found := or_refused(lambda job=job, given=given: local.run(job(given)))):
                    faults += [f"an xarray with {what} is refused"] * (given is named)
                elif found.digest != right.digest:
                    faults.append(
                        f"{kind} with {what} gives the loss {found.loss:.4f}, and its file "
                        f"{right.loss:.4f}"
                    )
verdict(faults, "arrays in memory give their files' results")
