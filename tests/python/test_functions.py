"""A function keeps the job that it was made from: its grid, step, inputs and loss."""

import logging
import shutil
import tempfile
from pathlib import Path

import adhex
import adhex.jax
import jax
import jax.numpy as jnp
import nibabel
import numpy as np
import pytest
from sheet import Array, electrodes, pace, sheet
from tiny import SHAPE, SIGMA_L, tiny_job

jax.config.update("jax_enable_x64", True)

FIT = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 2.0]}, "iterations": 0}


def image(path: Path, values: np.ndarray) -> Path:
    """With x falling along its first axis, and away from the origin."""
    affine = nibabel.affines.from_matvec(np.diag([-0.25, 0.25, 0.25]), [1.25, 0.25, 0.25])
    nibabel.save(nibabel.Nifti1Image(values[::-1], affine), path)
    return path


def test_the_grid_stays_where_a_replaced_image_put_it(local: adhex.Cluster, tmp_path: Path) -> None:
    beat = tiny_job()["beat"][0]
    beat["observed"] = image(tmp_path / "lat.nii", beat["observed"])
    tissue = {"sigma_l": image(tmp_path / "sigma.nii", SIGMA_L), "sigma_t": 0.1}
    job = tiny_job(grid={"spacing": 0.25}, tissue=tissue, beat=[beat])
    right = local.run(job)
    assert right.info["job"]["origin"] == [0, 0.25, 0.25]
    assert adhex.value_and_grad(job, ["sigma_l"], local)(SIGMA_L)[0] == right.loss
    maps = adhex.jax.activation_maps(job, ["sigma_l"], local)
    forward = local.run(job | {"kind": "forward"})  # The gradient is run again densely.
    np.testing.assert_array_equal(maps(SIGMA_L)[0], forward.activation())
    assert right.info["dense_reruns"] == 1
    np.testing.assert_allclose(forward.activation(), right.activation(), rtol=1e-12)


def test_a_derived_job_keeps_the_place_of_its_replaced_images(tmp_path: Path) -> None:
    tissue = {"sigma_l": image(tmp_path / "sigma.nii", SIGMA_L), "sigma_t": 0.1}
    beats = [beat | {"observed": 1} for beat in tiny_job()["beat"]]
    job = adhex.Job(tiny_job(grid={}, tissue=tissue, beat=beats))
    derived = job.replace(tissue={"sigma_l": 0.2}).replace(tissue={"sigma_t": 0.05})
    assert derived.check()["origin"] == job.check()["origin"] == [0, 0.25, 0.25]
    assert derived.replace(grid={"origin": [0, 0, 0]}).check()["origin"] == [0, 0, 0]


def test_edits_before_the_backward_pass_change_nothing(local: adhex.Cluster) -> None:
    job = adhex.Job(tiny_job())
    maps = adhex.jax.activation_maps(job, ["sigma_l"], local)
    times, backward = jax.vjp(maps, SIGMA_L)
    (before,) = backward(times)
    job.keys["beat"][0]["stimulus"][0]["hi"][0] = 1
    np.testing.assert_array_equal(backward(times)[0], before)


@pytest.mark.parametrize("kind", [jnp.float16, jnp.bfloat16])
def test_narrow_fields_give_the_gradient_in_their_type(local: adhex.Cluster, kind: type) -> None:
    maps = adhex.jax.activation_maps(tiny_job(), ["sigma_l"], local, unreached=0)
    slope = jax.grad(lambda field: maps(field).astype(float).sum())
    field = jnp.asarray(SIGMA_L, kind)
    for found in slope(field), jax.jit(slope)(field):
        assert found.dtype == kind
        np.testing.assert_array_equal(found, slope(field.astype(float)).astype(kind))


def test_a_write_through_a_mapping_is_noticed(local: adhex.Cluster, job: Path) -> None:
    times = np.load(job.parent / "lat.npy", mmap_mode="r+")
    times += 1
    objective = adhex.value_and_grad(job, ["sigma_l"], local)
    objective([0.2])
    times += 1
    with pytest.raises(adhex.BadInputError, match=r"lat\.npy has changed"):
        objective([0.2])


@pytest.mark.skipif(not Path("/dev/shm").is_dir(), reason="there is no tmpfs")
def test_a_write_through_a_mapping_is_noticed_on_tmpfs(local: adhex.Cluster, job: Path) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        shutil.copytree(job.parent, folder, dirs_exist_ok=True)
        test_a_write_through_a_mapping_is_noticed(local, Path(folder, job.name))


def test_a_file_that_changes_under_a_function_is_refused(local: adhex.Cluster, job: Path) -> None:
    objective = adhex.value_and_grad(job, ["sigma_l"], local)
    loss = objective([0.2])[0]
    (job.parent / "sigma_l.npy").unlink()
    assert objective([0.2])[0] == loss
    np.save(job.parent / "lat.npy", np.load(job.parent / "lat.npy") + 1)
    with pytest.raises(adhex.BadInputError, match=r"lat\.npy has changed"):
        objective([0.2])


