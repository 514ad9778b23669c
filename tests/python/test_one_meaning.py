"""An input means the same however it is stored or handed over, and in every derived job."""

import pickle
from pathlib import Path
from typing import Any

import adhex
import h5py
import nibabel
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import adhex_json

CUBE = (6, 6, 6)
PLACES = 0.25 * np.arange(6)
# Multiples of 1/64, which every packing and unit below gives back exactly.
SIGMA = np.random.default_rng(0).integers(8, 20, CUBE) / 64
PACE = {"center": [0, 0, 0], "radius": 0.8, "duration": 2, "amplitude": 1}
LEVELS = ["catheter", "electrode name"]
RECEIVERS = pd.DataFrame(
    {"name": ["apex", "base", "septum"], "x": [0.5, 1, 1.25], "y": [1, 0.25, 1.25], "z": 0.5}
)


def cube(**changes: Any) -> adhex.Job:
    keys = {
        "kind": "gradient",
        "grid": {"shape": CUBE, "spacing": 0.25},
        "time": {"dt": 0.02, "steps": 200},
        "tissue": {"sigma_l": SIGMA, "sigma_t": 0.1},
        "beat": [{"observed": 2.0, "stimulus": [PACE]}],
    }
    return adhex.Job(keys).replace(**changes)


def observing(observed: Any, **beat: Any) -> adhex.Job:
    return cube(beat=[{"observed": observed, "stimulus": [PACE]} | beat])


def saved_digest(result: adhex.Result, folder: Path) -> str:
    result.save(folder)
    again = adhex_json("run", folder / "job.json", "--out", folder / "again", "--threads", 1)
    return str(again["digest"])


def drawn(seed: int) -> xr.DataArray:
    """SIGMA with other axes, senses, units and packing."""
    random = np.random.default_rng(seed)
    unit, factor = [("mm", 1), ("um", 1000)][random.integers(2)]
    unit_key = str(random.choice(["units", "unit", "Units"]))
    coords = {axis: (axis, factor * PLACES, {unit_key: unit}) for axis in "xyz"}
    array = xr.DataArray(SIGMA, dims=list("xyz"), coords=coords)
    array = array.isel({axis: slice(None, None, random.choice([1, -1])) for axis in "xyz"})
    array = array.transpose(*random.permutation(list("xyz")).tolist())
    if random.integers(2):
        array = (10 * array).assign_attrs({unit_key: "mS/cm"})
    if random.integers(2):
        packing = {"scale_factor": 1 / 64, "add_offset": 1.0, "valid_max": np.int16(999)}
        array = array.copy(data=(64 * array.data - 64).astype("i2")).assign_attrs(packing)
    return array


def write(array: xr.DataArray, path: Path, scale_suffix: str = "") -> str:
    with h5py.File(path, "w") as file:
        file["data"] = array.data
        file["data"].attrs.update(array.attrs)
        for dimension, name in zip(file["data"].dims, map(str, array.dims), strict=True):
            if name not in array.coords:
                dimension.label = name
                continue
            along = array[name].data
            along = along.astype("S") if along.dtype.kind in "OU" else along
            scale = file.create_dataset(name + scale_suffix, data=along)
            scale.make_scale(name)
            scale.attrs.update(array[name].attrs)
            dimension.attach_scale(scale)
    return f"{path}:data"


@pytest.mark.parametrize("seed", range(8))
def test_a_field_means_the_same_in_every_form(
    local: adhex.Cluster, tmp_path: Path, seed: int
) -> None:
    right, array = local.run(cube()), drawn(seed)
    name = write(array, tmp_path / "sigma.h5", "_coordinates" * (seed % 2))
    plain = adhex.value_and_grad(cube(), ["sigma_l"], local)
    with h5py.File(tmp_path / "sigma.h5") as file:
        for number, form in enumerate([name, file["data"], array]):
            job = cube(grid={"shape": None, "spacing": None}, tissue={"sigma_l": form})
            result = local.submit(job).result()
            assert result.digest == local.run(result.job).digest == right.digest
            assert saved_digest(result, tmp_path / f"saved-{number}") == right.digest
            assert local.run(job.replace(tissue={"sigma_l": array})).digest == right.digest
            assert adhex.value_and_grad(job, ["sigma_l"], local)(SIGMA)[0] == right.loss
        for form in file["data"], array:
            np.testing.assert_array_equal(plain.pack(sigma_l=form), SIGMA.ravel())


