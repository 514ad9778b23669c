"""A fit is not trusted if a cause other than its fields explains the recordings better."""

import importlib

import adhex
import numpy as np
import pytest
from brief_beats import STIMULUS
from harness import ROOT
from scipy import signal

FIT = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 40}
SITE = STIMULUS | {"center": [5, 8, 0], "radius": 2, "amplitude": 0.8, "start": 5}
X, Y, _ = np.indices((32, 32, 1))
SCAR = np.where(np.hypot(X - 21, Y - 12) < 5, 0.4, 1)
WINDING = np.stack([np.cos(Y / 12), np.sin(Y / 12), 0 * Y], axis=-1)


@pytest.fixture(scope="module")
def local():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster


def paced(shape=(32, 32, 1), **tissue):
    return adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": shape, "spacing": 0.5, "blocks": [2, 2, 1]},
            "time": {"duration": 60},
            "tissue": {"sigma_l": 0.4, "sigma_t": 0.4} | tissue,
            "beat": [{"stimulus": [SITE]}],
        }
    )


def fitted(job, **recording):
    return job.replace(kind="fit", beat=[job.keys["beat"][0] | recording], fit=FIT)


@pytest.mark.parametrize(
    ("true", "guess", "is_wrong"),
    [
        ({"sigma_t": 0.2, "fibres": [1, 1, 0]}, {}, True),
        ({"sigma_l": 0.6 * SCAR, "sigma_t": 0.3 * SCAR}, {}, True),
        ({"sigma_t": 0.2, "fibres": [0, 1, 0]}, {"sigma_t": 0.2}, True),
        ({"sigma_t": 0.15, "fibres": WINDING}, {"fibres": WINDING}, True),
        ({"sigma_t": 0.2, "shape": (26, 26, 6)}, {"shape": (26, 26, 6)}, True),
        ({"sigma_l": 0.4 * SCAR, "sigma_t": 0.4 * SCAR}, {}, False),
        ({"sigma_l": 0.6 * SCAR, "sigma_t": 0.3 * SCAR}, {"sigma_t": 0.2}, False),
    ],
    ids=["isotropic", "with scar", "crossed", "wrong ratio", "slab", "only scar", "true ratio"],
)
def test_a_field_that_follows_the_fronts_direction_has_no_trust(local, true, guess, is_wrong):
    seen = np.random.default_rng(0).normal(local.run(paced(**true)).activation(), 0.3)
    fit = local.run(fitted(paced(**guess), observed=seen))
    assert ("another anisotropy" in fit.info["verdict"]) == is_wrong
    assert not (is_wrong and fit.info["verdict"].startswith("Converged"))
    assert not fit["trust"].any() if is_wrong else np.median(fit["trust"]) > 0.8


def test_a_fit_whose_fronts_all_run_one_way_says_what_it_rests_on(local):
    def verdict(*centres):
        beats = [{"stimulus": [SITE | {"center": [*at, 0]}]} for at in centres]
        job = paced().replace(beat=beats)
        truth, dice = local.run(job), np.random.default_rng(0)
        for number, beat in enumerate(beats):
            beat["observed"] = dice.normal(truth.activation(number), 0.3)
        fit = local.run(job.replace(kind="fit", beat=beats, fit=FIT))
        assert fit.info["verdict"].startswith("Converged") and np.median(fit["trust"]) > 0.8
        return fit.info["verdict"]

    assert "rests on the given fibres" in verdict((1, 1))
    assert "rests on" not in verdict((7, 8))
    assert "rests on" not in verdict((1, 1), (14, 1))


def test_a_field_that_partly_follows_the_fronts_has_half_the_trust(local):
    truth = local.run(paced(sigma_t=0.345, fibres=[1, 1, 0]))
    seen = np.random.default_rng(0).normal(truth.activation(), 0.3)
    fit = local.run(fitted(paced(), observed=seen))
    assert fit.info["verdict"].startswith("Converged")
    assert "the speed has half the trust" in fit.info["verdict"]
    assert 0.4 < np.median(fit["trust"]) <= fit["trust"].max() <= 0.5


@pytest.mark.parametrize(
    ("seed", "sign"), [(2024, "has ended outside it"), (2272, "field partly follows")]
)
def test_a_beat_from_a_corner_has_half_the_trust_at_a_slight_sign_of_fibres(
    local, monkeypatch, seed, sign
):
    """The site takes up the anisotropy of the first sheet. The second's field only leans."""
    monkeypatch.syspath_prepend(ROOT / "bench")
    fit = importlib.import_module("fit_rivals").anisotropy(np.random.default_rng(seed), True, local)
    assert sign in fit.result.info["verdict"]
    assert fit.result["trust"].max() <= 0.5


def fit_from_corner(local, place, truth, guess):
    """Its cells are not square, so equal velocities give unequal conductivities."""
    beat = {"stimulus": [SITE | {"center": [place, place, 0], "start": 0}]}
    keys = {"grid": {"spacing": [0.5, 0.48, 0.5]}, "time": {"duration": 70}}
    times = local.run(paced(**truth).replace(beat=[beat], **keys)).activation()
    dice = np.random.default_rng(0)
    x, y = dice.integers(0, 32, (2, 150))
    beat["observed"] = np.c_[0.5 * x, 0.48 * y, 0 * x, dice.normal(times[x, y, 0], 0.3)]
    fit = FIT | {"iterations": 100}
    return local.run(paced().replace(kind="fit", tissue=guess, beat=[beat], fit=fit, **keys))


