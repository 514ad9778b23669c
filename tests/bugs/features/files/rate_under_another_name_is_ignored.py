"""Traces have the attribute `SampleRate = 500`, and the job's samples are 1 ms apart. They must be
refused. The control calls that attribute `fs`."""

import adhex
import xarray as xr
from cases.fits.common import main, pace, sheet
from cases.public.kit import IS_CONTROL


def findings(cluster):
    job = sheet((40, 40, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [], 45)
    beat = {"stimulus": [pace(3, 3)], "receivers": [[5, 3, 0], [6, 6, 0]]}
    traces = cluster.run(job.replace(beat=[beat])).traces(0)[:, ::40]
    beat["observed_traces"] = xr.DataArray(
        traces, dims=["channel", "sample"], attrs={"fs" if IS_CONTROL else "SampleRate": 500}
    )
    try:
        result = cluster.run(job.replace(kind="gradient", time={"trace_interval": 1}, beat=[beat]))
    except adhex.BadInputError as error:
        yield "500" in str(error), f"refused, {error}"
        return
    yield False, f"the loss is {result.loss:.3g} for 0"


main(findings)
