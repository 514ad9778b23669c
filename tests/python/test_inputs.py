"""Whatever describes a value in memory is used or refused, and a job never changes afterwards."""

import json
from pathlib import Path
from typing import Any

import adhex
import numpy as np
import pandas as pd
import pint
import pytest
import xarray as xr
from harness import adhex_json
from sheet import sheet
from tiny import SHAPE, SIGMA_L, tiny_job

UNITS: Any = pint.UnitRegistry()
POINTS = pd.DataFrame(
    {"x": [0.5, 1.0, 1.25], "y": [0.1, 0.4, 0.25], "z": 0.0, "lat": [2, 3, 4.5], "mV": [1, 9, 4]}
)


def observing(observed: Any) -> adhex.Job:
    return adhex.Job(tiny_job()).replace(beat=[tiny_job()["beat"][0] | {"observed": observed}])


def test_a_job_keeps_the_values_that_it_was_made_with(local: adhex.Cluster) -> None:
    keys = tiny_job(tissue={"sigma_l": SIGMA_L.copy(), "sigma_t": 0.1})
    job, digest = adhex.Job(keys), local.run(keys).digest
    derived = job.replace(name="derived")
    keys["tissue"]["sigma_l"] *= 0.5
    keys["beat"][0]["stimulus"][0]["hi"][0] = 1
    derived.keys["tissue"]["sigma_t"] = 0.05
    assert local.run(job).digest == digest
    assert len({digest, local.run(keys).digest, local.run(derived).digest}) == 3


def test_arrays_that_cannot_change_are_not_copied(job: Path) -> None:
    mapped = np.load(job.parent / "sigma_l.npy", mmap_mode="r")
    spread = np.broadcast_to(np.ones(1024), (1024,) * 3)
    tissue = adhex.Job({"tissue": {"sigma_l": mapped, "sigma_t": spread}}).keys["tissue"]
    assert np.shares_memory(tissue["sigma_l"], mapped)
    assert tissue["sigma_t"].strides == spread.strides
    assert not np.may_share_memory(tissue["sigma_t"], spread)


@pytest.mark.parametrize(
    "table",
    [
        POINTS,
        POINTS[["mV", "y", "x", "z", "lat"]],
        POINTS.set_index(["y", "x"]),
        POINTS.assign(lat=POINTS.lat / 1000).rename(columns={"lat": "lat (s)"}),
        POINTS.assign(name=["a", "b", None]).convert_dtypes(),
        POINTS[["y", "x", "z", "lat"]].to_records(index=False),
        pd.DataFrame(POINTS.to_numpy()[:, :4]),
        xr.DataArray(POINTS[["y", "lat", "x", "z"]]),
    ],
)
def test_a_table_is_read_by_its_headings(local: adhex.Cluster, table: Any) -> None:
    right = local.run(observing(POINTS.to_numpy()[:, :4])).loss
    assert local.run(observing(table)).loss == pytest.approx(right, rel=1e-12)


def test_axes_and_units_are_used(local: adhex.Cluster) -> None:
    job = adhex.Job(tiny_job())
    named = xr.DataArray(10 * SIGMA_L, dims=["x", "y", "z"], attrs={"units": "mS/cm"})
    placed = named.assign_coords(
        {a: 0.25 * np.arange(n) for a, n in zip("xyz", SHAPE, strict=True)}
    )
    beats = tiny_job()["beat"]
    beats[0]["observed"] = beats[0]["observed"] / 1000 * UNITS.s
    beats[1]["stimulus"][0]["lo"] = pd.Series({"z": 0, "y": 0, "x": 1})
    fibres = np.broadcast_to([0.1, 0.9, 0.3], (*SHAPE, 3))
    labelled = xr.DataArray(fibres, dims=["x", "y", "z", "c"], coords={"c": ["fz", "fx", "fy"]})
    for changes in (
        {"tissue": {"fibres": labelled}},
        {"tissue": {"sigma_l": named.transpose("z", "x", "y")}},
        {"tissue": {"sigma_l": placed[::-1]}},
        {"tissue": {"sigma_l": 10 * SIGMA_L * UNITS("mS/cm"), "sigma_t": 1 * UNITS("mS/cm")}},
        {"grid": {"spacing": [250] * 3 * UNITS.um}, "time": {"dt": 50 * UNITS.us}},
        {"model": {"chi": 1400 / UNITS.cm, "cm": 1 * UNITS("uF/cm^2")}},
        {"beat": beats},
    ):
        assert local.run(job.replace(**changes)).loss == pytest.approx(local.run(job).loss, 1e-12)


class Variable:
    """As the package netCDF4 has them."""

    dimensions = ("z", "y", "x")

    def __array__(self, dtype: Any = None, copy: Any = None) -> Any:
        return SIGMA_L


