"""Units, marks, clocks and places that make a loss mean nothing, beside their sound twins."""

import contextlib
from typing import Any

import h5py
import numpy as np
import pytest
from harness import adhex, read_result
from sheet import (
    SHAPE,
    SPACING,
    Array,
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

FIT_CLOCK = {"offset": "fit"}


@pytest.fixture(scope="module")
def truth(tmp_path_factory: pytest.TempPathFactory) -> Array:
    with contextlib.chdir(tmp_path_factory.mktemp("truth")):
        return activation(sheet())


def isotropic(sigma: float) -> Keys:
    return {"sigma_l": sigma, "sigma_t": sigma}


@pytest.mark.parametrize(
    ("tables", "unit"),
    [
        ({"model": {"chi": 1400, "cm": 1}}, "per cm"),
        ({"model": {"chi": 1400}}, "per cm"),
        ({"tissue": isotropic(2e-4)}, "S/mm"),
        ({"tissue": isotropic(200)}, "mS/m"),
        ({"grid": {"shape": SHAPE, "spacing": 0.025}}, "like cm"),
        (
            {"grid": {"shape": SHAPE, "spacing": 250}, "beat": [{"stimulus": [pace((0, 0, 0))]}]},
            "micrometres",
        ),
        ({"time": {"duration": 0.06}}, "seconds"),
        ({"time": {"dt": 5e-5, "steps": 1200}}, "seconds"),
        ({"beat": [{"stimulus": [pace(radius=1500)]}]}, "micrometres"),
    ],
)
def test_a_job_in_other_units(tables: Keys, unit: str) -> None:
    assert unit in refusal(sheet(**tables), "units")


@pytest.mark.parametrize(
    "tables",
    [
        {"tissue": isotropic(1.0)},
        {"tissue": isotropic(2.0), "model": {"chi": 1400}},
        {"tissue": isotropic(0.1), "model": {"chi": 1, "cm": 1}},
    ],
)
def test_numbers_that_make_a_sound_speed_are_not_doubted(tables: Keys) -> None:
    assert check(sheet(**tables))["notes"] == []


@pytest.mark.parametrize(
    ("length", "time", "unit"),
    [(0.1, 1, "like cm"), (1e-3, 1, "like metres"), (1, 1e-3, "like seconds"), (1, 1e3, "micro")],
)
def test_electrodes_in_other_units(truth: Array, length: float, time: float, unit: str) -> None:
    job = scored(electrodes(truth) * [length, length, length, time], FIT_CLOCK)
    assert unit in refusal(job, "units")
    assert unit.split()[-1] in adhex("check", write(fitted(job)), code=2).stderr


@pytest.mark.parametrize(("gain", "baseline"), [(110, -85), (1e-3, 0), (100, 1000)])
def test_traces_on_another_scale(gain: float, baseline: float) -> None:
    beat = {"stimulus": [pace()], "receivers": [[2, 2, 0], [5, 5, 0]]}
    traces = np.load(run(sheet(beat=[beat])) / "traces_0.npy")
    check(sheet(kind="gradient", beat=[beat | {"observed_traces": save(traces)}]))
    beat["observed_traces"] = save(gain * traces + baseline)
    assert "rests at 0 and activates at 0.5" in refusal(
        sheet(kind="gradient", beat=[beat]), "units"
    )
    job = sheet(kind="gradient", beat=[beat | {"gain": "fit"}])
    if baseline == 0:
        check(job)
    else:
        refusal(job, "units")


@pytest.mark.parametrize("mark", [-1, 0, 60, 999, 9999, -999, 1e30])
def test_marks_for_no_time(truth: Array, mark: float) -> None:
    marked = truth.copy()
    marked[36:] = mark
    for recorded in (marked, electrodes(marked)):
        assert "no time" in refusal(scored(recorded, FIT_CLOCK), "time-marks")
    check(scored(marked, {"weights": save(marked != mark)}))


def test_one_mark_and_marks_amid_relative_times(truth: Array) -> None:
    rows = electrodes(truth)
    rows[-1, 3] = 0
    refusal(scored(rows), "time-marks")
    relative = truth - np.median(truth)
    relative[40:] = 0
    refusal(scored(relative, FIT_CLOCK), "time-marks")


@pytest.mark.parametrize("seed", range(6))
def test_rounded_noisy_times_are_sound(truth: Array, seed: int) -> None:
    random = np.random.default_rng(seed)
    times = np.round(truth + random.normal(0, seed / 4, SHAPE))
    for recorded in (times, electrodes(times, every=4 + 2 * seed)):
        check(scored(recorded, tissue=isotropic(random.uniform(0.05, 0.8))))
    for zero in (times.min(), np.median(times)):
        check(scored(times - zero, FIT_CLOCK))
        check(scored(electrodes(times - zero, every=4 + seed), FIT_CLOCK))


@pytest.mark.parametrize(("ahead", "way"), [(10, "late"), (330, "late"), (-10, "early")])
def test_a_clock_that_is_off(truth: Array, ahead: float, way: str) -> None:
    for recorded in (truth + ahead, electrodes(truth + ahead, every=3)):
        assert f"too {way}" in refusal(scored(recorded), "clock")
        refusal(scored(recorded, {"offset": -ahead}), "clock")
        check(scored(recorded, {"offset": ahead}))
        check(scored(recorded, FIT_CLOCK))


def test_a_detour_is_no_late_clock() -> None:
    mask = np.ones(SHAPE, bool)
    mask[12, :34] = False
    tables: Keys = {"grid": {"spacing": SPACING, "mask": save(mask)}, "time": {"duration": 90}}
    behind = activation(sheet(**tables))
    behind[:13] = np.nan
    check(scored(behind, **tables))


def test_times_of_a_second_wave(truth: Array) -> None:
    twice = {"stimulus": [pace(), pace(start=330)]}
    time = {"duration": 400}
    check(scored(truth, twice | {"receivers": [[5, 5, 0]]}, time=time))
    refusal(scored(truth, twice, time=time), "repeated-activation")
    refusal(scored(truth + 330, twice, time=time), "repeated-activation")
    refusal(scored(truth, twice | FIT_CLOCK, time=time), "repeated-activation")
    check(scored(truth, {"stimulus": [pace(), pace((11, 9, 0), start=20)]} | FIT_CLOCK))


def test_a_second_wave_on_its_own_clock(truth: Array) -> None:
    twice = {"stimulus": [pace(), pace((6, 8, 0), start=400)]}
    time = {"duration": 460}
    second = activation(sheet(beat=[{"stimulus": [pace((6, 8, 0))]}]))
    for form in (np.asarray, electrodes):
        check(scored(form(truth), twice, time=time))
        refusal(scored(form(second), twice, time=time), "repeated-activation")


@pytest.mark.parametrize("duration", [2.5, 4, 5])
def test_a_run_may_end_soon_after_a_stimulus_that_fired_its_cells(duration: float) -> None:
    """No row of this plane front happens to cross in the run's last steps."""
    edge = {"lo": [0, 0, 0], "hi": [3, 9, 9], "duration": 2, "amplitude": 0.5}
    job = sheet(
        grid={"shape": [40, 4, 1], "spacing": 0.25},
        time={"dt": 0.025, "duration": duration},
        tissue={"sigma_l": 0.3, "sigma_t": 0.15},
        beat=[{"stimulus": [edge]}],
    )
    assert np.isfinite(activation(job)[14]).all()
    tiny = pace((5, 0.5, 0), radius=0.1)
    refusal(job | {"beat": [{"stimulus": [tiny]}]}, "no-capture", "--threads=1")


@pytest.mark.parametrize(
    ("model", "sound", "wrong"),
    [
        ("mitchell-schaeffer", {"v": 1.3, "h": -0.01}, {"v": -85}),
        ("mitchell-schaeffer", {"h": 0.8}, {"h": 80}),
        ("aliev-panfilov", {"w": 2.5}, {"v": 20}),
        ("ten-tusscher", {"v": 60, "na_i": 14, "ca_ss": 2}, {"v": -85_000}),
    ],
)
def test_an_initial_state_in_other_units(model: str, sound: Keys, wrong: Keys) -> None:
    job = sheet(model={"name": model}, accept=["coarse-grid", "coarse-step"])
    check(job | {"beat": [{"initial": sound}]})
    ((state, value),) = wrong.items()
    field = np.zeros(SHAPE)
    field[-1, -1] = value
    message = refusal(job | {"beat": [{"initial": {state: save(field)}}]}, "units")
    assert f"the initial state {state} runs from" in message


def test_a_few_steps_are_a_trial_run_but_give_no_gradient(truth: Array) -> None:
    few = {"dt": 0.05, "steps": 8}
    assert np.isnan(activation(sheet(time=few))).all()
    refusal(scored(truth, time=few), "no-capture", "--reference")


def test_times_on_another_scale_in_a_fit(truth: Array) -> None:
    check(fitted(scored(1.5 * truth)))
    assert "lasts only" in refusal(fitted(scored(10 * truth)), "unreached-tissue")
    refusal(fitted(scored(truth / truth.max())), "units")


def test_conductivities_in_millisiemens_per_cm(truth: Array) -> None:
    check(sheet(tissue={"sigma_l": 1.0, "sigma_t": 0.3}))
    for tissue in ({"sigma_l": 1.334, "sigma_t": 0.176}, {"sigma_l": 2, "sigma_t": 2}):
        assert "mS/cm" in refusal(sheet(tissue=tissue), "units")
    assert "mS/cm" in refusal(scored(truth, tissue=tissue), "units")
    check(scored(activation(sheet(tissue=tissue, accept=["units"])), tissue=tissue))
    check(sheet(tissue=tissue, grid={"shape": [200, 1, 1], "spacing": SPACING}))


def test_a_fitted_field_may_be_quicker_than_a_typed_one() -> None:
    def with_field(sigma_l: Array) -> Keys:
        return sheet(tissue={"sigma_l": save(sigma_l), "sigma_t": 0.5})

    fitted_scale = np.random.default_rng(0).normal(1, 1e-3, SHAPE)
    check(with_field(1.4 * fitted_scale))
    assert "continue_from" in refusal(with_field(6 * fitted_scale), "units")
    assert "mS/cm" in refusal(with_field(np.where(fitted_scale > 1, 1.4, 1.5)), "units")


def test_a_front_that_runs_toward_its_stimulus(truth: Array) -> None:
    noise = np.random.default_rng(0).normal(0, 10, SHAPE)
    for form in (np.asarray, electrodes):
        check(scored(form(truth + noise), FIT_CLOCK))
        for wrong in (-truth, truth[::-1, ::-1]):
            assert "toward" in refusal(scored(form(wrong), FIT_CLOCK), "orientation")


@pytest.mark.parametrize("tissue", [isotropic(0.2), {"sigma_l": 0.4, "sigma_t": 0.08}])
def test_a_recording_mirrored_about_one_axis(tissue: Keys) -> None:
    truth = activation(sheet(tissue=tissue))
    truth += np.random.default_rng(0).normal(0, 0.5, SHAPE)
    for axis, letter in enumerate("xy"):
        for form in (np.asarray, lambda times: electrodes(np.asarray(times), first=2)):
            job = scored(form(np.flip(truth, axis)), FIT_CLOCK, tissue=tissue)
            message = refusal(job, "orientation")
            assert f"with {letter} reversed" in message or "toward" in message


@pytest.mark.parametrize(("true", "given"), [((1, 1), (4, 2)), ((8, 1), (4, 1)), ((6, 7), (6, 3))])
def test_a_site_that_is_a_few_mm_off_is_no_mirror_image(
    true: tuple[int, int], given: tuple[int, int]
) -> None:
    truth = activation(sheet(beat=[{"stimulus": [pace((*true, 0))]}]))
    check(fitted(scored(truth, FIT_CLOCK | {"stimulus": [pace((*given, 0))]})))


def test_conductivities_that_are_swapped_or_in_two_units() -> None:
    scar = np.where(np.indices(SHAPE)[0] > 30, 0.5, 1)
    for along, across in ((0.2, 0.8), (0.1, 0.3), (0.1334, 0.176)):
        numbers = {"sigma_l": along, "sigma_t": across}
        for tissue in (numbers, {name: save(scar * sigma) for name, sigma in numbers.items()}):
            assert "swapped" in refusal(sheet(tissue=tissue), "units")


def test_a_fit_may_start_or_end_with_the_fast_direction_across_the_fibres(truth: Array) -> None:
    guess = {"sigma_l": 0.1, "sigma_t": 0.2}
    refusal(fitted(scored(truth, tissue=guess)), "units")
    fit = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.5]}}
    check(scored(truth, tissue=guess, kind="fit", fit=fit))
    found = {"sigma_l": 0.1, "sigma_t": save(np.random.default_rng(0).uniform(0.2, 0.4, SHAPE))}
    check(sheet(tissue=found))
    refusal(sheet(tissue=found | {"fibres": [1, 1, 0]}), "units")


