"""A derived job, or a function, has the grid, the order, the sites and the units of its job."""

import json
import shutil
from pathlib import Path
from typing import Any

import adhex
import nibabel
import numpy as np
import pytest
import xarray
from adhex._simulations import ActivationMaps, FinalStates
from sheet import pace, sheet

SHAPE = (40, 36, 1)
GRID = {"shape": SHAPE, "spacing": 0.25}
ORIGIN = [-1, -0.5, 0]
PACED = {"stimulus": [pace((3, 3, 0))]}
X, Y, _ = np.indices(SHAPE)
MASK = (X < 28) | (Y < 24)


def small(**changes: Any) -> adhex.Job:
    keys = sheet(grid=GRID, time={"dt": 0.04, "steps": 1200}, beat=[PACED])
    return adhex.Job(keys).replace(**changes)


def fit_job(local: adhex.Cluster, **changes: Any) -> adhex.Job:
    """It finds its site."""
    job = small(**changes)
    times = local.run(job.replace(tissue={"sigma_l": 0.3})).activation()
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.35]}, "iterations": 3}
    return job.replace(kind="fit", beat=[{"observed": times}], fit=fit | {"screen": False})


def flipped(values: Any, file: Path) -> Path:
    affine = np.diag([-0.25, 0.25, 0.25, 1])
    affine[0, 3] = 0.25 * (SHAPE[0] - 1)
    nibabel.save(nibabel.Nifti1Image(values[::-1], affine), file)
    return file


def test_replaced_initial_from_still_places_the_grid(local: adhex.Cluster, tmp_path: Path) -> None:
    first = local.run(small(grid={"origin": ORIGIN}, beat=[PACED | {"final_state": True}]))
    first.save(tmp_path / "first")
    job = small(grid=None, beat=[PACED | {"initial_from": tmp_path / "first"}])
    shutil.rmtree(tmp_path / "first")
    for beat in PACED, PACED | {"initial": first.final_state()}:
        assert job.replace(beat=[beat]).replace(name="again").check()["origin"] == ORIGIN


def test_an_earlier_fit_places_the_grid_whatever_is_taken(local: adhex.Cluster) -> None:
    job = small(fit={"continue_from": local.run(fit_job(local, grid={"origin": ORIGIN}))})
    for fit in None, {"keep_own": ["sigma_l"]}:
        assert local.run(job.replace(fit=fit)).job.check()["origin"] == ORIGIN


