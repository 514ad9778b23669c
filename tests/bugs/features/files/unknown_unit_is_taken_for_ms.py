"""A camera's map counts frames of 0.5 ms, and says so: in all headings of its CSV file, or in a
DataFrame's attribute `units`. It is read as ms. In the control the same map and unit are in an
HDF5 file, which is refused."""

import adhex
import h5py
import pandas
from cases.clients.desk import CONTROL, STIMULUS, scratch, small, verdict

shape, faults = (24, 20, 1), []
with scratch(), adhex.Cluster(threads=1) as local:
    job = small(shape, time={"steps": 600})
    frames = pandas.DataFrame(local.run(job.replace(kind="forward")).activation(0)[..., 0] / 0.5)
    frames.add_prefix("lat ").add_suffix(" (frames)").to_csv("lat.csv", index=False)
    frames.attrs["units"] = "frames"
    with h5py.File("lat.h5", "w") as file:
        file.create_dataset("lat", data=frames).attrs["units"] = "frames"
    for form, given in (
        {"HDF5": "lat.h5"}.items() if CONTROL else {"CSV": "lat.csv", "DataFrame": frames}.items()
    ):
        try:
            result = local.run(job.replace(beat=[{"observed": given, "stimulus": [STIMULUS]}]))
            faults.append(
                f"{form}: frames are taken for ms, with the loss {result.loss:.1f} and the notes "
                f"{result.info['notes']}"
            )
        except adhex.BadInputError as error:
            assert "frames" in str(error), error
verdict(faults, "the unit is refused")
