"""Gradients of signals through `verify` and JAX, and fits to them."""

import importlib
import json

import adhex
import numpy as np
import pytest
from archives import ArchivedRun, kill_all
from harness import adhex_json, wait_until
from lead_jobs import POSITIONS, STIMULUS, sheet

COTANGENT = np.random.default_rng(2).normal(size=(12, 15))
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.3, 1.5]}}


@pytest.mark.parametrize("vectors", ["avx512", "avx2", "portable"])
@pytest.mark.parametrize(
    ("model", "amplitude"), [("mitchell-schaeffer", 0.5), ("ten-tusscher", 40)]
)
def test_verify_passes(model, amplitude, vectors, tmp_path, monkeypatch):
    monkeypatch.setenv("ADHEX_VECTORS", vectors)
    np.save(tmp_path / "ecg.npy", COTANGENT)
    job = sheet(
        "gradient",
        {"positions": POSITIONS.tolist()},
        stimulus=STIMULUS | {"amplitude": amplitude},
        observed_signals="ecg.npy",
        signal_smoothing=0.7,
        receivers=[[1, 1, 0]],
    ).replace(
        grid={"shape": [12, 10, 5]},
        model={"name": model},
        time={"dt": 0.02, "steps": 150, "trace_interval": 0.2},
    )
    (tmp_path / "job.json").write_text(json.dumps(job.keys))
    checks = adhex_json("verify", tmp_path / "job.json")["checks"]
    assert len(checks) >= 5
    assert all(check["passed"] for check in checks)


def test_jax_has_the_engines_signals_and_gradient():
    jax = pytest.importorskip("jax")
    result = adhex.run(sheet("gradient", signal_cotangent=COTANGENT))
    job = sheet("gradient", observed_signals=COTANGENT, signal_gain="fit")
    functions = importlib.import_module("adhex.jax")
    signals = functions.signals(job, ["sigma_l"])
    value, slope = jax.value_and_grad(lambda sigma: (signals(sigma)[0] * COTANGENT).sum())(0.3)
    assert value == pytest.approx(result.loss, rel=1e-4)
    assert slope == pytest.approx(result.gradient("sigma_l").sum(), rel=1e-4)
    times = functions.activation_maps(job, ["sigma_l"])(0.3)[0]
    np.testing.assert_allclose(times[:8], result.activation()[:8], rtol=1e-5)


@pytest.mark.parametrize(("own", "stages"), [(0, [32, 8, None]), (6, [32, None]), (20, [None])])
def test_a_fit_narrows_its_smoothing_down_to_the_jobs_own(own, stages):
    job = sheet("fit", observed_signals=3 * adhex.run(sheet()).signals(), signal_smoothing=own)
    fit = FIT | {"pinned": True}
    result = adhex.run(job.replace(tissue={"sigma_l": 0.4, "sigma_t": 0.2}, fit=fit))
    smoothings = [row.get("signal_smoothing") for row in result.info["history"]]
    assert list(dict.fromkeys(smoothings)) == stages
    assert np.median(result["sigma_l"]) == pytest.approx(0.3, rel=0.02)
    assert result.info["beats"][0]["signal_gain"] == pytest.approx(3, rel=0.02)


@pytest.mark.parametrize("guess", [1, 0.8])
def test_a_stage_with_no_slope_is_followed_by_the_others(guess):
    """The guess is the truth, or its one region starts on the bound that is nearest to that."""
    job = sheet("fit", observed_signals=adhex.run(sheet()).signals())
    fit = FIT | {"pinned": True, "bounds": {"scale": [0.3, 1]}}
    if guess < 1:
        fit["regions"] = np.ones((24, 20), int)
    tissue = {"sigma_l": 0.3 * guess, "sigma_t": 0.15 * guess}
    info = adhex.run(job.replace(tissue=tissue, fit=fit)).info
    assert "the gradient is zero" in info["verdict"]
    assert "signal_smoothing" not in info["history"][-1]


def test_a_quarter_of_the_samples_give_about_the_same_weight_to_the_regulariser():
    """The residual is smooth, so the samples between say next to nothing."""
    fine = {"time": {"trace_interval": 0.05}}
    whole = adhex.run(sheet().replace(tissue={"sigma_l": 0.2}, **fine)).signals()
    fit = FIT | {"iterations": 1}
    weights = []
    for recorded in whole, np.where(np.arange(300) % 4, np.nan, whole):
        result = adhex.run(sheet("fit", observed_signals=recorded).replace(fit=fit, **fine))
        weights.append(result.info["history"][0]["weight"])
    assert weights[1] == pytest.approx(weights[0], rel=0.3)


