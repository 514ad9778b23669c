"""Velocities in m/s, as guess, bounds and output, against fronts that the engine itself runs."""

import json
from typing import Any

import numpy as np
import pytest
from harness import adhex, read_result
from sheet import Array, Keys, activation, check, pace, refusal, run, save, sheet, write

TEN_TUSSCHER = {"name": "ten-tusscher"}


def plane_speed(tissue: Keys, axis: int, spacing: Any = 0.25, **tables: Any) -> float:
    """Of a front that starts from a whole face of a bar."""
    shape, hi = [2, 2, 2], [99.0, 99.0, 99.0]
    step = np.broadcast_to(spacing, 3)[axis]
    shape[axis], hi[axis] = round(12 / step), 1.5
    strength = 50 if "model" in tables else 0.5
    face = {"lo": [0, 0, 0], "hi": hi, "duration": 2, "amplitude": strength}
    grid = {"shape": shape, "spacing": spacing}
    job = sheet(grid=grid, tissue=tissue, beat=[{"stimulus": [face]}], accept=["all"], **tables)
    times = np.moveaxis(activation(job), axis, 0)[:, 0, 0]
    first, last = len(times) // 2, len(times) * 5 // 6
    return float((last - first) * step / (times[last] - times[first]))


@pytest.mark.parametrize(
    ("spacing", "tables"),
    [
        (0.25, {}),
        ([0.5, 0.3, 0.4], {}),
        (0.1, {"time": {"duration": 60, "dt": 0.005}}),
        (0.25, {"time": {"duration": 60, "steps": 3000}}),
        (0.25, {"model": TEN_TUSSCHER}),
    ],
)
def test_a_plane_front_has_the_given_speed(spacing: Any, tables: Keys) -> None:
    tissue = {"velocity_l": 0.55, "velocity_t": 0.22}
    assert plane_speed(tissue, 0, spacing, **tables) == pytest.approx(0.55, rel=0.01)
    assert plane_speed(tissue, 1, spacing, **tables) == pytest.approx(0.22, rel=0.01)


@pytest.mark.parametrize(("across", "rule"), [(False, "gauss"), (True, "gauss"), (True, "nodal")])
def test_so_has_one_that_is_oblique_to_the_grid(across: bool, rule: str) -> None:
    """The front runs along the sheet's diagonal, and the tuning for an axis would miss it."""
    x, y, _ = np.indices((150, 150, 1)) * 0.4
    speed, start = (0.25 if across else 0.6), 56
    beat = {
        "region": save((x + y <= start) & (x + y >= start - 4)),
        "duration": 2,
        "amplitude": 0.5,
    }
    tables = {
        "grid": {"shape": x.shape, "spacing": 0.4, "quadrature": rule},
        "time": {"duration": 12 / speed, "dt": 0.05},
        "beat": [{"stimulus": [beat]}],
        "accept": ["all"],
    }
    fibres = {"fibres": [1, -1 if across else 1, 0]}
    tissue = {"velocity_l": 0.6, "velocity_t": 0.25}

    def measured(given: Keys) -> float:
        times = np.diagonal(activation(sheet(tissue=given | fibres, **tables))[:, :, 0])
        return float(7 * 0.4 * np.sqrt(2) / (times[86] - times[79]))

    assert measured(tissue) == pytest.approx(speed, rel=0.01)
    if across and rule == "gauss":
        notes = " ".join(check(sheet(tissue=tissue, **tables))["notes"]).split()
        for_an_axis = {name: float(notes[notes.index(name) + 2]) for name in ("sigma_l", "sigma_t")}
        assert measured(for_an_axis) != pytest.approx(speed, rel=0.03)