def test_a_threshold_that_no_front_crosses() -> None:
    for threshold in (-40, 0, 20):
        assert "rests at 0" in refusal(sheet(model={"threshold": threshold}), "units")
    for threshold in (0.05, 0.85):
        assert np.isfinite(activation(sheet(model={"threshold": threshold}))).all()


def test_one_time_for_all_cells_is_a_target_or_an_empty_file() -> None:
    check(scored(np.full(SHAPE, 20.0)))
    refusal(scored(np.zeros(SHAPE)), "time-marks")
    refusal(fitted(scored(np.full(SHAPE, 20.0))), "time-marks")


def test_recorded_traces_of_a_beat_that_does_not_capture() -> None:
    beat = {"stimulus": [pace()], "receivers": [[2, 2, 0], [5, 5, 0]]}
    strong = save(np.load(run(sheet(beat=[beat])) / "traces_0.npy"))
    weak = beat | {"stimulus": [pace(radius=0.1)], "observed_traces": strong}
    refusal(sheet(kind="gradient", beat=[weak]), "no-capture", "--threads=1")


def sound(source: Keys, beat: Keys, **grid: Any) -> Keys:
    ricker = {"center": [2, 5, 0], "radius": 0.3, "frequency": 300, "amplitude": 1} | source
    return {
        "kind": "gradient" if beat else "forward",
        "grid": {"shape": SHAPE, "spacing": SPACING} | grid,
        "time": {"dt": 4e-5, "steps": 350},
        "model": {"name": "acoustic"},
        "beat": [{"receivers": [[10, 5, 0]], "stimulus": [ricker]} | beat],
    }


