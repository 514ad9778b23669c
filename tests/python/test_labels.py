"""Shuffled, respelled and decorated inputs give the clean result or a refusal, and never another.

Each draw says whether its input is sound. A sound one must not be refused either.
"""

import re
from pathlib import Path
from typing import Any

import adhex
import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from printed import as_printed
from test_side_columns import as_csv, own_folder  # noqa: F401

SIDE, SPACING = 12, 0.25
CELLS = SPACING * np.arange(SIDE)
PACE = {"center": [0, 0.5, 0], "radius": 0.8, "duration": 2, "amplitude": 1}
SPOTS = np.array([[1, 1, 0], [2, 0.5, 0], [2.5, 2, 0], [0.5, 2.5, 0], [1.5, 1.75, 0], [2, 1.25, 0]])
COUNT = len(SPOTS)
CATHETERS, POLES = np.array(["RV", "RV", "CS", "CS", "CS", "His"]), np.array([1, 2, 1, 2, 3, 1])
MM = {"units": "mm"}
NETCDF_FILL = 9.969209968386869e36
DRAWS = 40


def sheet(kind: str = "gradient", sigma: Any = 0.3, **beat: Any) -> adhex.Job:
    keys = {
        "kind": kind,
        "grid": {"shape": [SIDE, SIDE, 1], "spacing": SPACING},
        "time": {"dt": 0.04, "steps": 400, "trace_interval": 0.4},
        "tissue": {"sigma_l": sigma, "sigma_t": 0.15},
        "beat": [{"stimulus": [PACE]} | beat],
    }
    return adhex.Job(keys)


def pick(random: np.random.Generator, *options: Any) -> Any:
    return options[random.integers(len(options))]


def as_netcdf(array: xr.DataArray, letters: bool = False) -> str:
    """As netCDF lays it out. With `letters`, a list of names is a matrix of single letters."""
    path = f"array-{len(list(Path().iterdir()))}.nc"
    with h5py.File(path, "w") as file:
        file.attrs["_NCProperties"] = "version=2"
        for name, one in [*array.coords.items(), ("values", array)]:
            data = one.data.astype("S") if one.dtype.kind in "OU" else one.data
            if letters and data.dtype.kind == "S":
                data = np.ascontiguousarray(data).view("S1").reshape(len(data), -1)
            file[name] = data
            file[name].attrs.update(one.attrs)
        for dim in array.dims:
            if dim not in file:
                file.create_dataset(dim, array.sizes[dim], float)
            file[dim].make_scale(dim)
        others = [name for name in array.coords if name not in array.dims]
        for name, one in [*((name, array[name]) for name in others), ("values", array)]:
            for dimension, dim in zip(file[name].dims, one.dims, strict=False):
                dimension.attach_scale(file[dim])
        file["values"].attrs["coordinates"] = " ".join(map(str, others))
    return f"{path}:values"


def in_any_form(random: np.random.Generator, array: xr.DataArray) -> Any:
    form = random.integers(3)
    name = as_netcdf(array, letters=bool(random.integers(2))) if form else ""
    return h5py.File(name.partition(":")[0])["values"] if form == 2 else name or array


def check(local: adhex.Cluster, job: Any, right: float, sound: bool, what: Any) -> None:
    """Every fourth result is saved, and must come out the same from its folder."""
    try:
        result = local.run(job())
    except adhex.BadInputError as error:
        if not sound:
            return
        if not re.search('it has "(gain|kind) = ', str(error)):  # Those need a description.
            pytest.fail(f"{what} is refused: {error}")
        result = local.run(as_printed(job(), gain=1))
    assert result.loss == pytest.approx(right, rel=1e-6, abs=1e-12), what
    if what[0] % 4 == 0:
        result.save(folder := f"saved-{what[0]}")
        assert local.run(f"{folder}/job.json").digest == result.digest, what