@pytest.mark.parametrize(("spacing", "degrees"), [((0.3, 0.3), 10), ((0.15, 0.45), 22)])
def test_so_has_one_between_the_lattices_directions(spacing: Any, degrees: float) -> None:
    x, y, _ = np.indices((int(30 / spacing[0]), int(16 / spacing[1]), 1))
    x, y = x * spacing[0] - 15, y * spacing[1] - 6
    cos, sin = np.cos(np.radians(degrees)), np.sin(np.radians(degrees))
    ahead, aside = y * cos - x * sin, x * cos + y * sin
    band = {"region": save((ahead <= 0) & (ahead > -3)), "duration": 2, "amplitude": 0.5}
    job = sheet(
        grid={"shape": x.shape, "spacing": [*spacing, 0.3]},
        time={"duration": 35},
        tissue={"velocity_l": 0.65, "velocity_t": 0.22, "fibres": [cos, sin, 0]},
        beat=[{"stimulus": [band]}],
    )
    middle = (ahead > 2) & (ahead < 5.5) & (abs(aside) < 3)
    plane = np.column_stack([ahead[middle], aside[middle], np.ones(middle.sum())])
    slowness = np.linalg.lstsq(plane, activation(job)[middle], rcond=None)[0][0]
    assert 1 / slowness == pytest.approx(0.22, rel=0.01)


def test_sharp_fronts_near_an_axis_are_tuned_as_along_it() -> None:
    def sigma_l(fibres: list[float]) -> float:
        tissue = {"velocity_l": 0.6, "sigma_t": 0.04, "fibres": fibres}
        time = {"duration": 10, "dt": 0.02}
        grid = {"shape": (48, 40, 1), "spacing": [0.25, 0.25, 0.3]}
        job = sheet(grid=grid, tissue=tissue, model=TEN_TUSSCHER, time=time, accept=["all"])
        notes = " ".join(check(job)["notes"]).split()
        return float(notes[notes.index("sigma_l") + 2])

    assert sigma_l([1, 0.07, 0]) == pytest.approx(sigma_l([1, 0, 0]), rel=0.02)


def test_a_thin_wall_in_a_mask_is_tuned_as_a_sheet() -> None:
    def notes(layers: int) -> list[str]:
        mask = np.zeros((40, 24, layers), bool)
        mask[:, :, :3] = True
        grid = {"shape": mask.shape, "spacing": [0.2, 0.2, 0.5], "mask": save(mask)}
        job = sheet(grid=grid, tissue={"velocity_l": 0.6, "velocity_t": 0.25})
        return [note for note in check(job)["notes"] if " is sigma_t" in note]

    assert notes(30) == notes(4) != []


def test_a_narrow_mask_in_a_wide_sheet_is_tuned_within_it() -> None:
    def notes(rows: int, depth: float) -> list[str]:
        mask = np.zeros((40, rows, 1), bool)
        mask[:, 9:34] = True
        grid = {"shape": mask.shape, "spacing": [0.25, 0.25, depth], "mask": save(mask)}
        job = sheet(grid=grid, tissue={"velocity_l": 0.6, "velocity_t": 0.22})
        job |= {"time": {"duration": 60, "dt": 0.02}, "beat": [{"stimulus": [pace((1, 4, 0))]}]}
        return [note for note in check(job)["notes"] if " is sigma_t" in note]

    assert notes(256, 1) == notes(40, 0.25) != []


def two_speeds() -> Array:
    velocity = np.full((96, 4, 1), 0.5)
    velocity[48:] = 0.3
    return velocity


def strip(tissue: Keys, **tables: Any) -> Keys:
    face = {"lo": [0, 0, 0], "hi": [1.5, 9, 9], "duration": 2, "amplitude": 0.5}
    beat = {"stimulus": [face]} | tables.pop("beat", {})
    grid = {"shape": (96, 4, 1), "spacing": 0.25}
    return sheet(grid=grid, time={"duration": 90}, tissue=tissue, beat=[beat], **tables)


def strip_fit(tissue: Keys, fit: Keys) -> Keys:
    times = activation(strip({"velocity_l": save(two_speeds()), "velocity_t": 0.3}))
    return strip(tissue, beat={"observed": save(times)}, kind="fit", fit=fit)


def test_a_field_of_velocities_in_any_unit() -> None:
    times = activation(
        strip({"velocity_l": save(100 * two_speeds()) + ":unit=cm/s", "sigma_t": 0.1})
    )
    assert 4 / (times[38, 0, 0] - times[22, 0, 0]) == pytest.approx(0.5, rel=0.01)
    assert 4 / (times[86, 0, 0] - times[70, 0, 0]) == pytest.approx(0.3, rel=0.01)


