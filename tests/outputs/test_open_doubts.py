"""Continuing, previewing or cutting short a fit removes no doubt, and no side search loses it."""

import re
import time

import adhex
import numpy as np
import pytest
from scipy import signal

SCALE = {"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}}
SIGMAS = {
    "parameters": ["sigma_l", "sigma_t"],
    "bounds": {"sigma_l": [0.03, 0.6], "sigma_t": [0.03, 0.6]},
}


@pytest.fixture(scope="module")
def cluster():
    with adhex.Cluster(nodes=1, threads=1) as one:
        yield one


def site(x, y, **keys):
    return {"center": [x, y, 0], "radius": 2, "amplitude": 0.9, "duration": 2} | keys


def sheet(sites, sigma=0.6, cells=24, spacing=0.7, duration=50, **keys):
    return adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [cells, cells, 1], "spacing": spacing, "blocks": [2, 1, 1]},
            "time": {"duration": duration},
            "tissue": {"sigma_l": sigma, "sigma_t": sigma},
            "beat": [{"stimulus": sites}],
        }
    ).replace(**keys)


def points(times, count, noise=0.5, spacing=0.7):
    dice = np.random.default_rng(1)
    cells = dice.choice(np.argwhere(np.isfinite(times)), count, replace=False)
    return np.c_[spacing * cells, dice.normal(times[tuple(cells.T)], noise)]


def with_leads(job, count=8):
    positions = np.random.default_rng(2).uniform([-30, -30, 15], [50, 50, 40], (count, 3))
    return job.replace(time={"trace_interval": 1}, signals={"positions": positions})


def noisy(rows, share=0.015):
    return np.random.default_rng(3).normal(rows, share * abs(rows).max())


def causal(rows):
    return signal.sosfilt(signal.butter(2, 30, fs=1000, output="sos"), rows)


def ringing(rows):
    sections = signal.butter(6, 30, fs=1000, output="sos")
    return signal.sosfiltfilt(sections, np.pad(rows, [(0, 0), (200, 200)], "edge"))[:, 200:-200]


def ecg(cluster, recorder=causal, guess=0.5, fit=SCALE, **beat):
    sites = [site(5, 7, pinned=True)]
    job = with_leads(sheet(sites, duration=60))
    beat |= {"stimulus": sites, "observed_signals": noisy(recorder(cluster.run(job).signals()))}
    tissue = {"sigma_l": guess, "sigma_t": guess}
    return job.replace(kind="fit", tissue=tissue, beat=[beat], fit=fit | {"iterations": 60})


def causal_filter(cluster):
    return ecg(cluster, signal_offset=0)


def ringing_filter(cluster):
    return ecg(cluster, ringing, signal_offset=0)


def filter_and_conductivities(cluster):
    bounds = {"sigma_l": [0.05, 1.5], "sigma_t": [0.05, 1.5]}
    return ecg(cluster, ringing, fit=SIGMAS | {"bounds": bounds}, signal_offset=0)


def late_clock(cluster):
    return ecg(cluster, lambda rows: np.pad(rows, [(0, 0), (4, 0)])[:, :60], signal_filter="none")


def weak_site(cluster, fit=SIGMAS):
    def sites(amplitude):
        second = site(12, 10, radius=0.6, amplitude=amplitude, pinned=True)
        return [site(3, 3, amplitude=0.5, pinned=True), second]

    keys = {"cells": 48, "spacing": 0.4, "duration": 60}
    times = cluster.run(sheet(sites(1.5), 0.4, **keys)).activation()
    beat = {"stimulus": sites(0.5), "observed": np.random.default_rng(0).normal(times, 0.5)}
    return sheet([], 0.15, **keys, kind="fit", beat=[beat], fit=fit)


def weak_site_and_scale(cluster):
    return weak_site(cluster, SCALE)


def times(cluster, tissue=None, count=60, sites=None, **fit):
    sites = sites or [site(5, 6)]
    truth = cluster.run(sheet(sites, tissue=tissue or {}, time={"dt": 0.02})).activation()
    beat = {"stimulus": sites, "observed": points(truth, count)}
    return sheet([], 0.5, kind="fit", beat=[beat], fit=SCALE | fit)


def wrong_fibres(cluster):
    return times(cluster, {"sigma_t": 0.2, "fibres": [1, 1, 0]}, 300)


def fitted_fibres(cluster):
    job = times(cluster, {"sigma_t": 0.2, "fibres": [1, 1, 0]}, 300, parameters=["scale", "fibres"])
    return job.replace(tissue={"sigma_t": 0.17})