def test_a_function_lays_a_profile_along_its_axis(local: adhex.Cluster) -> None:
    function, ramp = adhex.value_and_grad(cube(), ["sigma_l"], local), 0.1 + PLACES / 10
    for axis, name in enumerate("xyz"):
        field = function.pack(sigma_l=xr.DataArray(ramp, dims=name)).reshape(CUBE)
        np.testing.assert_array_equal(np.moveaxis(field, axis, -1), np.broadcast_to(ramp, CUBE))
    with pytest.raises(adhex.BadInputError, match="not those of the grid"):
        function.pack(sigma_l=xr.DataArray(ramp, coords={"x": PLACES + 1}))


def recorded(local: adhex.Cluster) -> Any:
    return local.run(
        cube(kind="forward", beat=[{"receivers": RECEIVERS, "stimulus": [PACE]}])
    ).traces()[:, ::10]


def tracing(traces: Any) -> adhex.Job:
    beat = {"receivers": RECEIVERS, "observed_traces": traces, "stimulus": [PACE]}
    return cube(beat=[beat], time={"trace_interval": 0.2})


def test_traces_go_to_their_receivers_in_every_form(local: adhex.Cluster, tmp_path: Path) -> None:
    traces, order = recorded(local), [2, 0, 1]
    names, clock = RECEIVERS.name[order].tolist(), 0.2 * np.arange(traces.shape[1])
    named = xr.DataArray(traces[order], coords={"receiver": names, "time": clock})
    forms = [
        named,
        named.T,
        write(named, tmp_path / "rows.h5"),
        write(named.T, tmp_path / "columns.h5"),
        named.to_pandas(),
        named.T.to_pandas(),
        pd.DataFrame(traces[order], index=names),
        pd.DataFrame(traces[order].T, pd.to_timedelta(clock, "ms"), [f"V_{n} (mV)" for n in names]),
        pd.DataFrame(traces).rename_axis("receiver"),
        pd.DataFrame(traces[order], pd.MultiIndex.from_arrays([[1, 1, 2], names], names=LEVELS)),
        xr.DataArray(traces[order], {"name": ("n", names), "t": ("k", clock)}, ["n", "k"]),
        xr.DataArray(traces, {"elapsed": clock}, ["n", "elapsed"]),
        pd.DataFrame(traces.T, columns=[0.25, 0.5, 0.75]),
        pd.DataFrame(traces.T, columns=[1, 2, 3]),
    ]
    for number, form in enumerate(forms):
        result = local.run(tracing(form))
        assert result.loss < 1e-20, number
        assert saved_digest(result, tmp_path / f"saved-{number}") == result.digest, number
    early = pd.DataFrame(traces.T, pd.to_timedelta(clock - 2, "ms"))
    misplaced = pd.DataFrame(traces[order].T, columns=["septum 1", "apex 22", "base_3"])
    late = xr.DataArray(traces, {"elapsed": clock + 2}, ["n", "elapsed"])
    mixed = pd.DataFrame(traces, ["a (mV)", "b (V)", "c (mV)"])
    for form, cause in [
        (early, "start at 0"),
        (misplaced, "do not match"),
        (late, "may hold its times"),
        (mixed, "differ in their units"),
    ]:
        with pytest.raises(adhex.BadInputError, match=cause):
            tracing(form).check()


def test_coordinates_along_an_axis_place_it(local: adhex.Cluster, tmp_path: Path) -> None:
    coords = {"y": ("row", PLACES[::-1]), "pos_x (um)": ("col", 1000 * PLACES), "z": PLACES}
    turned = xr.DataArray(SIGMA.transpose(1, 0, 2)[::-1], coords, ["row", "col", "z"])
    with h5py.File(tmp_path / "field.nc", "w") as file:  # As netCDF lays it out.
        file["sigma"] = turned.data
        file["sigma"].attrs["coordinates"] = "y x_um"
        file["y"], file["x_um"], file["z"] = PLACES[::-1], 1000 * PLACES, PLACES
        for axis, (name, follower) in enumerate([("row", "y"), ("col", "x_um"), ("z", None)]):
            scale = file.require_dataset(name, 6, float)
            scale.make_scale(name)
            file["sigma"].dims[axis].attach_scale(scale)
            if follower:
                file[follower].dims[0].attach_scale(scale)
    right = local.run(cube()).digest
    with h5py.File(tmp_path / "field.nc") as file:
        for form in turned, f"{file.filename}:sigma", file["sigma"]:
            assert local.run(cube(tissue={"sigma_l": form})).digest == right


