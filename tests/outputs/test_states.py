"""Initial and final states, and gradients that are chained through runs."""

import importlib
import re
import runpy

import adhex
import numpy as np
import pytest
from brief_beats import NOISE, SHAPE, STIMULUS, ionic, sheet, written
from harness import ROOT, adhex_json


@pytest.mark.parametrize(("make", "form"), [(sheet, "npy"), (ionic, "nifti"), (ionic, "hdf5")])
def test_a_continued_run_ends_with_the_whole_runs_bits(make, form, tmp_path):
    mask = np.ones(make().keys["grid"]["shape"])
    mask[7:9, 3:6] = 0
    np.save(tmp_path / "mask.npy", mask)

    def job(steps, **beat):
        grid = {"mask": str(tmp_path / "mask.npy"), "origin": [-0.3, 0.1, 0]}
        return make(final_state=True, **beat).replace(
            grid=grid, time={"duration": None, "steps": steps}
        )

    adhex_json("run", written(job(113), tmp_path), "--out", tmp_path / "first", "--format", form)
    rest = job(90, stimulus=[], initial_from=tmp_path / "first").replace(grid={"blocks": [1, 3, 1]})
    whole, continued = adhex.run(job(203)), adhex.run(rest)
    assert len(whole.final_state()) in (2, 19)
    for state, values in whole.final_state().items():
        np.testing.assert_array_equal(np.isnan(values), mask == 0)
        np.testing.assert_array_equal(continued.final_state()[state], values, state)
    # Its clock starts at 0, and starting above the threshold is no activation.
    later = whole.activation() - 113 * whole.info["job"]["dt"]
    assert (later > 0).any()
    np.testing.assert_allclose(continued.activation(), np.where(later > 0, later, np.nan), 0, 1e-12)


@pytest.mark.parametrize(
    ("start", "whole_start", "keys"),
    [
        (1, 8.3, {}),
        (1.13, 8.43, {}),
        (0, 7.3, {}),
        (0.02, 7.32, {}),
        (0, 7.3, {"duration": 0.07, "amplitude": 20}),
        (0, 7.3, {"center": [-0.05, 1, 0], "speed": 0.5}),
    ],
)
def test_so_does_one_with_a_source(start, whole_start, keys, tmp_path):
    def job(steps, **beat):
        time = {"duration": None, "steps": steps, "dt": 0.05}
        return sheet(final_state=True, **beat).replace(time=time, accept=["all"])

    source, resting = STIMULUS | {"pinned": False} | keys, {"h": 0.9}
    ending = source | {"start": 6.3, "duration": 1, "amplitude": 0.01, "center": STIMULUS["center"]}
    first = job(146, stimulus=[ending], initial=resting)
    adhex_json("run", written(first, tmp_path), "--out", tmp_path / "first")
    rest = job(100, stimulus=[source | {"start": start}], initial_from=tmp_path / "first")
    whole = job(246, stimulus=[ending, source | {"start": whole_start}], initial=resting)
    np.testing.assert_array_equal(*(adhex.run(one).final_state()["v"] for one in (rest, whole)))


def test_a_continued_run_takes_the_step_and_only_the_states_that_it_leaves_open(tmp_path):
    first = adhex.run(sheet(final_state=True).replace(time={"dt": 0.031, "duration": 10}))
    first.save(tmp_path / "first")
    job = sheet(initial_from=tmp_path / "first", initial={"v": 0}, snapshot_times=[0, 5])
    result = adhex.run(job.replace(time={"dt": None}))
    assert result.info["job"]["dt"] == 0.031
    given = sheet(initial={"h": first.final_state()["h"]}, snapshot_times=[0, 5])
    assert adhex.run(given.replace(time={"dt": 0.031})).digest == result.digest
    assert adhex.run(result.job).digest == result.digest


def test_a_fits_tissue_goes_on_from_its_final_state():
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.5]}, "iterations": 2}
    job = sheet("fit", observed=1.1 * adhex.run(sheet()).activation(), final_state=True)
    fitted = adhex.run(job.replace(fit=fit))
    taken = {"continue_from": fitted}
    whole = adhex.run(sheet(final_state=True).replace(fit=taken, time={"duration": 140}))
    rest = adhex.run(sheet(final_state=True, stimulus=[], initial_from=fitted).replace(fit=taken))
    np.testing.assert_array_equal(rest.final_state()["h"], whole.final_state()["h"])