def test_x_is_read_by_its_shape(local: adhex.Cluster) -> None:
    fibres = np.random.default_rng(0).normal(size=(*SHAPE, 3))
    job = adhex.Job(tiny_job(differentiate=["fibres"])).replace(tissue={"fibres": fibres})
    right = local.run(job)
    objective = adhex.value_and_grad(job, ["fibres"], local)
    loss, gradient = objective(fibres)
    assert loss == objective(objective.pack(fibres=fibres))[0] == right.loss
    length = np.linalg.norm(fibres, axis=-1, keepdims=True)
    np.testing.assert_allclose(gradient, right.gradient("fibres") / length, rtol=1e-12)

    both = adhex.value_and_grad(job, cluster=local)
    for scrambled in (np.stack([SIGMA_L, SIGMA_L], -1), np.stack([SIGMA_L.T, SIGMA_L.T])):
        with pytest.raises(adhex.BadInputError, match="shape"):
            both(scrambled)
    with pytest.raises(adhex.BadInputError, match="tau_in"):
        both.pack(sigma_l=0.2, sigma_t=0.1, tau_in=0.3)


def test_a_fits_function_is_its_misfit(local: adhex.Cluster) -> None:
    job = adhex.Job(
        tiny_job(kind="fit", time={"duration": 5}, fit=FIT | {"held_out": 0.5, "held_out_seed": 3})
    )
    loss = adhex.value_and_grad(job, ["sigma_l"], local)(SIGMA_L)[0]
    assert loss == pytest.approx(local.run(job).info["misfit"], rel=1e-12)
    whole = adhex.value_and_grad(job.replace(fit={"held_out": 0}), ["sigma_l"], local)(SIGMA_L)[0]
    assert loss != pytest.approx(whole, rel=1e-3)
    with pytest.raises(adhex.BadInputError, match="smoothness"):
        adhex.value_and_grad(job.replace(fit={"smoothness": 0.1}), ["sigma_l"], local)


@pytest.mark.parametrize("kind", ["forward", "gradient"])
def test_bounds_set_the_step_of_any_kind_of_job(local: adhex.Cluster, kind: str) -> None:
    job = tiny_job(kind=kind, time={"duration": 5}, fit={"bounds": FIT["bounds"]})
    if kind == "forward":
        del job["beat"][0]["observed"]
    assert np.isfinite(adhex.jax.activation_maps(job, ["sigma_l"], local)(2.0)).all()


def test_a_fits_function_says_that_it_has_no_regulariser(
    local: adhex.Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    job = adhex.Job(tiny_job(kind="fit", time={"duration": 5}, fit=FIT))
    adhex.value_and_grad(job.replace(fit={"smoothness": 0}), ["sigma_l"], local)
    assert not caplog.text
    adhex.value_and_grad(job, ["sigma_l"], local)
    assert "not its objective" in caplog.text


def test_a_fits_function_sets_wrong_annotations_aside(local: adhex.Cluster) -> None:
    times = local.run(sheet()).activation()
    wrong, missing = times.copy(), times.copy()
    wrong[30, 30] += 15.3
    missing[30, 30] = np.nan

    def job(observed: Array) -> adhex.Job:
        beats = [{"stimulus": [pace()], "observed": observed}] * 2
        fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 0}
        return adhex.Job(sheet(kind="fit", beat=beats, fit=fit | {"pinned": True}))

    loss, slope = adhex.value_and_grad(job(wrong), ["sigma_l"], local)([0.21])
    without = adhex.value_and_grad(job(missing), ["sigma_l"], local)([0.21])
    assert (loss, *slope) == pytest.approx((without[0], *without[1]), rel=1e-9)
    fitted = local.run(job(wrong).replace(tissue={"sigma_l": 0.21}))
    assert loss == pytest.approx(fitted.info["misfit"], rel=1e-9)