def test_sound_that_reaches_no_receiver() -> None:
    recorded = {"observed": save(np.load(run(sound({}, {})) / "traces_0.npy"))}
    run(sound({}, recorded))
    for source in ({"frequency": 0.3}, {"start": 1}):
        assert "kHz" in refusal(sound(source, {}), "units")
    walled = sound({}, recorded, mask=save(abs(np.indices(SHAPE)[0] - 24) > 4))
    for how in ("--reference", "--threads=1"):
        assert "millionth" in refusal(walled, "unreached-tissue", how)


def test_a_units_attribute_may_be_capitalised(truth: Array) -> None:
    with h5py.File("seconds.h5", "w") as file:
        file.create_dataset("lat", data=truth / 1000).attrs["Units"] = "s"
    assert read_result(run(scored(truth, {"observed": "seconds.h5"})))["loss"] < 1e-20


def test_a_mark_of_nines(truth: Array) -> None:
    times = truth.astype(np.float32)
    times[30, 30] = -999.9
    assert "-999.9" in refusal(scored(times), "time-marks")


def test_a_large_grid_in_cm() -> None:
    grid = {"shape": [400, 400, 1], "spacing": 0.025}
    small = [{"stimulus": [pace((0.1, 0.1, 0), radius=0.15)]}]
    assert "like cm" in refusal(sheet(grid=grid, beat=small, time={"duration": 350}), "units")
    check(sheet(grid=grid, beat=small))
    check(sheet(grid=grid, time={"duration": 350}))