def drawn_names(random: np.random.Generator) -> tuple[dict[str, Any], dict[str, Any], bool]:
    """The receivers' columns, the traces' lists in the same order, and whether those agree."""
    poles = [f"{catheter} {pole}" for catheter, pole in zip(CATHETERS, POLES, strict=True)]
    names = pick(
        random,
        poles,
        ["RV apex", "LV base", "His", "Inf", "septum", "ostium"],
        ["A'1", "A1", "A'2", "A2", "B1", "A10"],
        [f"CS {2 * i + 1}-{2 * i + 2}" for i in range(COUNT)],
    )
    respell, sound = pick(
        random,
        (str, True),
        (str.upper, True),
        (lambda name: name.replace(" ", "_").replace("-", "."), True),
        (lambda name: name.replace(" ", ""), True),
        (lambda name: f"V_{name} (mV)", True),
        (
            lambda name: name.replace("1", "01") if "10" not in name and "11" not in name else name,
            True,
        ),
        (lambda name: " ".join(name.split()[::-1]), True),
        (lambda name: name[::2] + str(len(name)), False),
        (lambda name: name + "x" if name == names[2] else name, False),
        (lambda name: names[0] if name == names[1] else name, False),
        (lambda name: f"{name} {'uni' if name < 'D' else 'bi'}", False),
    )
    labels = [respell(name) for name in names]
    pair = {"catheter": CATHETERS, "pole": POLES}
    ids, (row, col) = random.permutation(COUNT) * 3 + 11, np.divmod(np.arange(COUNT), 3)
    column = pick(random, "name", "label", "site", "Electrode")
    return pick(  # type: ignore[no-any-return]
        random,
        *[({column: names}, {pick(random, "name", "lead", "channel"): labels}, sound)] * 5,
        (pair, pair, True),
        (pair, {"lead": poles}, True),
        (
            {"pole": POLES, "catheter": CATHETERS},
            {"name": [" ".join(n.split()[::-1]) for n in poles]},
            True,
        ),
        ({column: poles}, pair, True),
        (
            pair | {"side": list("LLLRRR")},
            {"name": np.char.add(list("LLLRRR"), [f"-{n}" for n in poles])},
            True,
        ),
        (
            {column: [f"CS {2 * i + 1}-{2 * i + 2}" for i in range(COUNT)]},
            {"name": [f"CS{i}" for i in range(COUNT)]},
            False,
        ),
        ({"id": ids}, {"channel": ids}, True),
        ({"sensor": ids}, {"sensor": ids}, False),
        ({"pin": ids}, {"name": [f"ch{i}" for i in ids]}, False),
        ({"pin": ids}, {"channel": ids + (ids == ids.max())}, False),
        ({"row": row, "col": col}, {"col": col, "row": row}, True),
        (
            {"row": row, "col": col},
            {"name": [f"r{r}c{c}" for r, c in zip(row, col, strict=True)]},
            False,
        ),
        (
            {column: names},
            {"name": [f"{n}?"[1:] + "q" for n in names], "reference": np.roll(names, 1)},
            False,
        ),
    )


def drawn_recording(random: np.random.Generator, traces: Any, lists: dict[str, Any]) -> Any:
    """A column for each receiver, under those lists."""
    form = random.integers(4)
    if len(lists) == 1 and form < 2:
        frame = pd.DataFrame(traces, columns=next(iter(lists.values())))
        if form == 0:
            return pick(random, frame, frame.T) if frame.columns.dtype.kind != "i" else frame
        return as_csv(frame, index=frame.columns.dtype.kind == "i" or bool(random.integers(2)))
    if form == 0:
        levels = pd.MultiIndex.from_arrays(list(lists.values()), names=list(lists))
        return pick(random, pd.DataFrame(traces, columns=levels), pd.DataFrame(traces.T, levels))
    further = {
        "kind": ["uni"] * COUNT,
        "gain": random.random(COUNT),
        "channel": range(1, COUNT + 1),
    }
    sides = {name: one for name, one in further.items() if random.integers(2)} | lists
    coords = {name: ("channel", np.array(one)) for name, one in sides.items()}
    array = xr.DataArray(
        traces, coords | {"time": 0.4 * np.arange(len(traces))}, ["time", "channel"]
    )
    return in_any_form(random, pick(random, array, array.T))


