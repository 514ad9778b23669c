"""Velocities in m/s, as guess, bounds and output, against fronts that the engine itself runs."""

from typing import Any

import numpy as np
import pytest
from harness import adhex, read_result
from sheet import Array, Keys, activation, check, run, save, sheet, write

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