def test_equal_velocities_give_no_anisotropy(local):
    truth = {"sigma_l": 0.64, "sigma_t": 0.32, "fibres": [-0.4, 0.9, 0]}
    guess = {"sigma_l": None, "sigma_t": None, "velocity_l": 0.6, "velocity_t": 0.6}
    assert fit_from_corner(local, 1.5, truth, guess)["trust"].max() <= 0.5


def test_noise_that_carries_a_site_over_the_edge_is_no_sign_of_fibres(local):
    fit = fit_from_corner(local, 0, {}, {})
    assert min(fit.sources(0)[0]["center"]) < 0
    assert np.median(fit["trust"]) > 0.5


@pytest.mark.parametrize("sigma_t", [0.27, 0.4])
def test_the_residuals_of_a_few_points_in_beats_that_cross_show_an_anisotropy(local, sigma_t):
    beats = [{"stimulus": [SITE | {"center": at}]} for at in ([2, 2, 0], [14, 3, 0], [7, 14, 0])]
    keys = {"time": {"duration": 80}, "beat": beats}
    truth = local.run(paced(sigma_t=sigma_t, fibres=[1, 1, 0]).replace(**keys))
    dice = np.random.default_rng(0)
    x, y = dice.integers(0, 32, (2, 40))
    for number, beat in enumerate(beats):
        beat["observed"] = np.c_[
            x / 2, y / 2, 0 * x, dice.normal(truth.activation(number)[x, y, 0], 0.7)
        ]
    fit = local.run(paced().replace(kind="fit", fit=FIT, **keys))
    assert ("The residual " in fit.info["verdict"]) == (sigma_t < 0.4)
    assert (fit["trust"].max() > 0.5) == (sigma_t == 0.4)


def filtered_fit(local, apply, noise, **keys):
    electrodes = np.random.default_rng(1).uniform([-30, -30, 15], [45, 45, 40], (6, 3))
    job = paced(sigma_t=0.2).replace(
        grid={"blocks": [2, 1, 1]},
        time={"duration": 70, "trace_interval": 1},
        signals={"positions": electrodes},
    )
    ecg = local.run(job).signals()
    if apply:
        ecg = apply(*signal.butter(2, 40, fs=1000), ecg)
    ecg = np.random.default_rng(0).normal(ecg, noise * abs(ecg).max())
    ecg[1, 30:40] = np.nan
    job = fitted(job, observed_signals=ecg, **keys)
    return job, local.run(job)


@pytest.mark.parametrize(("noise", "smoothing"), [(0.005, 0), (0.03, 0), (0.005, 25)])
@pytest.mark.parametrize("apply", [signal.filtfilt, signal.lfilter])
def test_a_filter_that_the_job_does_not_state_bends_no_field(local, apply, noise, smoothing):
    job, fit = filtered_fit(local, apply, noise, signal_smoothing=smoothing)
    assert abs(fit["sigma_l"] / 0.4 - 1).max() < 0.2
    if smoothing:
        return
    assert "seem to have passed a low-pass" in fit.info["verdict"]
    assert np.median(fit["trust"]) > 0.1
    again = local.run(job.replace(kind="forward", fit={"continue_from": fit}))
    assert again.info["misfit"] == pytest.approx(fit.info["misfit"], rel=1e-6)


@pytest.mark.parametrize("smoothing", [0, 25])
def test_an_unfiltered_ecg_has_the_fit_that_is_told_so(local, smoothing):
    _, tried = filtered_fit(local, None, 0.005, signal_smoothing=smoothing)
    _, told = filtered_fit(local, None, 0.005, signal_smoothing=smoothing, signal_filter="none")
    assert tried.info["verdict"] == told.info["verdict"] and tried["trust"].any()
    assert np.array_equal(tried["sigma_l"], told["sigma_l"])
    assert tried.info["effort"]["cell_steps"] == told.info["effort"]["cell_steps"]


@pytest.mark.parametrize(
    ("kind", "seed", "has_trust"),
    [
        *(("ecg", 3024, True), ("ecg", 3058, False), ("ecg", 5022, False)),
        *(("steep", 6114, True), ("steep", 6066, False)),
    ],
)
def test_the_wrong_form_of_filter_or_clock_has_no_trust(local, monkeypatch, kind, seed, has_trust):
    """The first sheet needs a search for each form. The second fits two clocks about as well.
    The third and the last have filters that ring. Slow tissue takes up all of the fourth's."""
    monkeypatch.syspath_prepend(ROOT / "bench")
    trial = importlib.import_module("fit_rivals").KINDS[kind](
        np.random.default_rng(seed), True, local
    )
    trust = trial.result["trust"][..., 0]
    is_false = abs(trial.result["sigma_l"][..., 0] / trial.truth - 1) > 0.2
    assert not trust[is_false].any()
    assert np.median(trust) > (0.25 if kind == "ecg" else 0.1) or not has_trust
