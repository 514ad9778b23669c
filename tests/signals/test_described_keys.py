"""Any key of a description, on any kind of input in any format, does what the manual says or is
refused. Each input is stored so that only the key's effect gives the clean loss."""

import itertools
from pathlib import Path

import adhex
import h5py
import nibabel
import numpy as np
import pandas as pd
import pytest
import scipy.io
import xarray as xr
from lead_jobs import POSITIONS, TWELVE, sheet

_random = np.random.default_rng(0)
PLACES = np.c_[_random.uniform(0.5, 4.5, (9, 2)), np.zeros(9)]
TIMES = _random.uniform(2, 9, 9)
MAP = np.linspace(1, 14, 480).reshape(24, 20)
_numbers = itertools.count()

# A description, and how it has the positions and the values stored.
KEYS = {
    "unit": ({"unit": "cm"}, 0.1, 1, 0),
    "frame": ({"frame": "LPS"}, [-1, -1, 1], 1, 0),
    "time_unit": ({"time_unit": "s"}, 1, 1e-3, 0),
    "gain": ({"gain": 0.5}, 1, 2, 0),
    "offset": ({"offset": -1}, 1, 1, 1),
    "rate": ({"rate": 500}, 1, 2, 0),
    "level": ({"level": 50}, 1, 2, 0),
    "order": ({"order": "receivers"}, 1, 1, 0),
}
OF_PLACES, OF_TIMES = {"unit", "frame"}, {"time_unit", "gain", "offset"}


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    return pd.DataFrame(run(sheet()).signals().T, columns=TWELVE)


@pytest.fixture(autouse=True)
def own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def new(suffix):
    return f"file{next(_numbers)}.{suffix}"


def as_text(table, *head):
    Path(name := new("csv")).write_text("\n".join([*head, table.to_csv(index=False, header=False)]))
    return name


def as_dataset(values, beside=(), **attributes):
    with h5py.File(name := new("h5"), "w") as file:
        file.update(beside)
        file.create_dataset("values", data=values).attrs.update(attributes)
    return f"{name}:values"


def plain(values, **attributes):
    np.savez(name := new("npz"), values=values, **attributes)
    scipy.io.savemat(matlab := new("mat"), {"values": values} | attributes)
    yield from (f"{name}:values", f"{matlab}:values", as_dataset(values, **attributes))
    yield xr.DataArray(values, attrs=attributes)


def rows(places, change, unit):
    values = np.c_[PLACES * places, change(TIMES)]
    table = pd.DataFrame(values, columns=[*"xyz", "lat"])
    yield from (table, as_text(table, "x,y,z,lat"), *plain(values), *plain(values, units=unit))


def scattered(places, change, unit):
    coordinates = dict(zip("xyz", (PLACES * places).T, strict=True))
    for said in {}, {"units": unit}:
        yield as_dataset(change(TIMES), coordinates, coordinates="x y z", **said)
        along = {name: ("point", one) for name, one in coordinates.items()}
        yield xr.DataArray(change(TIMES), along, "point", attrs=said)


def placed_map(places, change, unit):
    x, y, _ = np.ones(3) * places
    axes = {"x": x * 0.25 * np.arange(24), "y": y * 0.25 * np.arange(20)}
    yield xr.DataArray(change(MAP), axes, attrs={"units": unit})
    meshes = dict(zip("xy", np.meshgrid(*axes.values(), indexing="ij"), strict=True))
    yield as_dataset(change(MAP), meshes, coordinates="x y")


def bare_map(_, change, unit):
    image = nibabel.Nifti1Image(change(MAP), np.diag([0.25, 0.25, 0.25, 1]))
    nibabel.save(image, name := new("nii"))
    yield from (name, change(MAP), *plain(change(MAP), units=unit))