@pytest.mark.usefixtures("doubting")
def test_a_state_need_not_lie_where_times_were_recorded(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    patch = np.zeros(SHAPE)
    patch[:8, :8] = 1
    beat = {"initial": {"v": patch}}
    times = flipped(local.run(small(beat=[beat])).activation(), tmp_path / "map.nii")
    job = small(kind="gradient", beat=[beat | {"observed": times}])
    with pytest.raises(adhex.BadInputError, match="orientation"):
        local.run(job)
    assert local.run(job.replace(accept=["orientation"])).loss == 0


@pytest.mark.usefixtures("doubting")
def test_a_flipped_lead_field_puts_plain_arrays_in_doubt(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    ramp = 0.2 + 0.002 * np.indices(SHAPE)[0]
    lead = flipped(ramp, tmp_path / "lead.nii")
    job = small(time={"trace_interval": 0.4}, signals={"lead_fields": [lead]})
    for one in job.replace(tissue={"sigma_l": ramp}), job.replace(signals={"lead_fields": [ramp]}):
        with pytest.raises(adhex.BadInputError, match="orientation"):
            one.check()


def test_an_initial_state_as_argument_keeps_the_found_sites(local: adhex.Cluster) -> None:
    job = fit_job(local)
    fit = local.run(job)
    misfit = adhex.value_and_grad(job.replace(fit={"continue_from": fit}), ["initial_h"], local)
    assert misfit(np.ones(1))[0] == pytest.approx(fit.info["misfit"], rel=1e-8)


def test_a_fits_folder_has_one_hash_for_all_jobs(local: adhex.Cluster, tmp_path: Path) -> None:
    job = fit_job(local)
    fit = local.run(job)
    fit.save(tmp_path / "fit")
    job = job.replace(fit={"continue_from": tmp_path / "fit"})
    misfit = adhex.value_and_grad(job, ["sigma_l"], local)
    assert misfit(fit["sigma_l"].ravel())[0] == pytest.approx(fit.info["misfit"], rel=1e-8)
    fit.info["beats"][0]["sources"][0]["start"] += 1
    (tmp_path / "fit/result.json").write_text(json.dumps(fit.info))
    with pytest.raises(adhex.BadInputError, match="has changed"):
        misfit(fit["sigma_l"].ravel())


def test_beats_of_a_dense_function_may_have_other_blocks(local: adhex.Cluster) -> None:
    job = small(
        grid={"shape": (200, 24, 1)},
        time={"dense": True, "steps": 400},
        beat=[PACED, PACED | {"initial": {"h": 0.8}}],
    )
    maps = ActivationMaps(job, ["sigma_l"], local, np.nan)
    fields = np.full((1, *maps.grid_shape), 0.2)
    np.testing.assert_allclose(maps.begin(fields)[0], maps.forward(fields), rtol=1e-12)


def test_an_initial_voltage_may_state_its_unit(local: adhex.Cluster) -> None:
    beat = {"stimulus": [pace(amplitude=50)], "final_state": True}
    job = small(model={"name": "ten-tusscher"}, time={"dt": 0.01, "steps": 20}, accept="all")
    volts = xarray.DataArray(-0.08, attrs={"units": "V"})
    plain, stated = (
        local.run(job.replace(beat=[beat | {"initial": {"v": v}}])) for v in (-80, volts)
    )
    assert plain.digest == stated.digest
    function = FinalStates(job.replace(beat=[beat]), ["initial_v"], local)
    np.testing.assert_allclose(function.field("initial_v", volts), -80)


def test_a_new_result_takes_over_the_grid(local: adhex.Cluster) -> None:
    other = {"shape": [60, 50, 1], "origin": ORIGIN}
    first, second = local.run(fit_job(local)), local.run(fit_job(local, grid=other))
    job = small(grid=None, fit={"continue_from": first})
    for old in job, job.replace(fit=None):
        size = old.replace(fit={"continue_from": second}).check()
        assert {key: size[key] for key in other} == other


def test_a_refined_job_stays_at_the_default_origin(local: adhex.Cluster, tmp_path: Path) -> None:
    fine = {"shape": (80, 72, 1), "spacing": 0.125}
    first = small(time={"dt": 0.01, "steps": 200}, beat=[PACED | {"final_state": True}])
    local.run(first).save(tmp_path / "coarse")
    second = first.replace(beat=[{"initial_from": tmp_path / "coarse"}])
    beats = PACED, {"initial_from": tmp_path / "fine"}, {"initial_from": tmp_path / "coarse"}
    refined = [second.replace(grid=fine, beat=[beat]) for beat in beats]
    local.run(first.replace(grid=fine)).save(tmp_path / "fine")
    for job in refined:
        assert job.check()["origin"] == [0, 0, 0]


def test_overridden_states_still_place_the_grid(local: adhex.Cluster, tmp_path: Path) -> None:
    first = local.run(small(grid={"origin": ORIGIN}, beat=[PACED | {"final_state": True}]))
    first.save(tmp_path / "first")
    job = small(beat=[PACED | {"initial_from": tmp_path / "first", "initial": first.final_state()}])
    assert local.run(job).job.check()["origin"] == ORIGIN


@pytest.mark.parametrize("key", ["lead_fields", "initial"])
def test_a_blank_patch_mirrors_no_mask(local: adhex.Cluster, tmp_path: Path, key: str) -> None:
    image = flipped(1.0 * ((X >= 10) | (Y < 26)), tmp_path / "image.nii")
    job = small(grid={"mask": MASK}, accept=["orientation"])
    beat = PACED | {"final_state": True}
    if key == "initial":
        job = job.replace(beat=[beat | {key: {"h": image}}])
    else:
        job = job.replace(beat=[beat], time={"trace_interval": 0.4}, signals={key: [image]})
    np.testing.assert_array_equal(np.isfinite(local.run(job).final_state()["h"]), MASK)


@pytest.mark.usefixtures("doubting")
@pytest.mark.parametrize("direction", [1, -1])
def test_a_states_nans_show_its_order(local: adhex.Cluster, tmp_path: Path, direction: int) -> None:
    state = np.where(MASK, 1.0 * ((X < 8) & (Y < 8)), np.nan)
    job = small(grid={"mask": MASK}, beat=[PACED | {"initial": {"v": 0.01 * state}}])
    times = flipped(local.run(job).activation(), tmp_path / "map.nii")
    beat = PACED | {"initial": {"v": 0.01 * state[::direction]}, "observed": times}
    assert local.run(job.replace(kind="gradient", beat=[beat])).loss == 0


@pytest.mark.usefixtures("doubting")
def test_a_states_zeros_count_only_as_the_whole_outline(
    local: adhex.Cluster, tmp_path: Path
) -> None:
    def times(mask: Any, accept: list[str], **initial: Any) -> Any:
        job = small(grid={"mask": mask}, beat=[PACED | {"initial": initial}], accept=accept)
        return local.run(job).activation()

    image = flipped(1.0 * MASK, tmp_path / "mask.nii")
    box, gate = 1.0 * ((X >= 24) & (Y >= 20)), 0.8 * MASK
    np.testing.assert_array_equal(times(image, ["orientation"], v=box), times(MASK, [], v=box))
    np.testing.assert_array_equal(times(image, [], h=gate[::-1]), times(MASK, [], h=gate))


def test_a_parameters_zeros_mirror_nothing(local: adhex.Cluster, tmp_path: Path) -> None:
    model = {"name": "ten-tusscher", "g_to": 0.294 * (X >= 20)}
    beat = {"stimulus": [pace((3, 3, 0), amplitude=50)], "final_state": True}
    job = small(model=model, time={"dt": 0.02, "steps": 300}, beat=[beat], accept="all")
    masks = MASK, flipped(1.0 * MASK, tmp_path / "mask.nii")
    assert len({local.run(job.replace(grid={"mask": mask})).digest for mask in masks}) == 1


def test_nor_does_a_gap_in_a_recording(local: adhex.Cluster, tmp_path: Path) -> None:
    times = np.where((X < 10) & (Y >= 26), np.nan, local.run(small()).activation())
    beat = PACED | {"observed": flipped(times, tmp_path / "map.nii")}
    job = small(kind="gradient", grid={"mask": MASK}, beat=[beat], accept="all")
    np.testing.assert_array_equal(np.isfinite(local.run(job).activation()), MASK)


@pytest.mark.usefixtures("doubting")
@pytest.mark.parametrize("direction", [1, -1])
def test_a_map_may_share_its_outline_with_a_lead_field(
    local: adhex.Cluster, tmp_path: Path, direction: int
) -> None:
    job = small(grid={"mask": MASK})
    beat = PACED | {"observed": local.run(job).activation()[::direction]}
    signals = {"lead_fields": [flipped(MASK / (4 + X), tmp_path / "lead.nii")]}
    job = job.replace(kind="gradient", beat=[beat], signals=signals, time={"trace_interval": 0.4})
    assert local.run(job).loss < 1e-20


def test_half_a_map_does_not_mirror_another(local: adhex.Cluster, tmp_path: Path) -> None:
    times = local.run(small()).activation()
    left, right = np.where(X < 20, times, np.nan), np.where(X < 20, np.nan, times)
    beats = [PACED | {"observed": seen} for seen in (flipped(left, tmp_path / "left.nii"), right)]
    assert local.run(small(kind="gradient", beat=beats, accept="all")).loss < 1e-20