def test_what_cannot_be_used_is_refused() -> None:
    packed_table = pd.DataFrame(SIGMA_L[..., 0])
    packed_table.attrs["scale_factor"] = 0.1
    for bad in (SIGMA_L * UNITS.ms, 0.2 * UNITS.mm, Variable(), packed_table, {0.2}):
        with pytest.raises(adhex.BadInputError, match="sigma_l"):
            adhex.Job(tiny_job()).replace(tissue={"sigma_l": bad}).check()


def test_job_files_are_read_as_the_command_reads_them(job: Path) -> None:
    twin = job.with_suffix(".JSON")
    twin.write_text(json.dumps(adhex.Job.load(job).keys))
    assert adhex.Job.load(twin).check() == adhex.Job.load(job).check()
    twin.write_text('{"kind": "fit", "kind": "forward"}')
    with pytest.raises(adhex.BadInputError, match="twice"):
        adhex.Job.load(twin)


def test_a_result_runs_again_and_is_saved_with_its_inputs(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    result = local.run(observing(POINTS).replace(tissue={"sigma_l": 10 * SIGMA_L * UNITS("mS/cm")}))
    assert local.run(result.job).digest == result.digest
    result.save(tmp_path / "saved")
    np.testing.assert_array_equal(np.load(tmp_path / "saved/activation_0.npy"), result.activation())
    again = adhex_json("run", tmp_path / "saved/job.json", "--out", tmp_path / "again")
    assert again["digest"] == result.digest
    with pytest.raises(adhex.BadInputError, match="exists"):
        result.save(tmp_path / "saved")
    assert local.submit(result.job).result().digest == result.digest


def test_a_fit_continues_from_a_result_as_from_its_folder(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 1}
    job = adhex.Job(tiny_job(kind="fit", fit=fit))
    first = local.run(job)
    first.save(tmp_path / "first")
    second = local.run(job.replace(fit={"continue_from": first}))
    assert second.loss < first.loss
    assert local.run(job.replace(fit={"continue_from": tmp_path / "first"})).digest == second.digest
    second.save(tmp_path / "second")
    assert local.run(tmp_path / "second/job.json").digest == second.digest


def test_a_fit_continues_the_sources_of_a_result(local: adhex.Cluster) -> None:
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 2}
    pulse = {"center": [0.1, 0.1, 0], "radius": 1, "duration": 1, "amplitude": 1, "pinned": False}
    beat = tiny_job()["beat"][0] | {"stimulus": [pulse]}
    job = adhex.Job(tiny_job(kind="fit", fit=fit | {"screen": False}, beat=[beat]))
    first = local.run(job)
    (source,) = first.sources()
    assert source["center"] != source["first_center"]
    second = local.run(job.replace(fit={"continue_from": first}))
    assert second.sources()[0]["first_center"] == source["center"]


@pytest.mark.parametrize("in_lists", [True, False])
def test_a_site_that_moved_far_is_taken_up_from_a_result(
    local: adhex.Cluster, in_lists: bool
) -> None:
    needle = {"center": [3, 3, 0], "radius": 0.5, "duration": 2, "amplitude": 1}
    truth = adhex.Job(sheet(beat=[{"stimulus": [needle]}]))
    given = needle | {"center": [4.4, 3, 0]}
    beat = {"observed": local.run(truth).activation(), "stimulus": [given] if in_lists else given}
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.5, 2]}, "iterations": 10}
    job = adhex.Job(sheet(kind="fit", fit=fit, beat=[beat] if in_lists else beat))
    last = local.run(job)
    assert last.sources()[0]["center"][0] < 3.4
    for _ in range(2):
        again = local.run(job.replace(fit={"continue_from": last, "iterations": 1}))
        assert again.sources()[0]["first_center"] == last.sources()[0]["center"]
        last = again


def test_a_fit_in_velocities_gives_its_trust_and_error_bars(local: adhex.Cluster) -> None:
    fit = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.2, 0.6]}, "iterations": 3}
    along = np.full(SHAPE, 40.0) * UNITS("cm/s")
    tissue = {"velocity_l": along, "velocity_t": 25 * UNITS("cm/s")}
    result = local.run(tiny_job(kind="fit", tissue=tissue, fit=fit | {"error_bars": 4}))
    assert any("velocity_t = 0.25 m/s" in note for note in result.info["notes"])
    low, found, high = (result[f"velocity_l{end}"] for end in ("_low", "", "_high"))
    assert np.nanmin(np.diff([0 * low + 0.2, low, found, high, 0 * low + 0.6], axis=0)) > -1e-9
    assert 0 < result["trust"].max() <= 1
    assert local.run(result.job).digest == result.digest