@pytest.mark.parametrize("periodic", [False, True])
def test_times_in_tissue_that_is_cut_off(truth: Array, periodic: bool) -> None:
    mask = np.ones(SHAPE, bool)
    mask[38:41] = False
    grid = {"spacing": SPACING, "mask": save(mask), "blocks": [3, 2, 1]}
    grid |= {"periodic": [periodic, False, False]}
    for recorded in (truth, electrodes(truth)):
        job = scored(recorded, FIT_CLOCK, grid=grid)
        if periodic:
            check(job)
        else:
            assert "cut off" in refusal(job, "unreached-tissue")
    check(scored(truth, {"stimulus": [pace(), pace((11, 1, 0), start=25)]}, grid=grid))


def test_times_that_the_run_did_not_reach(truth: Array) -> None:
    sigma = np.full(SHAPE, 0.2)
    sigma[24:27] = 1e-9
    blocked = scored(truth, tissue={"sigma_l": save(sigma), "sigma_t": save(sigma)})
    short = {"duration": 25}
    for how in ("--reference", "--threads=1"):
        assert "blocked" in refusal(blocked, "unreached-tissue", how)
        assert "lengthen" in refusal(scored(truth, FIT_CLOCK, time=short), "unreached-tissue", how)
    run(scored(truth, time=short))