@pytest.mark.parametrize(
    ("tissue", "parameter", "bounds"),
    [
        ({"velocity_l": 0.4, "velocity_t": 0.3}, "velocity_l", {"velocity_l": [0.2, 0.7]}),
        ({"velocity_l": 0.4, "velocity_t": 0.3}, "scale", {"velocity_l": [0.2, 0.7]}),
        ({"sigma_l": 0.25, "sigma_t": 0.2}, "sigma_l", {"sigma_l": [0.05, 0.7]}),
    ],
)
def test_a_fit_gives_the_true_velocities(tissue: Keys, parameter: str, bounds: Keys) -> None:
    out = run(strip_fit(tissue, {"parameters": [parameter], "bounds": bounds}), "--threads=1")
    found = np.load(out / "velocity_l.npy")
    assert found[22:38].mean() == pytest.approx(0.5, rel=0.02)
    assert found[70:86].mean() == pytest.approx(0.3, rel=0.02)
    assert (out / "velocity_t.npy").exists() == (parameter == "scale")


def test_a_fit_keeps_its_bounds_and_its_record_gives_it_again() -> None:
    fit = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.35, 0.45]}, "iterations": 12}
    job = strip_fit({"velocity_l": 0.4, "velocity_t": 0.3, "fibres": [3, 1, 0]}, fit)
    out = run(job, "--threads=1")
    found = np.load(out / "velocity_l.npy")
    assert (found.min(), found.max()) == pytest.approx((0.35, 0.45), rel=1e-9)
    adhex("run", out / "job.json", "--out", "again", "--threads=1")
    assert read_result(out.parent / "again")["digest"] == read_result(out)["digest"]
    more = run(job | {"fit": fit | {"continue_from": str(out), "iterations": 0}}, "--threads=1")
    np.testing.assert_allclose(np.load(more / "velocity_l.npy"), found, rtol=1e-6)


def test_a_fit_of_cells_that_set_the_speed_gives_no_velocity() -> None:
    bounds = {"sigma_l": [0.05, 0.7], "tau_in": [0.2, 0.4]}
    fit = {"parameters": list(bounds), "bounds": bounds, "iterations": 1}
    out = run(strip_fit({"sigma_l": 0.25, "sigma_t": 0.2}, fit), "--threads=1")
    assert "velocity_l" not in read_result(out)["outputs"]


def test_bad_velocities_are_named() -> None:
    def message(job: Keys) -> str:
        return adhex("check", write(job), code=2).stderr

    good = {"velocity_l": 0.5, "velocity_t": 0.3}
    assert "both set the conductivity" in message(strip(good | {"sigma_l": 0.2}))
    assert "tissue.velocity_l has 50, but it is in m/s" in message(strip(good | {"velocity_l": 50}))
    assert "tissue.velocity_t" in message(strip(good | {"velocity_t": 0}))
    assert "tau_in sets the front's" in message(strip(good | {"tau_in": save(two_speeds())}))
    check(strip(good | {"tau_close": save(300 * two_speeds())}))
    fit: Keys = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.1, 0.45]}}
    assert "0.5 m/s, which is outside fit.bounds.velocity_l" in message(strip_fit(good, fit))
    assert "fit.bounds.velocity_l" in message(strip_fit(good, fit | {"bounds": {}}))


def diagonal_speed(tissue: Keys, across: bool) -> float:
    """Of a front that runs along the diagonal of a sheet whose fibres lie at 45 degrees."""
    x, y, _ = np.indices((150, 150, 1)) * 0.4
    band = {"region": save((x + y <= 56) & (x + y >= 52)), "duration": 2, "amplitude": 0.5}
    job = sheet(
        grid={"shape": x.shape, "spacing": 0.4},
        time={"duration": 60 if across else 25, "dt": 0.05},
        tissue=tissue | {"fibres": [1, -1 if across else 1, 0]},
        beat=[{"stimulus": [band]}],
        accept=["all"],
    )
    times = np.diagonal(activation(job)[:, :, 0])
    return float(7 * 0.4 * np.sqrt(2) / (times[86] - times[79]))