@pytest.mark.parametrize("seed", [0, 1, 2, 111, 125])
def test_traces_reach_their_receivers_or_are_refused(local: adhex.Cluster, seed: int) -> None:
    random = np.random.default_rng(seed)
    traces = local.run(sheet("forward", receivers=SPOTS)).traces().T[::10]
    for draw in range(DRAWS):
        columns, lists, sound = drawn_names(random)
        further = {
            "no": np.arange(1, COUNT + 1),
            "type": "uni",
            "impedance": random.integers(90, 130, COUNT),
            "depth": random.random(COUNT),
        }
        columns = columns | {name: one for name, one in further.items() if random.integers(3) == 0}
        table = pd.DataFrame(SPOTS, columns=list("xyz")).assign(**columns)
        table = table[random.permutation(table.columns)].iloc[random.permutation(COUNT)]
        receivers = pick(random, table, as_csv(table, index=bool(random.integers(2))))
        order = random.permutation(COUNT)
        lists = {name: np.array(one)[order] for name, one in lists.items()}
        recording = drawn_recording(random, traces[:, order], lists)
        beat = {"receivers": receivers, "observed_traces": recording}
        check(local, lambda beat=beat: sheet(**beat), 0, sound, (draw, table, lists, recording))


def drawn_places(random: np.random.Generator) -> tuple[Any, Any]:
    """x and y for each row and column of a camera, all within the sheet."""
    row, col = np.meshgrid(CELLS, CELLS, indexing="ij")
    turned = (col - 1.375 + 1j * (row - 1.375)) * 0.7 * np.exp(1j * random.uniform(0, 6))
    return pick(  # type: ignore[no-any-return]
        random,
        (col, row),
        (row, col[:, ::-1]),
        (1.375 + turned.real, 1.375 + turned.imag),
        (0.8 * col + 0.1 * row, row),
        (col**2 / 3, row),
        (col[:, random.permutation(SIDE)], row),
    )


@pytest.mark.parametrize("seed", range(3))
def test_a_map_is_read_as_its_points_or_refused(local: adhex.Cluster, seed: int) -> None:
    random, dims = np.random.default_rng(seed), ("row", "col")
    for draw in range(DRAWS):
        (x, y), times = drawn_places(random), random.uniform(2, 9, (SIDE, SIDE))
        seen = np.hypot(x - 1.4, y - 1.4) < pick(random, 9, 1.5, 1.2)
        valid = random.random(seen.shape) < pick(random, 1, 0.8)
        right = local.run(sheet(observed=np.stack([x, y, 0 * x, times], -1)[seen & valid])).loss
        *names, sound = pick(
            random,
            ("x", "y", True),
            ("X", "pos_y", True),
            ("lon", "lat", False),
            ("xc", "yc", False),
        )
        factor, unit = pick(random, (1, MM), (1000, {"units": "um"}))
        fill, marks = pick(random, (np.nan, {}), (NETCDF_FILL, {}), (-1.0, {"_FillValue": -1.0}))
        coords: dict[str, Any] = {}
        for name, mesh in zip(names, (factor * x, factor * y), strict=True):
            coords[name] = dims, np.where(seen, mesh, fill), unit | marks
            if not np.ptp(mesh, axis=0).any() and random.integers(2):
                coords[name] = "col", mesh[0], unit
        if not valid.all():
            flag, inverted, is_clear = pick(
                random,
                ("valid", False, True),
                ("lat_ok", False, True),
                ("rejected", True, True),
                ("flag", True, False),
                ("weight", False, False),
            )
            coords[flag], sound = (dims, (valid ^ inverted).astype("u1")), sound and is_clear
        array = xr.DataArray(np.where(seen, times + 50 * ~valid, np.nan), coords, dims)
        if random.integers(5) == 0:
            array = array.stack(n=dims).drop_vars(["n", *dims])
        observed = in_any_form(random, pick(random, array, array.T))
        check(local, lambda one=observed: sheet(observed=one), right, sound, (draw, array))