def test_a_fit_moves_a_site_to_the_recorded_one_and_a_prediction_repeats_it():
    truth = adhex.run(sheet(stimulus=STIMULUS | {"center": [2, 2, 0]})).signals()
    job = sheet("fit", stimulus=STIMULUS | {"center": [2.7, 2.6, 0]}, observed_signals=2 * truth)
    result = adhex.run(job.replace(fit=FIT))
    assert result.sources()[0]["center"] == pytest.approx([2, 2, 0], abs=0.05)
    again = adhex.run(job.replace(kind="forward", fit={"continue_from": result}))
    np.testing.assert_array_equal(again.signals(), result.signals())
    assert again.loss == pytest.approx(result.info["misfit"])


def test_a_fit_that_continues_smooths_unless_the_earlier_one_fitted_signals(tmp_path):
    truth = adhex.run(sheet().replace(tissue={"sigma_l": 0.25}))
    to_times = sheet("fit", observed=truth.activation())
    to_signals = sheet("fit", observed_signals=truth.signals())
    for number, (earlier, smoothing) in enumerate([(to_times, 32), (to_signals, None)]):
        adhex.run(earlier.replace(fit=FIT | {"iterations": 2})).save(tmp_path / str(number))
        later = FIT | {"iterations": 12, "continue_from": tmp_path / str(number)}
        first = adhex.run(to_signals.replace(fit=later)).info["history"][0]
        assert first.get("signal_smoothing") == smoothing


def test_a_site_does_not_leave_the_sheet_to_be_late():
    stimulus = STIMULUS | {"center": [0.5, 0.5, 0]}
    late = adhex.run(sheet(stimulus=stimulus | {"start": 3})).signals()
    result = adhex.run(sheet("fit", stimulus=stimulus, observed_signals=late).replace(fit=FIT))
    assert min(result.sources()[0]["center"]) >= 0


@pytest.mark.parametrize("given", [False, True])
def test_signals_that_begin_before_the_beat_delay_its_site_and_not_its_front(given):
    site, time = STIMULUS | {"center": [2, 2, 0]}, {"steps": 600}
    truth = adhex.run(sheet(stimulus=site | {"start": 6}).replace(time=time))
    recorded = {"observed": truth.activation() - 40, "observed_signals": truth.signals()}
    job = sheet("fit", stimulus=[site] if given else [], signal_weight=30, **recorded)
    result = adhex.run(job.replace(time=time, fit=FIT))
    assert result.sources()[0]["start"] == pytest.approx(6, abs=0.5)
    np.testing.assert_allclose(result["sigma_l"], 0.3, rtol=0.1)


def test_a_right_start_does_not_make_up_for_a_fast_guess():
    site = STIMULUS | {"center": [5, 5, 0], "radius": 2}

    def job(kind, scale, **beat):
        return adhex.Job(
            {
                "kind": kind,
                "grid": {"shape": [41, 41, 1], "spacing": 0.5},
                "time": {"duration": 90, "trace_interval": 1},
                "tissue": {"sigma_l": 0.6 * scale, "sigma_t": 0.4 * scale},
                "signals": {"positions": [[0, 0, 10], [20, 20, 10], [0, 20, 10]]},
                "beat": [{"stimulus": [site], **beat}],
            }
        )

    clean = adhex.run(job("forward", 0.45)).signals()
    seen = np.random.default_rng(2).normal(clean, 0.05 * clean.std())
    fit = FIT | {"bounds": {"scale": [0.15, 2]}}
    result = adhex.run(job("fit", 1, observed_signals=seen).replace(fit=fit))
    assert result.sources()[0]["start"] < 0.5
    assert np.median(result["sigma_l"]) == pytest.approx(0.6 * 0.45, rel=0.05)


def test_nor_does_the_field_make_up_for_two_early_starts():
    def job(kind, start, **beat):
        sites = [
            STIMULUS | {"center": [x, y, 0], "radius": 2, "start": start}
            for x, y in ((5, 5), (16, 14))
        ]
        return adhex.Job(
            {
                "kind": kind,
                "grid": {"shape": [41, 41, 1], "spacing": 0.5},
                "time": {"duration": 90, "trace_interval": 1},
                "tissue": {"sigma_l": 0.6, "sigma_t": 0.4},
                "signals": {"positions": [[0, 0, 10], [20, 20, 10], [0, 20, 10]]},
                "beat": [{"stimulus": sites, **beat}],
            }
        )

    clean = adhex.run(job("forward", 4)).signals()
    seen = np.random.default_rng(2).normal(clean, 0.05 * clean.std())
    fit = FIT | {"bounds": {"scale": [0.15, 2]}}
    result = adhex.run(job("fit", 0, observed_signals=seen).replace(fit=fit))
    assert np.median(result["sigma_l"]) == pytest.approx(0.6, rel=0.1)