def window(cluster):
    sites = [site(8, 8, pinned=True)]
    wider = cluster.run(sheet(sites, cells=36)).activation()[:24, :24]
    beat = {"stimulus": sites, "observed": points(wider, 40, 0.2)}
    return sheet([], 0.5, kind="fit", beat=[beat], fit=SCALE)


def doubts(result):
    """The verdict without its figures, and without the advice that depends on how it ended."""
    sentences = re.sub(r"[\d.]*\d", "#", result.info["verdict"]).split(". ")
    return {one.rstrip(".") for one in sentences[1:] if not re.search("still|^Check the", one)}


def no_further(cluster, job, earlier):
    return cluster.run(job.replace(fit={"continue_from": earlier, "iterations": 0}))


@pytest.mark.parametrize(
    "kind",
    [
        *(causal_filter, ringing_filter, filter_and_conductivities, late_clock),
        *(weak_site, weak_site_and_scale, times, wrong_fibres, fitted_fibres, window),
    ],
)
def test_a_fit_continued_for_no_iterations_has_the_same_doubts_and_trust(cluster, kind):
    job = kind(cluster)
    first = later = cluster.run(job)
    for _ in range(2):
        later = no_further(cluster, job, later)
        print(first.info["verdict"], later.info["verdict"], sep="\n")
        assert doubts(later) == doubts(first)
        assert later["sigma_l"] == pytest.approx(first["sigma_l"], rel=1e-3)
        assert abs(later["trust"] - first["trust"]).mean() < 0.01


def test_and_the_same_error_bars(cluster):
    job = times(cluster, {"sigma_l": np.linspace(0.3, 0.7, 576).reshape(24, 24, 1)}, error_bars=4)
    first = cluster.run(job)
    later = no_further(cluster, job, first)
    widths = [np.log(one["sigma_l_high"] / one["sigma_l_low"]).mean() for one in (first, later)]
    assert widths[1] == pytest.approx(widths[0], rel=0.05)


def test_a_fit_that_continues_a_first_look_finds_the_filter(cluster):
    job = causal_filter(cluster)
    look = cluster.run(job.replace(fit={"iterations": 10}))
    assert abs(look["sigma_l"] / 0.6 - 1).max() > 0.2
    fit = cluster.run(job.replace(fit={"continue_from": look}))
    assert fit.info["beats"][0]["signal_filter"]["low_pass"] == pytest.approx(30, abs=3)
    assert abs(fit["sigma_l"] / 0.6 - 1).max() < 0.2 and fit["trust"].any()


def test_a_job_that_states_the_filter_is_rid_of_its_doubt(cluster):
    first = cluster.run(ringing_filter(cluster))
    assert not first["trust"].any()
    stated = {"low_pass": 30, "order": 6, "causal": False}
    job = ecg(cluster, ringing, signal_offset=0, signal_filter=stated)
    assert cluster.run(job.replace(fit={"continue_from": first}))["trust"].any()


@pytest.mark.parametrize("stated", [{}, {"signal_filter": "none"}])
def test_tissue_far_slower_than_its_guess_is_trusted_only_behind_a_stated_filter(cluster, stated):
    fit = cluster.run(ecg(cluster, lambda rows: rows, guess=1.2, signal_offset=0, **stated))
    assert fit["trust"].any() == bool(stated)
    assert ("far slower than its first guess" in fit.info["verdict"]) != bool(stated)


@pytest.mark.parametrize("told", [0, 4])
def test_a_beat_that_begins_early_behind_a_found_zero_phase_filter_has_no_trust(cluster, told):
    """The filter is a mild one, but a steeper one with faster tissue would look the same."""
    job = ecg(cluster, lambda rows: signal.filtfilt(*signal.butter(1, 50, fs=1000), rows))
    beat = job.keys["beat"][0] | {"stimulus": [site(5, 7, start=told)], "signal_offset": 0}
    fit = cluster.run(job.replace(beat=[beat]))
    again = cluster.run(job.replace(beat=[beat], fit={"continue_from": fit}))
    for result in fit, again:
        assert ("earlier than the job says" in result.info["verdict"]) == bool(told)
        assert result["trust"].any() != bool(told)