def test_a_run_may_hand_over_its_state_before_a_front_has_left(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("ADHEX_ACCEPT", "coarse-grid")
    whole = adhex.run(sheet(final_state=True)).final_state()["h"]
    for time in 1.7, 2.6:  # No cell activates just before these.
        first = adhex.run(sheet(final_state=True).replace(time={"duration": time}))
        left = [STIMULUS | {"duration": 2 - time}] if time < 2 else []
        rest = sheet(final_state=True, initial_from=first, stimulus=left)
        found = adhex.run(rest.replace(time={"duration": 70 - time})).final_state()["h"]
        np.testing.assert_array_equal(found, whole)
    with pytest.raises(adhex.BadInputError, match="did not capture"):
        adhex.run(sheet(final_state=True, stimulus=STIMULUS | {"radius": 0.3}))


def test_gradients_chain_through_two_runs():
    by = ["sigma_l", "initial_v", "initial_h"]
    half = {"time": {"duration": 10}, "differentiate": by}
    whole = adhex.run(
        sheet("gradient", final_cotangent={"v": NOISE}).replace(
            time={"duration": 20}, differentiate=by
        )
    )
    middle = adhex.run(sheet(final_state=True).replace(**half)).final_state()
    second = sheet("gradient", stimulus=[], initial=middle, final_cotangent={"v": NOISE})
    second = adhex.run(second.replace(**half))
    back = {state: second[f"grad_initial_{state}_0"] for state in "vh"}
    first = adhex.run(sheet("gradient", final_cotangent=back).replace(**half))
    assert second.loss == whole.loss
    for name in by:
        chained = first.gradient(name) + (name == "sigma_l") * second.gradient(name)
        right = whole.gradient(name)
        np.testing.assert_allclose(chained, right, rtol=0, atol=1e-12 * abs(right).max())


def test_jax_chains_runs_by_itself():
    jax = pytest.importorskip("jax")
    functions = importlib.import_module("adhex.jax")
    first = functions.final_states(sheet().replace(time={"duration": 10}), ["sigma_l"])
    unpaced = sheet(stimulus=[], initial={"v": 0}).replace(time={"duration": 10})
    second = functions.final_states(unpaced, ["sigma_l", "initial_v", "initial_h"])

    def loss(sigma):
        middle = first(sigma)
        return (second(sigma, middle["v"][0], middle["h"][0])["v"][0] * NOISE).sum()

    whole = adhex.run(
        sheet("gradient", final_cotangent={"v": NOISE}).replace(time={"duration": 20})
    )
    value, slope = jax.value_and_grad(loss)(0.3)
    assert value == pytest.approx(whole.loss, rel=1e-4)
    assert slope == pytest.approx(whole.gradient("sigma_l").sum(), rel=1e-3)


@pytest.mark.parametrize("vectors", ["avx512", "avx2", "portable"])
def test_verify_passes_in_an_ionic_model(vectors, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_VECTORS", vectors)
    voltage, *_, last = ionic().check()["states"]
    beat = {"initial": {voltage: -80}, "final_cotangent": {voltage: 0.1, last: 3}}
    job = ionic("gradient", observed_apd=1, **beat).replace(
        model={"threshold": 25, "repolarisation_threshold": 24},  # The notch after the upstroke.
        differentiate=[f"initial_{voltage}", f"initial_{last}"],
    )
    assert np.isfinite(adhex.run(job).apd()).any()
    checks = adhex_json("verify", written(job, tmp_path))["checks"]
    assert len(checks) >= 5
    assert all(check["passed"] for check in checks)


@pytest.mark.parametrize(
    ("kind", "beat", "message"),
    [
        ("forward", {"initial": {"w": 0}}, r"beat\[0\].initial.w"),
        (
            "forward",
            {"initial": {"v": np.where(NOISE > 2, np.nan, 0)}},
            "initial.v.*must be finite",
        ),
        ("forward", {"initial": {"h": np.ones(SHAPE[::-1])}}, "initial.h.*shape"),
        ("forward", {"initial": {}, "stimulus": []}, r"has no \[\[beat.stimulus"),
        (
            "forward",
            {"initial_from": "nowhere"},
            "initial_from.*nowhere/final_v_0.npy.*final_state",
        ),
        ("forward", {"final_state": "yes"}, "final_state"),
        ("gradient", {"final_state": True}, "observed is missing"),
        ("gradient", {"final_cotangent": {"v": NOISE + np.inf}}, "final_cotangent.v.*finite"),
        ("fit", {"final_cotangent": {"v": 1}}, "final_cotangent.v: a fit needs a recording"),
        ("fit", {"initial": {"v": 0}, "observed": 1, "sites": 2}, "sites: .* finds no site"),
    ],
)
def test_bad_states_are_refused_by_name(kind, beat, message):
    with pytest.raises(adhex.BadInputError, match=message):
        sheet(kind, **beat).check()


def test_the_state_of_another_model_is_refused(tmp_path):
    adhex.run(ionic(final_state=True)).save(tmp_path / "ionic")
    with pytest.raises(adhex.BadInputError, match="that result's model is ten-tusscher"):
        sheet(initial_from=tmp_path / "ionic").check()


@pytest.mark.usefixtures("doubting")
def test_the_example_of_s1_s2_finds_shorter_durations_and_then_a_block(capsys):
    runpy.run_path(str(ROOT / "examples/s1_s2.py"), run_name="__main__")
    printed = capsys.readouterr().out
    durations = np.array(re.findall(r"APD (\S+) ms", printed), float)
    assert len(durations) == 4
    assert (np.diff(durations) < -10).all()
    assert printed.endswith("blocked\n")