@pytest.mark.parametrize(
    ("heading", "yes", "no", "sound"),
    [
        ("LAT valid", 1, 0, True),
        ("isValid", "TRUE", "FALSE", True),
        ("Use in map (1 = yes)", 1, 0, True),
        ("excluded", 0, 1, True),
        ("Bad point", "", "yes", True),
        ("not_valid", "no", "yes", True),
        ("Status", "Accepted", "Rejected", True),
        ("remark", "", "rejected", True),
        ("LAT weight", 1, 0, True),
        ("Point (valid)", 1, 0, True),
        ("flag (0 = good, 1 = bad)", 0, 1, True),
        ("valid (0 = no, 1 = yes)", 1, 0, True),
        ("valid (0 = yes)", 0, 1, False),
        ("contact ok", 1, -1, False),
        ("contact ok", 255, 0, False),
        ("remark", "fine", "bad contact", False),
        ("flag", 0, 1, False),
        ("QC", 1, 4, False),
        ("contact ok", 1, 0, False),
        ("rel. weight", 1, 0, False),
        ("reject", "", "x", False),
        ("LATValid", 1, 0, False),
        ("outliers", 0, 1, False),
        ("exclusion", 0, 1, False),
        ("State", "Used", "Not used", False),
        ("qc", "pass", "fail", False),
        ("flag", "", "x", False),
        ("reject reason", "", "noise", False),
    ],
)
def test_a_flag_is_used_or_refused(
    local: adhex.Cluster, heading: str, yes: Any, no: Any, sound: bool
) -> None:
    good = np.arange(COUNT) % 3 > 0
    points = pd.DataFrame(SPOTS, columns=list("xyz")).assign(lat=np.where(good, 5, 9))
    right, flags = local.run(sheet(observed=points[good])).loss, np.where(good, yes, no)
    table = points.assign(
        **{heading: flags, "P-P": 1.5 + good, "P-P valid": ~good, "quality": range(COUNT)}
    )
    side = {heading: ("n", flags)}
    listed = xr.DataArray(points.lat, {a: ("n", points[a], MM) for a in "xyz"} | side, ["n"])
    labelled = xr.DataArray(points.to_numpy(), side | {"c": list(points)}, ["n", "c"])
    for number, form in enumerate([listed, table, as_csv(table, index=False), labelled]):
        check(local, lambda form=form: sheet(observed=form), right, sound, (number, form))


def test_places_and_flags_beside_traces_are_used(local: adhex.Cluster) -> None:
    traces = local.run(sheet("forward", receivers=SPOTS)).traces()[:, ::10]
    order, good = [3, 0, 5, 1, 2, 4], np.arange(COUNT) != 2
    places = {axis: ("n", SPOTS[order, i]) for i, axis in enumerate("xy")}
    placed = xr.DataArray(traces[order], places, ["n", "time"])
    spoiled = traces + ~good[:, None]
    table = pd.DataFrame(SPOTS, columns=list("xyz"))
    for number, (receivers, recording, sound) in enumerate(
        [
            (SPOTS, placed, True),
            (SPOTS, placed.assign_coords(x=placed.x + 0.3), False),
            (SPOTS, xr.DataArray(spoiled, {"valid": ("n", good)}, ["n", "time"]), True),
            (SPOTS, xr.DataArray(spoiled, {"weight": ("n", 1.0 * good)}, ["n", "time"]), False),
            (table.assign(valid=good), spoiled, True),
            (table.assign(weight=1.0 * good), spoiled, False),
            (
                table.assign(name=list("ABCDEF")),
                placed.expand_dims(beat=1).assign_coords(name=("n", list("DAFBCE"))),
                True,
            ),
        ]
    ):
        beat = {"receivers": receivers, "observed_traces": recording}
        check(local, lambda beat=beat: sheet(**beat), 0, sound, (number, recording))
    as_text = pd.DataFrame(traces).add_prefix("t").sort_index(axis=1)
    with pytest.raises(adhex.BadInputError, match='"t19" before "t2"'):
        sheet(receivers=SPOTS, observed_traces=as_text).check()
    np.savetxt("titled.txt", traces[order].T, header="channels are D, A, F, B, C and E today")
    job = as_printed(sheet(receivers=table.assign(name=[*"ABCDEF"]), observed_traces="titled.txt"))
    with pytest.raises(adhex.BadInputError, match="title has the receivers' names"):
        job.check()