def test_a_stimulus_too_weak_for_a_lone_cell() -> None:
    refusal(sheet(beat=[{"stimulus": [pace(), pace((10, 8, 0), amplitude=-0.5)]}]), "no-capture")
    fine = {"shape": SHAPE, "spacing": 0.1}
    assert "try 85" in refusal(sheet(model={"name": "ten-tusscher"}, grid=fine), "no-capture")
    check(sheet(beat=[{"stimulus": [pace(amplitude=0.04)] * 10}]))
    run(sheet(beat=[{"stimulus": [pace(amplitude=0.01)], "receivers": [[1, 1, 0]]}]))


def test_electrodes_far_outside_the_tissue(truth: Array) -> None:
    rows = electrodes(truth)
    check(scored(rows + np.array([1, 0, 0, 0])))
    assert "up to 3.25 mm" in refusal(scored(rows + np.array([4, 0, 0, 0])), "moved-electrodes")


@pytest.mark.parametrize("duration", [0.14, 0.04, 0.3])
def test_a_short_stimulus_keeps_its_charge(duration: float) -> None:
    stimulus = pace(radius=99, duration=duration, amplitude=0.05 / duration)
    inert = {"tau_in": 1e12, "tau_out": 1e12}
    beat = {"stimulus": [stimulus], "receivers": [[0, 0, 0]]}
    job = sheet(model=inert, time={"dt": 0.1, "steps": 10}, beat=[beat], accept=["all"])
    assert np.load(run(job) / "traces_0.npy")[0, -1] == pytest.approx(0.05, rel=1e-9)


@pytest.mark.parametrize(
    "shape", [{"lo": [0, 0, 0], "hi": [0.7, 0, 0]}, {"center": [0, 0, 0], "radius": 0.7}]
)
def test_a_stimulus_covers_the_cells_on_its_surface(shape: Keys) -> None:
    def paced(keys: Keys) -> Array:
        stimulus = keys | {"duration": 2, "amplitude": 0.5}
        grid = {"shape": [61, 1, 1], "spacing": 0.1}
        return activation(sheet(grid=grid, beat=[{"stimulus": [stimulus]}]))

    assert np.array_equal(paced(shape), paced({"lo": [0, 0, 0], "hi": [0.71, 0, 0]}))