def oblique(tissue: Keys, fit: Keys | None = None) -> Keys:
    """A small sheet of that tissue, or a fit of it to fronts of 0.6 and 0.2 m/s."""
    keys = {"grid": {"shape": (24, 24, 1), "spacing": 0.4}, "time": {"duration": 70, "dt": 0.05}}
    job = sheet(tissue=tissue | {"fibres": [1, 1, 0]}, accept=["all"], **keys)
    if fit is None:
        return job
    times = activation(oblique({"velocity_l": 0.6, "velocity_t": 0.2}))
    return job | {"kind": "fit", "fit": fit, "beat": [job["beat"][0] | {"observed": save(times)}]}


def medians(job: Keys, *names: str) -> Keys:
    out = run(job, "--threads=1")
    return {name: float(np.median(np.load(out / f"{name}.npy"))) for name in names}


@pytest.mark.parametrize("fitted", [("sigma_l", "sigma_t"), ("sigma_l",)])
def test_a_fit_gives_the_speeds_of_the_pair_that_it_ends_with(fitted: tuple[str, ...]) -> None:
    """It starts from isotropic tissue. A velocity that it does not fit changes too."""
    bounds = {name: [0.03, 0.7] for name in fitted}
    fit = {"parameters": fitted, "bounds": bounds, "iterations": 12}
    job = oblique({"sigma_l": 0.1, "velocity_t": 0.2}, fit)
    found = medians(job, *fitted, "velocity_l", "velocity_t")
    notes = " ".join(check(job)["notes"]).split()
    pair = {"sigma_t": float(notes[notes.index("sigma_t") + 2])} | {n: found[n] for n in fitted}
    assert pair["sigma_l"] > 3 * pair["sigma_t"]
    assert found["velocity_l"] == pytest.approx(diagonal_speed(pair, across=False), rel=0.01)
    assert found["velocity_t"] == pytest.approx(diagonal_speed(pair, across=True), rel=0.01)


def test_each_cell_of_a_field_is_tuned_for_its_own_pair() -> None:
    x, y, _ = np.indices((150, 150, 1)) * 0.4
    along = save(np.where(abs(x + y - 63) < 14, 0.6, 0.25))
    tissue = {"velocity_l": along, "velocity_t": 0.2}
    assert diagonal_speed(tissue, across=True) == pytest.approx(0.2, rel=0.01)


def test_a_velocity_that_oblique_fibres_rule_out_is_refused() -> None:
    job = oblique({"velocity_l": 0.6, "velocity_t": 0.04}) | {"accept": []}
    assert "as slow as tissue.velocity_t" in refusal(job, "coarse-grid")


def cable(model: Keys, tissue: Keys, start: float = 0, length: float = 60, **tables: Any) -> Keys:
    face = {"lo": [0, 0, 0], "hi": [1.5, 1, 1], "duration": 2, "amplitude": 50, "start": start}
    grid = {"shape": (round(length / 0.25), 1, 1), "spacing": 0.25}
    time = {"duration": start + 2 * length}
    keys = {"grid": grid, "time": time, "model": TEN_TUSSCHER | model, "tissue": tissue}
    return sheet(beat=[{"stimulus": [face]}], **keys | tables)


ISOTROPIC = {"velocity_l": 0.6, "velocity_t": 0.6}


@pytest.mark.parametrize(("model", "start"), [({}, 0), ({}, 200), ({"k_o": 7}, 500)])
def test_a_velocity_holds_whenever_the_front_runs(model: Keys, start: float) -> None:
    times = activation(cable(model, ISOTROPIC, start)).ravel()
    for first in 20, 200:
        assert 5 / (times[first + 20] - times[first]) == pytest.approx(0.6, rel=0.01)


def test_cells_that_are_far_from_rest_have_no_velocity() -> None:
    message = adhex("check", write(cable({"k_o": 8}, ISOTROPIC)), code=2).stderr
    assert "do not start at rest" in message
    assert "S/m" in message
    job = cable({"k_o": 8}, {"sigma_l": 0.17, "sigma_t": 0.17}, length=15)
    job["beat"][0]["observed"] = save(activation(job))
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.2]}, "iterations": 0}
    out = run(job | {"kind": "fit", "fit": fit}, "--threads=1")
    assert "velocity_l" not in read_result(out)["outputs"]


def test_default_cells_keep_their_velocities_in_a_long_run() -> None:
    layers = save(np.repeat([0.073, 0.294], 120).reshape(-1, 1, 1))
    check(cable({}, ISOTROPIC, time={"duration": 1000}, length=600))
    check(cable({"g_to": layers}, ISOTROPIC))