def test_a_files_labels_are_headings(local: adhex.Cluster, tmp_path: Path) -> None:
    points = np.array([[0.5, 1, 0.25, 2], [1.25, 0.25, 1, 3]])
    table = xr.DataArray(
        points[:, [1, 0, 2, 3]], dims=["n", "c"], coords={"c": ["y", "x", "z", "lat"]}
    )
    right = local.run(observing(points)).digest
    assert local.run(observing(write(table, tmp_path / "points.h5"))).digest == right
    along = np.broadcast_to([0, 0.6, 0.8], (*CUBE, 3))
    fibres = xr.DataArray(along[..., ::-1], dims=list("xyzc"), coords={"c": list("zyx")})
    jobs = [cube(tissue={"fibres": form}) for form in (along, write(fibres, tmp_path / "f.h5"))]
    assert local.run(jobs[0]).digest == local.run(jobs[1]).digest


def test_limits_and_fills_leave_values_out(local: adhex.Cluster, tmp_path: Path) -> None:
    packed = np.random.default_rng(0).integers(100, 300, CUBE).astype("i2")
    packed[4, 4] = -32767
    right = local.run(observing(np.where(packed < 0, np.nan, packed / 64))).digest
    array = xr.DataArray(packed, dims=list("xyz"), attrs={"scale_factor": 1 / 64})
    name = write(array, tmp_path / "map.nc")
    with h5py.File(tmp_path / "map.nc", "a") as file:
        file.attrs["_NCProperties"] = "version=2"
    assert local.run(observing(name)).digest == right
    for limits in np.array([0, 500], "i2"), [0.0, 500.0]:
        if isinstance(limits, list):
            array = array.assign_attrs(_FillValue=np.int16(-32767))
            with pytest.raises(adhex.BadInputError, match="in floats"):
                observing(array.assign_attrs(valid_range=[0.0, 10.0])).check()
        assert local.run(observing(array.assign_attrs(valid_range=limits))).digest == right
    unpacked = xr.decode_cf(array.assign_attrs(valid_max=np.int16(500)).to_dataset(name="t")).t
    with pytest.raises(adhex.BadInputError, match="not its valid_max"):
        observing(unpacked)


def test_a_short_recording_keeps_its_clock(local: adhex.Cluster, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "traces.nc", "w") as file:
        file["data"], file["time"] = recorded(local).T, 0.2 * np.arange(30) - 2
        file["time"].make_scale("time")
        file["data"].dims[0].attach_scale(file["time"])
    with pytest.raises(adhex.BadInputError, match="start at -2"):
        tracing(tmp_path / "traces.nc").check()


def test_a_slice_lies_on_its_own_layer(local: adhex.Cluster, tmp_path: Path) -> None:
    times = local.run(cube(kind="forward")).activation()
    whole = xr.DataArray(times, coords=dict.fromkeys("xyz", PLACES))
    for layer in 4, 5:
        for form in whole.isel(z=layer), whole.isel(z=[layer]):
            result = local.run(observing(form))
            assert result.loss == 0
    assert saved_digest(local.run(observing(whole.isel(z=5))), tmp_path / "saved") == result.digest
    with pytest.raises(adhex.BadInputError, match="no coordinate along z"):
        observing(whole.isel(z=5, drop=True)).check()
    with pytest.raises(adhex.BadInputError, match='"beat" of 2'):
        observing(whole.isel(z=[0, 1]).drop_vars("z").rename(z="beat")).check()


def flipped_image(values: Any, path: Path, voxel: float = 0.25, flip: bool = True) -> Path:
    affine = np.diag([voxel, voxel, voxel, 1])
    if flip:
        affine[0] = -voxel, 0, 0, voxel * (len(values) - 1)
    nibabel.save(
        nibabel.Nifti1Image(np.array(values[::-1] if flip else values, float), affine), path
    )
    return path