def test_signals_keep_their_gain_whether_or_not_their_beat_has_times():
    truth = adhex.run(sheet())
    ecg = {"observed_signals": 20 * truth.signals()}
    both = ecg | {"observed": truth.activation()}
    for fitted, scored in (ecg, both), (both, ecg):
        fit = adhex.run(sheet("fit", **fitted).replace(fit=FIT | {"iterations": 1}))
        score = adhex.run(sheet("gradient", **scored).replace(fit={"continue_from": fit}))
        gains = [result.info["beats"][0]["signal_gain"] for result in (fit, score)]
        assert gains[0] == gains[1] > 10


def test_a_fit_goes_on_from_an_archive_to_the_same_bits(tmp_path):
    clean = adhex.run(sheet().replace(tissue={"sigma_l": 0.22})).signals()
    np.save(tmp_path / "ecg.npy", clean + 0.05 * clean.std() * COTANGENT)
    job = sheet("fit", {"positions": POSITIONS.tolist()}, observed_signals="ecg.npy")
    fit = FIT | {"iterations": 24, "held_out": 0.2}
    (tmp_path / "job.json").write_text(json.dumps(job.replace(fit=fit).keys))
    calm = adhex_json("run", tmp_path / "job.json", "--out", tmp_path / "calm")
    assert calm["beats"][0]["held_out_signal_rms"] < 0.2
    run = ArchivedRun(tmp_path / "job.json", tmp_path)

    def kill_after(evaluations):
        process = run.start("--archive-every", 0, out=tmp_path / f"killed{evaluations}")
        wait_until(lambda: any(e.is_result or e.evaluations >= evaluations for e in run.entries()))
        kill_all(process)

    for evaluations in 2, 10, 20:
        kill_after(evaluations)
    result, said = run.finish(nodes=3)
    assert "taken from the archive" in said
    assert result["digest"] == calm["digest"]


def test_a_large_block_has_one_digest_and_agrees_with_the_reference(tmp_path, monkeypatch):
    """It is cut into strips and shared by threads. Distant electrodes lose the most digits."""
    np.save(tmp_path / "ecg.npy", COTANGENT[:, :9])
    stimulus = STIMULUS | {"center": [1, 6, 4], "radius": 3.5}
    far = {"positions": (60 * POSITIONS).tolist()}
    job = sheet("gradient", far, stimulus=stimulus, signal_cotangent="ecg.npy").replace(
        grid={"shape": [16, 100, 70], "spacing": 0.125, "blocks": [1, 1, 1]},
        tissue={"fibres": [3, 2, 1]},
        time={"dt": 0.025, "steps": 43, "trace_interval": 0.125},
    )
    (tmp_path / "job.json").write_text(json.dumps(job.keys))
    digests = set()
    for vectors, threads in ("avx512", 1), ("avx2", 4):
        monkeypatch.setenv("ADHEX_VECTORS", vectors)
        options = "--out", tmp_path / vectors, "--nodes", 1, "--threads", threads
        digests.add(adhex_json("run", tmp_path / "job.json", *options)["digest"])
    assert len(digests) == 1
    adhex_json("run", tmp_path / "job.json", "--out", tmp_path / "reference", "--reference")
    for name in "signals_0", "grad_sigma_l", "grad_sigma_t":
        found, right = (np.load(tmp_path / run / f"{name}.npy") for run in ("avx2", "reference"))
        print(name, abs(found - right).max() / abs(right).max())
        assert abs(found - right).max() <= 1e-12 * abs(right).max(), name


def test_rare_samples_run_in_the_memory_that_check_names(tmp_path):
    job = sheet(signals={"positions": POSITIONS.tolist()}).replace(
        grid={"shape": [200, 200, 1], "blocks": [1, 1, 1]},
        time={"dt": 0.02, "steps": 200, "duration": None, "round_steps": 16, "trace_interval": 1},
    )
    limited = job.replace(resources={"memory_per_node": job.check()["ample_memory"]})
    (tmp_path / "job.json").write_text(json.dumps(limited.keys))
    result = adhex_json("run", tmp_path / "job.json", "--threads=1", "--out", tmp_path / "out")
    assert result["digest"] == adhex.run(job).digest


def test_many_far_electrodes_lend_no_more_trust_than_a_few():
    def trust(count):
        ways = np.random.default_rng(0).normal(size=(count, 3))
        far = {
            "positions": 150 * ways / np.linalg.norm(ways, axis=1)[:, None],
            "names": None,
            "leads": None,
        }
        wide = {"grid": {"shape": [80, 80, 1]}, "time": {"steps": 1400}}
        seen = adhex.run(sheet(signals=far).replace(**wide), threads=1).signals()
        job = sheet("fit", far, observed_signals=seen).replace(fit=FIT | {"iterations": 1}, **wide)
        return np.median(adhex.run(job, threads=1)["trust"])

    assert 0 < trust(120) < trust(9) + 0.05