def test_a_doubted_result_is_kept(
    doubting: None, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    with pytest.raises(adhex.BadInputError, match="no-capture") as raised:
        adhex.run(sheet(beat=[{"stimulus": [pace(radius=0.1)]}]), threads=1)
    (folder,) = tmp_path.glob("adhex-result-*")
    assert str(folder) in raised.value.__notes__[-1]
    assert np.isnan(np.load(folder / "activation_0.npy")).mean() > 0.9


def test_unreached_tissue_is_a_doubt(local: adhex.Cluster, doubting: None) -> None:
    maps = adhex.jax.activation_maps(sheet(), ["sigma_t"], local)
    assert maps(0.2).max() < 60
    with pytest.raises(adhex.BadInputError, match='add "unreached-tissue"'):
        maps(0.01)
    with pytest.raises(jax.errors.JaxRuntimeError, match='add "unreached-tissue"'):
        jax.jit(maps)(0.01).block_until_ready()


def test_unreached_cells_are_told_of_or_left_out(
    local: adhex.Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    job = tiny_job(time={"dt": 0.05, "steps": 25})
    with caplog.at_level(logging.WARNING, "adhex"):
        filled = adhex.jax.activation_maps(job, ["sigma_l"], local)
        reached = filled(0.2) < 0.05 * 25
    assert f"no front reached {(~reached).sum()} cells" in caplog.text
    holed = adhex.jax.activation_maps(job, ["sigma_l"], local, unreached=np.nan)
    np.testing.assert_array_equal(np.isnan(holed(0.2)), ~reached)
    slope = jax.grad(lambda sigma: jnp.nansum(holed(sigma) ** 2))(0.2)
    assert slope == jax.grad(lambda sigma: jnp.sum(filled(sigma) ** 2))(0.2) != 0


@pytest.mark.parametrize(("name", "x"), [("sigma_l", 0.3), ("tau_out", 6.0)])
@pytest.mark.parametrize("across", [0.2, np.linspace(0.18, 0.22, 36).reshape(SHAPE)])
def test_velocities_are_tuned_once(
    local: adhex.Cluster, name: str, x: float, across: float | Array
) -> None:
    tissue = {"velocity_l": 0.42, "velocity_t": across, "fibres": [1, 0.5, 0]}
    mask = np.ones(SHAPE)
    mask[0, 0] = 0
    job = adhex.Job(tiny_job(tissue=tissue)).replace(grid={"mask": mask})
    objective = adhex.value_and_grad(job, [name], local)
    loss, (slope,) = objective([x])
    difference = objective([x * (1 + 1e-5)])[0] - objective([x * (1 - 1e-5)])[0]
    assert slope == pytest.approx(difference / (2e-5 * x), rel=1e-3)
    assert name == "sigma_l" or loss == local.run(job).loss


@pytest.mark.usefixtures("doubting")
def test_a_function_has_the_doubts_of_its_velocities(local: adhex.Cluster) -> None:
    def maps(grid: dict, tissue: dict) -> Array:
        job = sheet(grid=grid, tissue=tissue, beat=[{"stimulus": [pace(radius=4)]}])
        return adhex.jax.activation_maps(job, ["tau_close"], local)(150.0)

    fast = maps({"shape": (48, 40, 1), "spacing": 0.5}, {"velocity_l": 1.2, "velocity_t": 0.5})
    assert np.isfinite(fast).all()
    slab = {"shape": (8, 40, 12), "spacing": [0.25, 0.25, 0.5]}
    with pytest.raises(adhex.BadInputError, match="coarse-grid"):
        maps(slab, {"velocity_l": 0.7, "velocity_t": 0.25})


def test_a_fits_function_does_not_jump_where_the_run_ends(local: adhex.Cluster) -> None:
    times = local.run(sheet()).activation()
    rows = electrodes(times, every=3) + np.array([-0.1, -0.15, 0, 30])
    job = sheet(
        kind="fit",
        time={"duration": 0.9 * times.max()},
        beat=[{"stimulus": [pace()], "observed": rows}],
        fit=FIT | {"bounds": {"sigma_l": [0.05, 0.4]}, "pinned": True, "screen": False},
        accept=["unreached-tissue"],
    )
    function = adhex.value_and_grad(job, ["sigma_l"], local)
    sigmas = np.linspace(0.1, 0.11, 21)
    values, slopes = np.transpose([np.hstack(function([sigma])) for sigma in sigmas])
    expected = np.diff(sigmas) * (slopes[1:] + slopes[:-1]) / 2
    np.testing.assert_allclose(np.diff(values), expected, rtol=0.1)
    nearby = [function([sigma + 1e-8])[0] for sigma in sigmas[::5]]
    np.testing.assert_allclose((nearby - values[::5]) / 1e-8, slopes[::5], rtol=1e-4)


def test_a_fits_function_reads_no_dead_cell_in_a_run_that_just_suffices(
    local: adhex.Cluster,
) -> None:
    shape = local.run(sheet()).activation().shape
    x, y, _ = np.indices(shape)
    sigma = np.where(np.hypot(x - 0.7 * shape[0], y - 0.7 * shape[1]) < 5, 0.0002, 0.2)
    tissue = {"sigma_l": sigma, "sigma_t": sigma}
    times = local.run(sheet(tissue=tissue)).activation()
    rows = electrodes(times, every=1) + np.array([-0.1, -0.1, 0, 0])
    job = sheet(
        kind="fit",
        tissue=tissue,
        time={"duration": np.nanmax(times) + 1.5},
        beat=[{"stimulus": [pace()], "observed": rows[np.isfinite(rows[:, 3])]}],
        fit=FIT | {"bounds": {"sigma_l": [1e-4, 0.4]}, "pinned": True, "screen": False},
    )
    value, _ = adhex.value_and_grad(job, ["sigma_l"], local)(sigma[None])
    assert value == pytest.approx(local.run(job).info["misfit"], rel=1e-6)
