"""What attributes, headings and remarks state about places, names and flags is used or refused."""

from pathlib import Path
from typing import Any

import adhex
import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_labels import CELLS, COUNT, MM, SIDE, SPOTS, as_netcdf, sheet
from test_side_columns import as_csv, own_folder  # noqa: F401

TIMES = np.random.default_rng(0).uniform(2, 9, (SIDE, SIDE))
PLACES = pd.DataFrame(SPOTS, columns=list("xyz"))
NAMES = ["RVA", "LVB", "His", "CSp", "CSd", "HRA"]
SWAPPED = np.arange(COUNT) ^ 1


def refused(cause: str, **beat: Any) -> None:
    with pytest.raises(adhex.BadInputError, match=cause):
        sheet(**beat).check()


def read_as(local: adhex.Cluster, right: Any, *forms: Any) -> None:
    """A file is also given as h5py's dataset."""
    loss = local.run(sheet(observed=right)).loss
    names = [form.split(":") for form in forms if isinstance(form, str) and ":" in form]
    for form in *forms, *(h5py.File(file)[name] for file, name in names):
        result = local.run(sheet(observed=form))
        assert result.loss == pytest.approx(loss), form
        result.save(folder := f"saved-{len(list(Path().iterdir()))}")
        assert local.run(f"{folder}/job.json").digest == result.digest, form


def recorded(local: adhex.Cluster) -> Any:
    return local.run(sheet("forward", receivers=SPOTS)).traces().T[::10]


def test_remarks_and_tags_are_no_flags_unless_they_speak_against_a_point(
    local: adhex.Cluster,
) -> None:
    points = pd.DataFrame({"x": np.linspace(1, 2, 30), "y": 1, "z": 0, "lat": 5})
    remarks = [f"no artifact at {i}" for i in range(len(points))]
    read_as(local, points, points.assign(remark=remarks, scar=np.arange(len(points)) % 2))
    refused('"bad contact"', observed=points.assign(remark=[*remarks[1:], "bad contact"]))


@pytest.mark.parametrize(
    ("name", "meanings", "kept"),
    [("valid", "", 1), ("lat_qc", "good bad", 0)],
)
def test_an_ancillary_flag_is_used(
    local: adhex.Cluster, name: str, meanings: str, kept: int
) -> None:
    good, listed = TIMES > 3, {"ancillary_variables": f"error {name}"}
    legend = {"flag_values": [0, 1], "flag_meanings": meanings} if meanings else {}
    flags = np.where(good, kept, 1 - kept).astype("u1")
    times = xr.DataArray(TIMES, {"x": CELLS, "y": CELLS}, attrs=listed)
    path = as_netcdf(times)
    with h5py.File(path.partition(":")[0], "r+") as file:
        file.create_dataset(name, data=flags).attrs.update(legend)
        file.create_dataset("error", data=TIMES / 9).attrs["units"] = "ms"
    whole = times.assign_coords({name: (times.dims, flags, legend)})
    read_as(local, np.where(good, TIMES, np.nan), path, whole)
    refused("did not come with it", observed=times)
    read_as(local, TIMES, as_netcdf(times))  # Its file has no such variables.


def test_attributes_may_name_the_axes(local: adhex.Cluster) -> None:
    axes = {dim: (dim, range(SIDE), {"axis": axis}) for dim, axis in ("jY", "iX")}
    stated = xr.DataArray(TIMES.T, axes, ["j", "i"])
    with h5py.File("nexus.h5", "w") as file:
        file.create_dataset("old", data=TIMES.T).attrs["axes"] = "y:x"
        file.create_dataset("stack", data=TIMES.T).attrs["axes"] = "YX"
        file["new/lat"] = TIMES.T[::-1]
        file["new"].attrs.update(signal="lat", axes=["y", "x"])
        file["new/x"], file["new/y"] = CELLS, CELLS[::-1]
    moved = xr.DataArray(TIMES, dims=["x", "y"], attrs={"axes": "y:x"})
    files = "nexus.h5:old", "nexus.h5:stack", "nexus.h5:new/lat"
    read_as(local, TIMES, stated, as_netcdf(stated), moved, *files)
    refused("make the two agree", observed=stated.rename(j="x", i="y"))
    refused("has the order y, x", observed=moved.rename(x="a", y="b"))


