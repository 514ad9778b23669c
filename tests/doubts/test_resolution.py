"""Grids, steps and shapes that are too coarse or too thin, beside their sound twins."""

import re

import numpy as np
import pytest
from harness import adhex, read_result
from sheet import (
    SHAPE,
    SPACING,
    Keys,
    activation,
    check,
    electrodes,
    fitted,
    pace,
    refusal,
    run,
    save,
    scored,
    sheet,
    write,
)


def cable(model: str, sigma: float, spacing: float, dt: float) -> Keys:
    amplitude = 50 if model == "ten-tusscher" else 0.5
    stimulus = {"lo": [-1, -1, -1], "hi": [1.5, 1, 1], "duration": 2, "amplitude": amplitude}
    return sheet(
        grid={"shape": [round(8 / spacing) + 1, 1, 1], "spacing": spacing},
        model={"name": model},
        time={"duration": 20 if model == "ten-tusscher" else 130, "dt": dt},
        tissue={"sigma_l": sigma, "sigma_t": sigma},
        beat=[{"stimulus": [stimulus]}],
    )


def speed(job: Keys) -> float:
    times = activation(job).ravel()
    return float(2 / (times[len(times) * 3 // 4] - times[len(times) // 2]))


@pytest.mark.parametrize(
    ("model", "sigma", "spacing", "dt"),
    [
        ("mitchell-schaeffer", 0.02, 0.25, 0.1),
        ("aliev-panfilov", 0.02, 0.5, 0.1),
        ("ten-tusscher", 0.133, 0.2, 0.02),
    ],
)
def test_the_stated_error_is_the_real_one(
    model: str, sigma: float, spacing: float, dt: float
) -> None:
    job = cable(model, sigma, spacing, dt)
    real = speed(job) / speed(cable(model, sigma, spacing / 8, dt / 10)) - 1
    assert real < -0.03
    stated = check(job)["speed_error"]
    assert stated == {"along": pytest.approx(real, abs=0.02), "across": None}
    assert read_result(run(job))["speed_error"] == stated


def test_the_spacing_that_a_refusal_names_is_fine_enough() -> None:
    message = refusal(cable("ten-tusscher", 0.133, 1, 0.005), "coarse-grid")
    found = re.search(r"A spacing of (\S+) mm", message)
    assert found
    assert (
        -0.1
        <= check(cable("ten-tusscher", 0.133, float(found[1]), 0.005))["speed_error"]["along"]
        < -0.05
    )


def test_each_direction_has_its_own_spacing() -> None:
    grid = {"shape": SHAPE, "spacing": [0.5, 0.1, 1]}
    tissue = {"sigma_l": 0.3, "sigma_t": 0.02}
    check(sheet(grid=grid, tissue=tissue))
    assert "across" in refusal(
        sheet(grid=grid, tissue=tissue | {"fibres": [0, 1, 0]}), "coarse-grid"
    )


def test_dense_scar_is_not_typical_tissue() -> None:
    sigma = np.full(SHAPE, 0.2)
    sigma[16:] = 1e-9
    assert check(sheet(tissue={"sigma_l": save(sigma), "sigma_t": save(sigma)}))["notes"] == []


def test_a_fit_is_judged_where_its_recordings_take_it() -> None:
    times = electrodes(activation(sheet()))
    low = {"sigma_l": 0.005, "sigma_t": 0.005}
    wide = {"parameters": ["scale"], "bounds": {"scale": [0.01, 100]}}
    check(fitted(scored(times, tissue=low)) | {"fit": wide})
    slow = scored(times * [1, 1, 1, 9], time={"duration": 500})
    refusal(fitted(slow) | {"fit": wide}, "coarse-grid")


@pytest.mark.parametrize("parameter", ["tau_open", "tau_close"])
def test_a_step_must_suit_every_state(parameter: str) -> None:
    model = {parameter: 0.02}
    assert "time constant" in refusal(sheet(model=model), "coarse-step")


def slab(mask: np.ndarray) -> Keys:
    return sheet(grid={"mask": save(mask), "spacing": SPACING, "blocks": [3, 2, 1]})


def test_a_wall_one_cell_thick() -> None:
    mask = np.ones((60, 40, 12), bool)
    mask[50:] = False
    mask[50:, :10, 5:7] = True
    check(slab(mask))
    mask[50:, :10, 5] = False
    assert "wall of 100 cells" in refusal(slab(mask), "thin-tissue")


@pytest.mark.parametrize("other_way", [False, True])
def test_a_bridge_one_cell_thick(other_way: bool) -> None:
    mask = np.ones(SHAPE, bool)
    mask[22:25, : 36 if other_way else 40] = False
    mask[22:25, 4:6] = True
    check(slab(mask))
    mask[22:25, 4] = False
    assert "bridge of 3 cells" in refusal(slab(mask), "thin-tissue")


def test_a_slanting_cut_is_sound_and_a_slanting_bridge_is_not() -> None:
    x, y, _ = np.indices(SHAPE)
    check(slab(x + y != 40))
    assert "bridge of 3 cells" in refusal(slab((abs(x - 23) > 1) | (x + y == 40)), "thin-tissue")


def test_a_rough_surface_is_sound() -> None:
    x, y, z = np.indices((41, 41, 41)) - 20
    bumps = np.random.default_rng(0).uniform(-0.7, 0.7, x.shape)
    shell = abs(np.sqrt(x**2 + y**2 + z**2) - 15 + bumps) < 4
    job = slab(shell) | {"beat": [{"stimulus": [pace((5, 5, 1))]}]}
    assert check(job)["cells"] < shell.sum()


def scarred(scar: np.ndarray, value: float = 1e-9) -> Keys:
    sigma = save(np.where(scar, value, 0.2))
    grid = {"shape": SHAPE, "spacing": SPACING, "blocks": [2, 2, 1]}
    return sheet(grid=grid, tissue={"sigma_l": sigma, "sigma_t": sigma})


def test_muscle_between_fast_layers_is_no_scar() -> None:
    thin = np.indices(SHAPE)[0] == 24

    def layered(along: float, across: float) -> Keys:
        tissue = {"sigma_l": np.where(thin, along, 4), "sigma_t": np.where(thin, across, 4)}
        return sheet(tissue={name: save(field) for name, field in tissue.items()}, accept=["units"])

    check(layered(0.13, 0.02))
    refusal(layered(0.02, 0.02), "thin-tissue")
    refusal(layered(0.13, 0.001), "thin-tissue")


def test_a_scar_must_be_thick_enough_to_block() -> None:
    x, y, _ = np.indices(SHAPE)
    for thin in (x == 24, abs(x - y - 9.5) < 1):
        assert "mask" in refusal(scarred(thin), "thin-tissue")
    assert "out of the mask" in adhex("check", write(scarred(x == 24, 0)), code=2).stderr
    check(scarred(np.hypot(x - 24, y - 20) <= 8))
    assert np.isnan(activation(scarred(abs(x - 24.5) < 1))[26:]).all()