@pytest.mark.parametrize(
    ("names", "headings", "sound"),
    [
        ("RV+ RV- LV+ LV- CS+ CS-", "V_{}", True),
        ("A1 A1* A2 A2* A3 A3*", "V_{}", True),
        ("d1.05 d1.5 d2.05 d2.5 d3.05 d3.5", "V_{}", True),
        ("RV-LV LV-RV CS-His His-CS A-B B-A", "V_{}", True),
        ("1-2 3-4 5-6 7-8 9-10 11-12", "X{}", True),
        ("1 2 3 4 5 6", "apex_1 base_2 RV_3 LV_4 septum_5 free_6", False),
        ("1 2 3 4 5 6", "ch1_apex ch2_base ch3_RV ch4_LV ch5_septum ch6_free", False),
        ("1 2 3 4 5 6", "ch10 ch1 ch12 ch11 ch3 ch2", False),
        ("E1 E0 E3 E2 E5 E4", "ch2 ch1 ch4 ch3 ch6 ch5", False),
    ],
)
def test_traces_that_were_swapped_in_pairs(
    local: adhex.Cluster, names: str, headings: str, sound: bool
) -> None:
    traces = local.run(sheet("forward", receivers=SPOTS)).traces().T[::10]
    receivers = pd.DataFrame(SPOTS, columns=list("xyz")).assign(name=names.split())
    labels = [*map(headings.format, names.split())] if sound else headings.split()
    swapped = pd.DataFrame(traces, columns=labels).iloc[:, np.arange(COUNT) ^ 1]
    check(local, lambda: sheet(receivers=receivers, observed_traces=swapped), 0, sound, (1, labels))


def test_an_attribute_may_name_the_traces(local: adhex.Cluster) -> None:
    traces = local.run(sheet("forward", receivers=SPOTS)).traces().T[::10]
    receivers = pd.DataFrame(SPOTS, columns=list("xyz")).assign(name=list("ABCDEF"))
    attributes = {"channel_names": list("FEDCBA")}
    with h5py.File("traces.h5", "w") as file:
        file.create_dataset("v", data=traces[:, ::-1]).attrs.update(attributes)
    labelled = xr.DataArray(traces[:, ::-1], dims=["time", "n"], attrs=attributes)
    stale = labelled[:, ::-1]
    for form in stale, as_netcdf(stale):
        with pytest.raises(adhex.BadInputError, match="do not match"):
            sheet(receivers=receivers, observed_traces=form).check()
    labelled = stale.assign_coords(n=list("ABCDEF"))
    with h5py.File("traces.h5") as file:
        for number, form in enumerate(["traces.h5", file["v"], labelled]):
            beat = {"receivers": receivers, "observed_traces": form}
            check(local, lambda beat=beat: sheet(**beat), 0, True, (4 * number, form))
    edited = labelled.assign_attrs(history=["filtered", "cut"])
    assert local.run(as_printed(sheet(receivers=receivers, observed_traces=edited))).loss < 1e-20


