"""What stands beside an input's numbers is used or refused, and refuses nothing that is sound."""

import re
from pathlib import Path
from typing import Any

import adhex
import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_one_meaning import PACE, PLACES, SIGMA, cube, flipped_image, observing, recorded, write

NAMES = ["apex", "base", "septum"]
PLAIN = pd.DataFrame({"x": [0.5, 1, 1.25], "y": [1, 0.25, 1.25], "z": 0.5})
POINTS = pd.DataFrame(
    {
        "x": [0.1, 0.33, 0.52, 0.74, 1.21],
        "y": [1.2, 0.41, 0.93, 0.15, 0.62],
        "z": [0.5, 0.25, 0.75, 0.5, 0.25],
        "lat": [1.11, 2.52, 3.73, 0.94, 2.25],
    }
)


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def tracing(receivers: Any, traces: Any) -> adhex.Job:
    beat = {"receivers": receivers, "observed_traces": traces, "stimulus": [PACE]}
    return cube(beat=[beat], time={"trace_interval": 0.2})


def loss(local: adhex.Cluster, job: adhex.Job) -> float:
    """Its saved job must give the same."""
    result = local.run(job)
    result.save(folder := f"saved-{len(list(Path().iterdir()))}")
    assert local.run(f"{folder}/job.json").digest == result.digest
    return result.loss


def as_csv(frame: pd.DataFrame, index: bool = True) -> str:
    frame.to_csv(name := f"table-{len(list(Path().iterdir()))}.csv", index=index)
    return name


def listed(frame: pd.DataFrame, **beside: Any) -> xr.DataArray:
    coords = {name: ("n", values) for name, values in beside.items()}
    return xr.DataArray(frame.to_numpy(), coords | {"c": list(frame)}, ["n", "c"])


def with_coordinates(array: xr.DataArray, path: Path) -> str:
    """As netCDF stores the coordinates beside its axes."""
    name = write(array.assign_coords({d: array[d].data for d in array.dims}), path)
    beside = [str(one) for one in array.coords if one not in array.dims]
    with h5py.File(path, "r+") as file:
        file["data"].attrs["coordinates"] = " ".join(beside)
        for one in beside:
            file[one] = array[one].data
            file[one].attrs.update(array[one].attrs)
            for dimension, axis in zip(file[one].dims, array[one].dims, strict=True):
                dimension.attach_scale(file[axis])
    return name


def test_any_column_may_name_the_receivers(local: adhex.Cluster) -> None:
    traces = pd.DataFrame(recorded(local).T, columns=NAMES)[["septum", "apex", "base"]]
    levels = PLAIN.set_axis(pd.MultiIndex.from_arrays([["LV", "LV", "RV"], NAMES]))
    for receivers in [
        levels,
        as_csv(levels),
        levels.rename_axis(["catheter", "lead"]),
        PLAIN.assign(site=NAMES),
        PLAIN.assign(id=[1, 2, 3], lead=NAMES),
        PLAIN.assign(name=NAMES).set_index("name", drop=False),
        listed(PLAIN, label=NAMES, kind=list("aab")),
    ]:
        assert loss(local, tracing(receivers, traces)) < 1e-20
    in_order = traces[NAMES]
    ring = PLAIN.assign(to=np.roll(NAMES, 1), start=NAMES, rank=[3, 1, 2]).set_axis([2, 0, 1])
    assert loss(local, tracing(ring, pd.DataFrame(in_order.to_numpy()))) < 1e-20
    assert loss(local, tracing(ring.rename(columns={"start": "name"}), traces)) < 1e-20
    by_id = traces.set_axis([11, 12, 13], axis=1)
    counted = {"channel": range(3), "name": ("channel", list("pqr"))}
    for receivers, form, cause in [
        (PLAIN.assign(name=NAMES, id=[12, 13, 11]), by_id, "may count something else"),
        (PLAIN.set_axis([12, 13, 11]), by_id, "may count something else"),
        (PLAIN.assign(site=NAMES), traces.rename(columns={"apex": "tip"}), "do not match"),
        (ring, in_order, "two orders"),
        (ring, in_order.set_axis(list("pqr"), axis=1), "do not match"),
        (
            PLAIN.assign(id=[1, 2, 0]),
            xr.DataArray(traces, counted, ["t", "channel"]),
            "another order",
        ),
    ]:
        with pytest.raises(adhex.BadInputError, match=cause):
            tracing(receivers, form).check()