def electrodes(places, *_):
    table = pd.DataFrame(np.multiply(POSITIONS, places), columns=[*"xyz"])
    yield from (table, as_text(table, "x,y,z"), *plain(table.to_numpy()))


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize(
    ("forms", "obeyed"),
    [
        (rows, OF_PLACES | OF_TIMES),
        (scattered, OF_PLACES | OF_TIMES),
        (placed_map, OF_PLACES | OF_TIMES),
        (bare_map, OF_TIMES),
        (electrodes, OF_PLACES),
    ],
)
def test_a_key_is_obeyed_or_refused(run, ecg, forms, obeyed, key):
    def job(given):
        if forms is electrodes:
            return sheet(signals={"positions": given}, observed_signals=0.9 * ecg)
        return sheet(observed=given)

    clean = run(job(next(forms(1, lambda values: values, "ms")))).loss
    keys, places, factor, shift = KEYS[key]
    for data in forms(places, lambda values: factor * values + shift, keys.get("time_unit", "ms")):
        if key in obeyed:
            assert run(job({"data": data} | keys)).loss == pytest.approx(clean, rel=1e-6), data
        else:
            with pytest.raises(adhex.BadInputError, match=f"key {key} has no meaning"):
                job({"data": data} | keys).check()


def test_a_files_own_frame_and_unit_count_for_any_points(run):
    clean = pytest.approx(run(sheet(observed=np.c_[PLACES, TIMES])).loss)
    assert run(sheet(observed=as_dataset(np.c_[PLACES / 10, TIMES], units="cm"))).loss == clean
    turned = PLACES * [-1, -1, 1]
    beside = dict(zip("xyz", turned.T, strict=True))
    for name in (
        as_dataset(TIMES, beside, coordinates="x y z", CoordinateSystem="LPS"),
        as_dataset(np.c_[turned, TIMES], units="ms", CoordinateSystem="LPS"),
    ):
        with pytest.raises(adhex.BadInputError, match="are in LPS"):
            sheet(observed=name).check()
        assert run(sheet(observed={"data": name, "frame": "LPS"})).loss == clean


def test_counted_samples_do_not_overrule_a_rate(run, ecg):
    slow = ecg[::2].to_numpy()
    counted = pd.DataFrame(slow).reset_index()
    header = ",".join(["time", *TWELVE])
    Path(as_text(counted, header)).rename("ecg_500Hz.csv")
    coordinates = {"time": np.arange(len(slow)), "lead": TWELVE}
    for data in (
        as_text(counted, "# fs = 500", header),
        "ecg_500Hz.csv",
        xr.DataArray(slow, coordinates, attrs={"fs": 500}),
        {"data": as_text(counted, header), "rate": 500},
    ):
        job = sheet(observed_signals=data)
        with pytest.raises(adhex.BadInputError, match=r"500 ?Hz"):
            job.check()
        assert run(job.replace(time={"trace_interval": 2})).loss < 1e-20, data


def test_skip_is_refused_if_it_may_count_text(run, ecg):
    def job(skip, *under):
        data = as_text(ecg, ",".join(TWELVE), *(",".join(row) for row in under))
        return sheet(observed_signals={"data": data, "skip": skip, "rate": 1000, "unit": "mV"})

    units, settings = ["mV"] * 12, ["1000"] * 12
    for skip, *under in (1, units), (1, ["# ECG"]), (2, units, settings), (2, settings, ["# ECG"]):
        with pytest.raises(adhex.BadInputError, match="may or may not count"):
            job(skip, *under).check()
    assert run(job(0, units)).loss == run(job(1, units, settings)).loss == 0
    points = as_text(pd.DataFrame(np.c_[PLACES, TIMES]), "x,y,z,lat", "mm,mm,mm,ms")
    with pytest.raises(adhex.BadInputError, match="may or may not count"):
        sheet(observed={"data": points, "skip": 1}).check()


@pytest.mark.parametrize("keys", [{"time_unit": "s"}, {"level": 50}, {"gain": 1000}])
@pytest.mark.parametrize("key", ["observed_apd", "observed_repolarisation"])
def test_a_described_image_still_orients_once_it_is_replaced(run, key, keys):
    tissue = np.ones((24, 20, 1), bool)
    tissue[16:, 12:] = False
    affine = np.array([[-0.25, 0, 0, 5.75], [0, 0.25, 0, 0], [0, 0, 0.25, 0], [0, 0, 0, 1]])
    nibabel.save(nibabel.Nifti1Image(np.where(tissue, 0.2, np.nan)[::-1], affine), "late.nii")
    first = sheet(**{key: {"data": "late.nii"} | keys}).replace(grid={"mask": tissue[::-1]})
    beat = {"stimulus": first.keys["beat"][0]["stimulus"]}
    times = run(first.replace(kind="forward", beat=[beat])).activation(0)
    assert np.isnan(times[~tissue]).all() and np.isfinite(times[:8, 12:]).any()