def test_coordinates_are_found_in_the_groups_above(local: adhex.Cluster) -> None:
    times = np.random.default_rng(0).uniform(2, 9, (SIDE, SIDE))
    with h5py.File("map.h5", "w") as file:
        file["x"], file["y"] = np.meshgrid(CELLS, CELLS)
        file.create_dataset("beats/first/lat", data=times.T).attrs["coordinates"] = "x y"
    right = local.run(sheet(observed=times)).loss
    with h5py.File("map.h5") as file:
        for form in "map.h5:beats/first/lat", file["beats/first/lat"]:
            assert local.run(sheet(observed=form)).loss == right


def test_a_map_is_refused_for_places_that_would_be_passed_over() -> None:
    times, dims = np.random.default_rng(0).uniform(2, 9, (SIDE, SIDE)), ("x", "y")
    x, y = np.meshgrid(CELLS, CELLS, indexing="ij")
    u, v = (dims, 0.9 * x + 0.1 * y, MM), (dims, 0.9 * y + 0.1 * x, MM)
    counted, placed = dict.fromkeys(dims, range(SIDE)), dict.fromkeys(dims, CELLS)
    beats = xr.DataArray([times, times + 1], placed | {"beat": [1, 2]}, ["beat", *dims])
    sheet(observed=xr.DataArray(times, dims=["nx", "ny"])).check()
    for form, cause in [
        (xr.DataArray(times, dims=["ny", "nx"]), '"ny" comes before "nx"'),
        (xr.DataArray(times, counted | {"xc": u, "yc": v}, dims), '"xc" may place'),
        (xr.DataArray(times, placed | {"x_world": u, "y_world": v}, dims), "turned or curved"),
        (beats.stack(n=["beat", *dims]), "several beats"),
    ]:
        with pytest.raises(adhex.BadInputError, match=cause):
            sheet(observed=form).check()


def test_a_refusal_lists_both_sides_names() -> None:
    receivers = pd.DataFrame(SPOTS[:2], columns=list("xyz")).assign(name=["RV apex", "LV base"])
    traces = pd.DataFrame(np.ones((40, 2)), columns=["LVB", "RVA"])
    with pytest.raises(adhex.BadInputError, match=r'"LVB", "RVA".*"RV apex", "LV base".*"name"'):
        sheet(receivers=receivers, observed_traces=traces).check()


def test_a_field_lies_by_its_coordinates_or_is_refused(local: adhex.Cluster) -> None:
    sigma = np.random.default_rng(0).uniform(0.2, 0.4, (SIDE, SIDE))
    right = local.run(sheet(sigma=sigma, observed=3.0)).loss
    x, y = np.meshgrid(CELLS, CELLS, indexing="ij")
    dims, named = ("i", "j"), xr.DataArray(sigma, {"x": CELLS, "y": CELLS})
    shuffled = pd.DataFrame(sigma).add_prefix("y").sort_index(axis=1)
    for number, (field, sound) in enumerate(
        [
            (named.assign_coords(distance=(("x", "y"), x + y), mask=(("x", "y"), x > 1)), True),
            (xr.DataArray(sigma, {"i": range(SIDE), "z": (dims, 0 * x)}, dims), True),
            (xr.DataArray(sigma, {"region": (dims, 1 + (x > 1))}, dims), True),
            (pd.DataFrame(sigma, CELLS, CELLS), True),
            (xr.DataArray(sigma.T, {"x": (dims, y + x / 99), "y": (dims, x)}, dims), False),
            (xr.DataArray(sigma.T, {"north": CELLS, "east": CELLS}), False),
            (xr.DataArray(sigma, {"i": range(SIDE)}, dims)[::-1], False),
            (named.where(x > 1, 9).assign_coords(valid=(("x", "y"), x > 1)), False),
            (pd.DataFrame(sigma)[::-1], False),
            (pd.DataFrame(sigma, CELLS, CELLS)[::-1], False),
            (named.assign_coords(y=CELLS.astype(str))[:, ::-1], True),
            (shuffled, False),
            (as_csv(shuffled, index=False), False),
        ]
    ):
        check(
            local, lambda one=field: sheet(sigma=one, observed=3.0), right, sound, (number, field)
        )
