"""An array in memory "is read by the same rules" as a file. Each input here gives a loss of 0,
or is refused. The control says the same things in the forms that the package does understand."""

import sys

import adhex
import h5py
import numpy as np
import pandas as pd
import xarray as xr
from cases.files.probe import control, main, sheet, with_beat, write_named

CONTROL = "control" in sys.argv[1:]


def findings():
    with adhex.Cluster(threads=2) as cluster:

        def judged(what, job):
            try:
                loss = cluster.run(job | {"kind": "gradient"}).loss
            except adhex.BadInputError as error:
                return True, f"{what}: refused, {str(error)[:100]}"
            return loss < 1e-9, f"{what}: a loss of {loss:.3g} for 0"

        job = sheet((44, 44, 1), duration=70, tissue={"sigma_l": 0.2, "sigma_t": 0.08})
        times, along = control(job)["activation_0"][:, :, 0], 0.25 * np.arange(44)

        write_named("map.h5", {"y": along, "x": along}, lat=times.T)
        with h5py.File("map.h5") as file:
            yield judged(
                "an h5py dataset with the axes y, x",
                with_beat(job, observed="map.h5:lat" if CONTROL else file["lat"]),
            )
        named = xr.DataArray(times.T, dims=("y", "x"))
        yield judged(
            "an xarray Variable with the axes y, x",
            with_beat(job, observed=named if CONTROL else named.variable),
        )

        limit, spoilt = np.ceil(times.max()), times.copy()
        noisy = np.random.default_rng(0).random(times.shape) < 0.05
        spoilt[noisy] = limit + np.linspace(1, 8, noisy.sum())
        with h5py.File("valid.h5", "w") as file:
            file["lat"] = spoilt
            file["lat"].attrs["valid_max"] = limit
        limited = xr.DataArray(spoilt, dims=("x", "y"), attrs={"valid_max": limit})
        yield judged(
            "an xarray with valid_max", with_beat(job, observed="valid.h5" if CONTROL else limited)
        )

        sigma = xr.DataArray(
            np.full((44, 44), 0.8), dims=("x", "y"), attrs={"units" if CONTROL else "unit": "mS/cm"}
        )
        faster = sheet((44, 44, 1), duration=70, tissue={"sigma_l": 0.08, "sigma_t": 0.06})
        faster = with_beat(faster, observed=control(faster)["activation_0"])
        yield judged(
            "an xarray with `unit` mS/cm", faster | {"tissue": {"sigma_l": sigma, "sigma_t": 0.06}}
        )

        probed = with_beat(job, receivers=[[5, 5, 0], [8, 3, 0], [10, 8, 0]]) | {
            "time": {"dt": 0.025, "steps": 2000}
        }
        early = np.c_[
            np.zeros((3, 4)), control(probed)["traces_0"][:, :-80:20]
        ]  # The recorder starts 2 ms before the stimulus.
        clock = 0.5 * np.arange(early.shape[1]) - 2
        probed["time"]["trace_interval"] = 0.5
        spans = pd.to_timedelta(clock, unit="ms")
        recording = xr.DataArray(
            early,
            dims=("receiver", "time"),
            coords={"time": ("time", clock, {"units": "ms"}) if CONTROL else spans},
        )
        yield judged(
            "an xarray whose timedeltas start at -2 ms",
            with_beat(probed, observed_traces=recording),
        )
        frame = pd.DataFrame(early.T, index=pd.Index(clock, name="time") if CONTROL else spans)
        yield judged("a DataFrame with that index", with_beat(probed, observed_traces=frame))


main("arrays_in_memory_lose_their_meaning", findings())