def test_any_list_along_a_recording_may_name_its_receivers(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    traces, order = recorded(local)[[2, 0, 1]], ["CS 1", "His 2", "CS 2"]
    receivers = PLAIN.assign(name=["His 2", "CS 2", "CS 1"])
    sides = {"chamber": list("aab"), "ring": ["r2", "r1", "r3"]}

    def beside(own: str, **lists: Any) -> xr.DataArray:
        return xr.DataArray(traces, {key: (own, one) for key, one in lists.items()}, [own, "k"])

    levels = pd.MultiIndex.from_arrays([[1, 2, 3], order, list("aab")])
    forms = [
        beside("n", lead=order, **sides),
        beside("n", name=order, x=[3.0, 4.5, 1.0]),
        beside("n", lead=order, arrival_time=[3.0, 4.5, 1.0]),
        beside("channel", channel=[1, 2, 3], lead=order),
        beside("channel", channel=[1, 2, 3], name=order, **sides),
        beside("n", catheter=["CS", "His", "CS"], electrode=[1, 2, 2]),
        pd.DataFrame(traces, levels),
    ]
    file = with_coordinates(beside("n", lead=np.array(order, "S")), tmp_path / "traces.h5")
    for form in [*forms, *(one.T for one in forms), file]:
        assert loss(local, tracing(receivers, form)) < 1e-20
    for form, cause in [
        (beside("n", lead=order, other=order[::-1]), "two orders"),
        (beside("n", lead=["CS 1", "His 2", "RV 1"]), "do not match"),
        (pd.DataFrame(traces, ["a CS_1", "bb His_2", "c CS_2"]), "do not match"),
    ]:
        with pytest.raises(adhex.BadInputError, match=cause):
            tracing(receivers, form).check()


def test_coordinates_along_points_are_columns(local: adhex.Cluster, tmp_path: Path) -> None:
    valid = np.arange(5) != 2
    flagged = listed(POINTS, valid=valid, z_slice=[0, 1, 0, 2, 1], x=POINTS.x.to_numpy())
    file = with_coordinates(flagged, tmp_path / "points.h5")
    right = local.run(observing(POINTS[valid])).loss
    with h5py.File(tmp_path / "points.h5") as opened:
        forms = [flagged, flagged.T, listed(POINTS, weight=1.0 * valid), file, opened["data"]]
        for form in [*forms, pd.DataFrame(POINTS.to_numpy())[valid]]:
            assert loss(local, observing(form)) == pytest.approx(right, rel=1e-12)
    unlabelled = listed(POINTS, valid=valid).drop_vars("c")
    for form in unlabelled, unlabelled[valid], unlabelled.where(unlabelled.valid):
        assert local.run(observing(form)).loss == pytest.approx(right, rel=1e-12)


def test_a_tables_unit_is_that_of_its_positions_or_its_times(local: adhex.Cluster) -> None:
    right = local.run(observing(POINTS)).loss
    for frame, attributes in [
        (POINTS.assign(name=list("abcde")), {"unit": "ms", "author": b"M\xfcller"}),
        (POINTS / [1, 1, 1, 1000], {"units": "s", "spacing_mm": [0.25] * 3}),
        (POINTS / [10, 10, 10, 1], {"units": "cm"}),
        ((POINTS / [1, 1, 1, 1000]).rename(columns={"lat": "lat\uff08s\uff09"}), {}),
    ]:
        frame.attrs = attributes
        assert loss(local, observing(frame)) == pytest.approx(right, rel=1e-12)
    clashing = listed(POINTS.rename(columns={"lat": "lat (ms)"})).assign_attrs(units="s")
    with pytest.raises(adhex.BadInputError, match="not that of its column"):
        observing(clashing).check()


def test_only_final_rows_sum_up_the_points(local: adhex.Cluster) -> None:
    right = local.run(observing(POINTS)).loss
    named = POINTS.assign(name=[f"CS{i}" for i in range(5)])
    mean = POINTS.agg(["mean"]).round(1).assign(name="CS10")
    assert local.run(observing(as_csv(pd.concat([named, mean])))).loss == right
    greatest = POINTS[:3].agg(["max"]).round(1).set_axis(["LV max"])
    dittos = POINTS.assign(note=list("nAnBn"), more=list("mmmmm")).to_csv(index=False)
    Path("dittos.csv").write_text(dittos.replace("A,m", '"').replace("B", '"'))
    for file, cause in [
        (as_csv(pd.concat([POINTS.set_axis(list("abcde")), greatest])), "sum up the others"),
        (as_csv(POINTS.set_axis(["single", "avg", *["single"] * 3])), "sum up the others"),
        (as_csv(POINTS.set_axis(["LV max", *"abcd"])), "sum up the others"),
        (as_csv(pd.concat([named[:3], mean, named[3:]])), "sum up the others"),
        ("dittos.csv", "ditto"),
    ]:
        with pytest.raises(adhex.BadInputError, match=cause):
            observing(file).check()


def test_a_recording_that_lost_rows_is_refused(local: adhex.Cluster) -> None:
    traces = recorded(local).T
    count = np.arange(len(traces))
    for index in count + 40, 5 * count, count % 7, 0.0002 * count, 0.2 * count:
        for frame in pd.DataFrame(traces, index), pd.DataFrame(traces, index).T:
            assert loss(local, tracing(PLAIN, frame)) < 1e-20
    gappy = pd.DataFrame(traces).drop(index=9)
    for receivers, form in (PLAIN, gappy), (PLAIN, gappy.T), (PLAIN[:1], gappy[0]):
        with pytest.raises(adhex.BadInputError, match="has a gap"):
            tracing(receivers, form).check()


def test_coordinates_from_meshgrid_place_a_field(local: adhex.Cluster, tmp_path: Path) -> None:
    meshes = dict(zip("xyz", np.meshgrid(PLACES, PLACES, PLACES, indexing="ij"), strict=True))
    field = xr.DataArray(SIGMA, {k: (list("ijk"), v) for k, v in meshes.items()}, list("ijk"))
    field = field.isel(j=slice(None, None, -1)).transpose("k", "i", "j")
    file, right = with_coordinates(field, tmp_path / "field.h5"), local.run(cube()).loss
    with h5py.File(tmp_path / "field.h5", "r+") as opened:
        opened.create_group("probe")
        opened["data"].attrs["coordinates"] += " probe"
        held = cube(tissue={"sigma_l": opened["data"]})
    for job in cube(tissue={"sigma_l": field}), cube(tissue={"sigma_l": file}), held:
        assert loss(local, job) == right


@pytest.mark.parametrize("mark", [np.nan, -9999.0])
def test_a_masked_meshgrid_places_a_map(local: adhex.Cluster, tmp_path: Path, mark: float) -> None:
    meshes = np.meshgrid(PLACES, PLACES, PLACES, indexing="ij")
    seen = (meshes[0] > PLACES[0]) & (meshes[1] + meshes[2] > PLACES[1])
    times = np.where(seen, 10 * SIGMA, np.nan)
    places = {
        name: (list("ijk"), np.where(seen, mesh, mark), {"_FillValue": mark})
        for name, mesh in zip("xyz", meshes, strict=True)
    }
    field = xr.DataArray(times, places, list("ijk")).isel(j=slice(None, None, -1)).T
    file, right = with_coordinates(field, tmp_path / "map.h5"), local.run(observing(times)).loss
    with h5py.File(tmp_path / "map.h5") as opened:
        for form in field, file, opened["data"]:
            assert loss(local, observing(form)) == right


def test_unlabelled_points_refuse_only_what_would_count(local: adhex.Cluster) -> None:
    def beside(rows: Any, **sides: Any) -> adhex.Job:
        return observing(xr.DataArray(rows, {k: ("n", v) for k, v in sides.items()}, ["n", "c"]))

    rows, uneven = POINTS.to_numpy(), [1.0, 2, 0, 1, 1]
    right = local.run(observing(rows)).loss
    for sides in {"valid": ["yes"] * 5}, {"valid": [np.nan] * 5}, {"weight": [2.0] * 5}:
        assert local.run(beside(rows, **sides)).loss == right
    assert local.run(observing(np.c_[rows, [2.0] * 5])).loss == pytest.approx(right, rel=1e-12)
    beside(np.c_[rows, uneven], weight=uneven).check()
    without_third = local.run(observing(rows[[0, 1, 3, 4]])).loss
    assert local.run(beside(rows, valid=[*"yynyy"])).loss == without_third
    for sides in {"valid": [1, 1, np.nan, 1, 1]}, {"weight": uneven}:
        with pytest.raises(adhex.BadInputError, match=r"label the columns|does not say"):
            beside(rows, **sides).check()


def test_what_xarray_leaves_of_a_packing_is_used_or_refused(local: adhex.Cluster) -> None:
    stored = (640 * SIGMA).astype("i2")
    stored[2, 3] = -32767
    packed = xr.DataArray(stored, dims=list("xyz"), attrs={"scale_factor": np.float32(0.01)})
    unpacked = xr.decode_cf(packed.to_dataset(name="lat"))["lat"]
    unpacked.encoding["source"] = "lat.nc"
    assert loss(local, observing(unpacked)) == local.run(observing(unpacked.where(stored > 0))).loss
    limited = xr.DataArray(SIGMA, dims=list("xyz"), attrs={"valid_range": [0, 1]})
    observing(limited.where(SIGMA > 0.28, -1)).check()
    with pytest.raises(adhex.BadInputError, match="excludes most"):
        observing(limited.copy(data=10 * SIGMA))


def test_a_read_only_array_that_changes_is_refused() -> None:
    sigma = SIGMA.copy()
    view = sigma[:]
    sigma.flags.writeable = False
    job = cube(tissue={"sigma_l": sigma})
    job.check()
    view += 0.01
    with pytest.raises(adhex.BadInputError, match="have changed"):
        job.check()


def test_replace_keeps_an_image_that_has_gone_meanwhile(tmp_path: Path) -> None:
    image = flipped_image(SIGMA, tmp_path / "sigma.nii")
    job = cube(tissue={"sigma_l": image})
    image.unlink()
    with pytest.raises(adhex.BadInputError, match=re.escape("sigma.nii) has been replaced")):
        job.replace(kind="gradient").replace(tissue={"sigma_l": 0.3}).check()


@pytest.mark.parametrize("folder", ["a.h5:b", "c:unit=s"])
def test_a_folders_name_holds_no_option(local: adhex.Cluster, folder: str) -> None:
    result = local.run(cube())
    result.save(folder)
    assert local.run(f"{folder}/job.json").digest == result.digest