def test_derived_jobs_keep_the_image_that_turns_their_mask(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    tissue = np.ones(CUBE, bool)
    tissue[4:, 3:] = False
    sigma = flipped_image(np.where(tissue, 0.25, np.nan), tmp_path / "sigma.nii")
    job = cube(grid={"mask": tissue[::-1]}, tissue={"sigma_l": sigma}, time={"steps": 400})
    right = local.run(job)
    np.testing.assert_array_equal(np.isfinite(right.activation()), tissue)
    assert adhex.value_and_grad(job, ["sigma_l"], local)([0.25])[0] == right.loss
    derived = local.run(right.job.replace(tissue={"sigma_l": 0.25}))
    assert derived.digest == local.run(derived.job).digest == right.digest
    assert saved_digest(derived, tmp_path / "saved") == right.digest
    sigma.unlink()
    with pytest.raises(adhex.BadInputError, match=r"sigma\.nii"):
        derived.job.check()


def test_a_replaced_image_is_heard_before_later_ones(tmp_path: Path) -> None:
    fine = flipped_image(SIGMA, tmp_path / "fine.nii", flip=False)
    coarse = flipped_image(np.full((4, 4, 4), 0.1), tmp_path / "coarse.nii", 0.5, flip=False)
    job = cube(grid={"shape": None, "spacing": None}, tissue={"sigma_l": fine, "sigma_t": coarse})
    for other in 0.2, coarse:
        assert job.replace(tissue={"sigma_l": other}).check()["shape"] == list(CUBE)
    mask = flipped_image(np.ones((5, 5, 5)), tmp_path / "mask.nii", flip=False)
    assert job.replace(grid={"mask": fine}).replace(grid={"mask": mask}).check()["shape"] == [5] * 3


def test_a_plain_array_beside_a_turned_one_is_doubted(tmp_path: Path, doubting: None) -> None:
    mask = xr.DataArray(np.ones(CUBE), coords=dict.fromkeys("xyz", PLACES))
    region = np.zeros(CUBE)
    region[:2] = 1
    pace = {"region": flipped_image(region, tmp_path / "region.nii"), "duration": 2, "amplitude": 1}
    scarred = np.full(CUBE, 0.3)
    scarred[2, 1] = 0.2
    job = cube(kind="forward", tissue={"sigma_l": scarred}, accept=["coarse-grid"])
    job.replace(grid={"mask": mask}).check()
    for turned in mask[:, ::-1], mask.T, mask.T.variable:
        with pytest.raises(adhex.BadInputError, match="orientation"):
            job.replace(grid={"mask": turned}).check()
    with pytest.raises(adhex.BadInputError, match="orientation"):
        job.replace(beat=[{"stimulus": [pace]}]).check()


def test_a_tie_between_voxels_does_not_follow_their_storage(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    fine = np.random.default_rng(0).uniform(0.1, 0.3, (12, 12, 12))
    fine[4:7] = np.nan
    digests = set()
    for flip in False, True:
        image = flipped_image(fine, tmp_path / f"{flip}.nii", 0.125, flip)
        digests.add(local.run(cube(tissue={"sigma_l": image})).digest)
    assert len(digests) == 1


@pytest.mark.parametrize("new", [SIGMA + 0.01, SIGMA[:1]], ids=["other values", "shorter"])
def test_a_mapped_array_that_changes_is_refused(
    local: adhex.Cluster, tmp_path: Path, new: Any
) -> None:
    np.save(tmp_path / "sigma.npy", SIGMA)
    result = local.run(cube(tissue={"sigma_l": np.load(tmp_path / "sigma.npy", mmap_mode="r")}))
    assert local.run(pickle.loads(pickle.dumps(result.job))).digest == result.digest
    np.save(tmp_path / "sigma.npy", new)
    for kept in result, pickle.loads(pickle.dumps(result)):
        with pytest.raises(adhex.BadInputError, match=r"sigma_l.*changed"):
            local.run(kept.job)
    result.save(tmp_path / "saved")
    assert "memory" in adhex_json("check", tmp_path / "saved/job.json", code=2)["error"]


def test_a_futures_result_has_its_inputs_or_says_so(local: adhex.Cluster) -> None:
    future = local.submit(cube())
    result = pickle.loads(pickle.dumps(future)).result()
    assert local.run(result.job).digest == result.digest
    with pytest.raises(adhex.BadInputError, match="rerun"):
        local.future(future.id).result().job.check()


def test_a_result_is_saved_into_the_users_own_folder(local: adhex.Cluster, tmp_path: Path) -> None:
    (tmp_path / "own/lost+found").mkdir(parents=True)
    (tmp_path / "own").chmod(0o700)
    before = (tmp_path / "own").stat()
    result = local.run(cube())
    assert saved_digest(result, tmp_path / "own") == result.digest
    after = (tmp_path / "own").stat()
    assert (after.st_ino, after.st_mode) == (before.st_ino, before.st_mode)


def test_a_settled_job_keeps_to_its_models_version(local: adhex.Cluster) -> None:
    job = local.run(cube()).job
    assert job.keys["inputs"]["model_versions"].keys() == {"mitchell-schaeffer"}
    with pytest.raises(adhex.BadInputError, match="settled with version 0"):
        job.replace(inputs={"model_versions": {"mitchell-schaeffer": "0"}}).check()
    job.replace(inputs={"model_versions": None}).check()