@pytest.mark.parametrize(("name", "usual", "odd"), [("tau_close", 150, 10), ("v_gate", 0, 0.2)])
def test_one_cell_of_a_field_can_set_the_speed(name: str, usual: float, odd: float) -> None:
    field = np.full((96, 4, 1), float(usual))
    field[1, 1] = odd
    job = strip({"velocity_l": 0.5, "velocity_t": 0.3, name: save(field)})
    assert "S/m" in adhex("check", write(job), code=2).stderr


def test_so_can_the_bound_of_a_fitted_parameter() -> None:
    for least, written in (10, False), (100, True):
        bounds = {"sigma_l": [0.05, 0.7], "tau_close": [least, 200]}
        fit = {"parameters": list(bounds), "bounds": bounds, "iterations": 0}
        out = run(strip_fit({"sigma_l": 0.25, "sigma_t": 0.2}, fit), "--threads=1")
        assert ("velocity_l" in read_result(out)["outputs"]) == written


def test_one_conductivity_cannot_serve_two_spacings() -> None:
    def slab(slices: int, spacing: float, **tissue: float) -> Keys:
        grid = {"shape": (8, 40, slices), "spacing": [0.25, 0.25, spacing]}
        return sheet(grid=grid, tissue={"velocity_l": 0.7} | tissue)

    assert "S/m" in refusal(slab(12, 0.5, velocity_t=0.25), "coarse-grid")
    check(slab(12, 0.25, velocity_t=0.25))
    check(slab(4, 0.5, velocity_t=0.25))
    job = slab(12, 0.5, sigma_t=0.11)
    job["beat"][0]["observed"] = save(activation(job))
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.9, 1]}, "iterations": 0}
    outputs = read_result(run(job | {"kind": "fit", "fit": fit}, "--threads=1"))["outputs"]
    assert "velocity_l" in outputs
    assert "velocity_t" not in outputs


def test_no_gradient_is_taken_by_what_the_tuning_would_undo() -> None:
    job = strip_fit({"velocity_l": 0.5, "velocity_t": 0.3}, {}) | {"kind": "gradient"}
    check(job | {"differentiate": ["sigma_l", "sigma_t"]})
    message = adhex("check", write(job | {"differentiate": ["tau_out"]}), code=2).stderr
    assert "the gradient by tau_out holds the conductivities fixed" in message


def test_a_fit_goes_on_within_its_bounds_on_a_finer_grid() -> None:
    fit = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.35, 0.45]}, "iterations": 12}
    job = strip_fit({"velocity_l": 0.4, "velocity_t": 0.3}, fit)
    times = np.load(job["beat"][0]["observed"])[10:, 0, 0]
    rows = np.column_stack([0.25 * np.arange(10, 96), 0 * times, 0 * times, times])
    job["beat"][0]["observed"] = save(rows)
    finer = {"shape": (191, 7, 1), "spacing": 0.125}
    fit |= {"continue_from": str(run(job, "--threads=1")), "iterations": 0}
    out = run(job | {"grid": finer, "fit": fit}, "--threads=1")
    assert np.load(out / "velocity_l.npy").max() == pytest.approx(0.45, rel=1e-9)
    assert any("start on a bound" in note for note in read_result(out)["notes"])


def test_velocities_raise_no_doubt_on_the_units_of_conductivities() -> None:
    grid = {"shape": (48, 40, 1), "spacing": 0.5}
    beat = [{"stimulus": [pace(radius=4)]}]
    check(sheet(grid=grid, beat=beat, tissue={"velocity_l": 1.2, "velocity_t": 0.5}))
    refusal(sheet(grid=grid, beat=beat, tissue={"sigma_l": 2.3, "sigma_t": 0.4}), "units")
    uneven = {"shape": (48, 20, 1), "spacing": [0.1, 0.6, 0.1]}
    check(sheet(grid=uneven, beat=beat, tissue={"velocity_l": 0.25, "velocity_t": 0.25}))
    assert "swapped" in refusal(sheet(tissue={"velocity_l": 0.3, "velocity_t": 0.6}), "units")