@pytest.mark.parametrize("kind", [causal_filter, late_clock])
def test_a_preview_hands_on_the_filter_and_the_clock(cluster, kind):
    job = kind(cluster)
    future = cluster.submit(job.replace(fit={"error_bars": 64}))
    while future.status().get("fit_phase") != "error bars":
        assert not future.done()
        time.sleep(0.01)
    preview = future.preview()
    future.cancel()
    again = cluster.run(job.replace(kind="gradient", fit={"continue_from": preview}))
    assert again.loss == pytest.approx(preview.info["misfit"], rel=1e-3)


@pytest.mark.parametrize(("radius", "amplitude", "ends"), [(0.7, 16, True), (1.5, 14, False)])
def test_a_sample_that_blows_up_is_replaced(cluster, radius, amplitude, ends):
    """In the second job most of them do, as they are planted or in their first gradients."""
    sites = [site(5, 6, radius=radius, amplitude=amplitude)]
    job = times(cluster, sites=sites, bounds={"scale": [0.1, 1.5]}, samples=True)
    fit = cluster.run(job)
    assert "blew up and were left out" in fit.info["verdict"]
    assert (len(fit.info["samples"]["list"]) == 16) == ends and fit["trust"].any()
    assert ("It gave up after" in fit.info["verdict"]) != ends
    with adhex.Cluster(nodes=2, threads=1) as other:
        assert other.run(job).info["digest"] == fit.info["digest"]


def test_a_given_fast_layer_is_not_taken_for_another_anisotropy(cluster):
    x, y = 0.7 * np.indices((24, 24, 1))[:2] - 8
    along_x = np.where(abs(x) > abs(y), 0.9, 0.3)
    tissue = {"sigma_l": along_x, "sigma_t": along_x}
    job = times(cluster, tissue, 300, [site(8, 8, pinned=True)])
    fit = cluster.run(job.replace(tissue=dict.fromkeys(tissue, 1.2 * along_x)))
    assert "follows the direction" not in fit.info["verdict"]
    assert np.median(fit["trust"]) > 0.5


@pytest.fixture(scope="module")
def found_sites(cluster):
    """A beat whose sites are found in an ECG, and a mapped one whose site is given 2 mm off."""
    job = with_leads(sheet([site(4, 4, start=3), site(12, 11, start=6)]), 3)
    heard = {"observed_signals": noisy(cluster.run(job).signals(), 0.03), "signal_offset": 0}
    mapped = points(cluster.run(sheet([site(8, 8)])).activation(), 150, 0.1)
    beats = [heard, {"stimulus": [site(10, 8)], "observed": mapped, "offset": 0}]
    job = job.replace(kind="fit", beat=beats, fit=SCALE | {"samples": 8, "iterations": 20})
    return job, cluster.run(job)


def sites_of_samples(fit):
    return np.array([one["sources"] for one in fit.info["samples"]["list"]]).reshape(8, -1, 6)


def test_and_the_same_rival_sites(cluster, found_sites):
    job, first = found_sites
    before, after = sites_of_samples(first), sites_of_samples(no_further(cluster, job, first))
    assert np.array_equal(after[..., 3] == 1e9, before[..., 3] == 1e9)
    spreads = [one[:, :-1, :2].std(axis=0).mean() for one in (before, after)]
    assert spreads[0] > 1 and spreads[1] == pytest.approx(spreads[0], rel=0.2)


def test_a_site_that_a_sample_does_not_use_never_starts(found_sites):
    starts = sites_of_samples(found_sites[1])[..., 3]
    assert (starts == 1e9).any() and not ((starts > 45) & (starts < 1e9)).any()


def test_samples_keep_the_fitted_site_of_a_mapped_beat(found_sites):
    fit = found_sites[1]
    drawn = sites_of_samples(fit)[:, -1, 0].mean()
    assert drawn == pytest.approx(fit.sources(1)[0]["center"][0], abs=0.3)


@pytest.mark.parametrize(("kind", "keeps_trust"), [(wrong_fibres, False), (times, True)])
def test_a_fit_of_another_parameter_has_no_more_trust_than_the_fields_it_holds(
    cluster, tmp_path, kind, keeps_trust
):
    job = kind(cluster)
    first = cluster.run(job)
    first.save(tmp_path / "first")
    other = {"parameters": ["tau_in"], "bounds": {"scale": None, "tau_in": [0.2, 0.5]}}
    for earlier in first, tmp_path / "first":
        later = cluster.run(job.replace(fit=other | {"continue_from": earlier}))
        assert (later["trust"] <= first["trust"] + 1e-9).all()
        assert (later["trust"].max() > 0.5) == keeps_trust
        assert later.info["verdict"].startswith("Converged") == keeps_trust