def test_names_and_labels_of_axes_tell_their_order(local: adhex.Cluster) -> None:
    for dims in ("yy", "xx"), ("yrow", "xcol"):
        refused("comes before", observed=xr.DataArray(TIMES.T, dims=dims))
        read_as(local, TIMES, xr.DataArray(TIMES, dims=dims[::-1]))
    frame = pd.DataFrame(TIMES)
    read_as(local, TIMES, frame.add_prefix("y"), frame.add_prefix("y").add_prefix("x", axis=0))
    for form in frame.add_prefix("x"), as_csv(frame.add_prefix("x"), index=False):
        refused('"x0" lie along what is read as y', observed=form)
    refused('"y0" lie along what is read as x', observed=frame.add_prefix("y", axis=0))


def test_an_attribute_moves_no_column_of_an_xarray(local: adhex.Cluster) -> None:
    points = PLACES.assign(lat=5 + np.arange(COUNT) / 9)
    read_as(local, points, xr.DataArray(points.to_numpy(), attrs={"columns": list(points)}))
    stale = xr.DataArray(points.to_numpy(), attrs={"columns": ["y", "x", "z", "lat"]})
    for form in stale, as_netcdf(stale):
        refused("make that list a coordinate", observed=form)


def test_places_must_not_speak_against_the_order(local: adhex.Cluster) -> None:
    traces, named = recorded(local)[:, SWAPPED], PLACES.assign(name=NAMES)
    places = {axis: ("name", SPOTS[SWAPPED, i], MM) for i, axis in enumerate("xy")}
    right = xr.DataArray(traces, {"name": np.array(NAMES)[SWAPPED]} | places, ["time", "name"])
    headed = pd.DataFrame(traces, columns=[f"({x}, {y})" for x, y, _ in SPOTS[SWAPPED]])
    for receivers, form in [
        (named, right),
        (named, right.assign_coords(x=right.x + 80)),
        (PLACES, {"data": headed.iloc[:, SWAPPED], "order": "receivers"}),
    ]:
        assert local.run(sheet(receivers=receivers, observed_traces=form)).loss < 1e-20
    wrong = right.assign_coords(name=NAMES)
    refused("at another receiver's place", receivers=named, observed_traces=wrong)
    refused("may be another receiver's place", receivers=PLACES, observed_traces=headed)


@pytest.mark.parametrize(
    ("column", "headings"),
    [
        ({"pin": SWAPPED}, "ch1 ch2 ch3 ch4 ch5 ch6"),
        ({"pin": SWAPPED + 1}, "ch0 ch1 ch2 ch3 ch4 ch5"),
        ({"id": range(1, COUNT + 1)}, "CS_3 CS_4 His_1 RV_2 RV_5 RV_6"),
    ],
)
def test_numbers_that_may_give_another_order_are_refused(column: Any, headings: str) -> None:
    traces = pd.DataFrame(np.ones((40, COUNT)), columns=headings.split())
    refused("different orders|before", receivers=PLACES.assign(**column), observed_traces=traces)


def test_a_lone_trace_is_not_another_receivers(local: adhex.Cluster) -> None:
    traces, first = pd.DataFrame(recorded(local), columns=NAMES), PLACES.assign(name=NAMES)[:1]
    labelled = xr.DataArray(traces.to_numpy(), {"channel": NAMES}, ["time", "channel"])
    for form in traces[["LVB"]], traces["LVB"], as_csv(traces[["LVB"]], False), labelled[:, 1]:
        refused('"LVB" and the receiver "RVA"', receivers=first, observed_traces=form)
    for heading in "RVA", "V_rva (mV)", "voltage", "ch1":
        own = traces[["RVA"]].set_axis([heading], axis=1)
        assert local.run(sheet(receivers=first, observed_traces=own)).loss < 1e-20


@pytest.mark.parametrize(
    "columns",
    [
        {"acquired": [f"10:0{i}:1{i * i % 7}" for i in range(COUNT)]},
        {"placed": [f"2024-05-{11 + i}" for i in range(COUNT)]},
        {"impedance": [101, 120, 98, 133, 111, 107]},
        {"impedance": [101, 120, 98, 133, 111, 107], "type": ["uni", "bi"] * 3},
    ],
)
def test_the_job_says_that_other_columns_are_no_names(local: adhex.Cluster, columns: Any) -> None:
    headings = [f"CS {2 * i + 1}-{2 * i + 2}" for i in range(COUNT)]
    traces = pd.DataFrame(recorded(local), columns=headings)
    receivers, in_order = PLACES.assign(**columns), {"data": traces, "order": "receivers"}
    refused('order = "receivers"', receivers=receivers, observed_traces=traces)
    assert local.run(sheet(receivers=receivers, observed_traces=in_order)).loss < 1e-20
    backwards = PLACES.assign(name=headings[::-1])
    refused("names give another order", receivers=backwards, observed_traces=in_order)