def test_a_short_step_has_a_velocity() -> None:
    edge = {"lo": [0, 0, 0], "hi": [6, 0, 0], "duration": 4, "amplitude": 0.5}
    job = sheet(
        grid={"shape": (120, 1, 1), "spacing": 0.5},
        time={"duration": 85, "dt": 0.001},
        model={"name": "aliev-panfilov"},
        tissue=ISOTROPIC,
        beat=[{"stimulus": [edge]}],
    )
    times = np.load(run(job, "--threads=1") / "activation_0.npy").ravel()
    assert 12 / (times[90] - times[66]) == pytest.approx(0.6, rel=0.01)


def test_nor_can_it_serve_the_axes_and_the_diagonals_of_coarse_cubes() -> None:
    def block(spacing: float) -> Keys:
        grid = {"shape": (20, 20, 20), "spacing": spacing}
        beat = [{"stimulus": [pace((2, 2, 2), radius=2)]}]
        return sheet(grid=grid, beat=beat, tissue={"velocity_l": 0.5, "velocity_t": 0.2})

    assert "in one direction across the fibres" in refusal(block(0.45), "coarse-grid")
    check(block(0.2))


def test_a_held_velocity_is_converted_as_the_continued_fits_release_did() -> None:
    grid = {"shape": (24, 24, 9), "spacing": 0.4}
    tissue = {"velocity_l": 0.5, "velocity_t": 0.33, "fibres": [1, 0.5, 0]}
    beat: Keys = {"stimulus": [pace((1, 1, 0), pinned=True)]}
    job = sheet(grid=grid, tissue=tissue, beat=[beat], time={"duration": 60})
    fit = {"parameters": ["velocity_l"], "bounds": {"velocity_l": [0.35, 0.7]}, "iterations": 1}
    recorded = [beat | {"observed": save(activation(job))}]
    out = run(job | {"kind": "fit", "beat": recorded, "fit": fit}, "--threads=1")
    again = job | {"fit": {"continue_from": str(out)}}
    assert "sigma_t = 0.193" in " ".join(check(again)["notes"])
    result = read_result(out)
    for release, sigma in [
        ({"numerics": 4}, 0.190),
        ({"upgraded": True}, 0.190),
        ({"upgraded": True, "settled_numerics": 4}, 0.190),
        ({"upgraded": True, "settled_numerics": 5}, 0.193),
    ]:
        (out / "result.json").write_text(json.dumps(result | {"job": result["job"] | release}))
        assert f"sigma_t = {sigma:.3f}" in " ".join(check(again)["notes"])


def test_tired_cells_are_doubted_and_change_no_conductivity() -> None:
    tissue = {"velocity_l": 0.5, "velocity_t": 0.3}
    tired = {"initial": {"h": 0.7}}
    assert "rested cells" in refusal(strip(tissue, beat=tired), "rested-velocity")
    notes = check(strip(tissue, beat=tired, accept=["rested-velocity"]))["notes"]
    assert set(check(strip(tissue))["notes"]) < set(notes)
    excited_end = save(1.0 * (np.indices((96, 4, 1))[0] < 60))
    check(strip(tissue, beat={"initial": {"v": excited_end}}))
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.7]}, "iterations": 0}
    job = strip_fit({"sigma_l": 0.25, "sigma_t": 0.2}, fit)
    job["beat"][0] |= tired
    assert "velocity_l" not in read_result(run(job, "--threads=1"))["outputs"]


@pytest.mark.parametrize(("model", "first", "second"), [(TEN_TUSSCHER, 6, 10), ({}, 330, 70)])
def test_two_runs_in_velocities_are_one_long_run(model: Keys, first: int, second: int) -> None:
    def final(duration: int, **beat: Any) -> Any:
        job = cable({}, ISOTROPIC, length=15, time={"duration": duration, "dt": 0.02})
        job["beat"][0]["stimulus"][0]["amplitude"] = 50 if model else 0.5
        job["beat"][0] |= beat | {"final_state": True}
        return run(job | {"model": model, "accept": ["all"]}, "--threads=1")

    split = final(second, stimulus=[], initial_from=str(final(first)))
    whole = final(first + second)
    np.testing.assert_array_equal(*(np.load(out / "final_v_0.npy") for out in (split, whole)))
