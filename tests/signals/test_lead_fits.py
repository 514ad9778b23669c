"""A fit to signals tries the rival explanations: another clock, and a front that runs backwards."""

import adhex
import numpy as np
import pytest
from lead_jobs import NAMES, TWELVE

BODY = [[-40, 60, 5], [60, 60, 5], [20, -100, 0], [-5, 20, 20], [8, 22, 20], [18, 18, 20]]
BODY += [[28, 10, 18], [38, 8, 10], [45, 8, 0]]
FIT = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}}


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster.run


def site(x, y, **more):
    return {"center": [x, y, 0], "radius": 2.5, "duration": 2, "amplitude": 0.8} | more


def sheet(*sites, shape=(20, 20), duration=70, **beat):
    return adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": [*shape, 1], "spacing": 0.8},
            "time": {"duration": duration, "trace_interval": 1},
            "tissue": {"sigma_l": 0.8, "sigma_t": 0.4},
            "signals": {"positions": BODY, "names": NAMES, "leads": "12-lead"},
            "beat": [{"stimulus": list(sites), **beat}],
        }
    )


def noisy(signals, share=0.02):
    return np.random.default_rng(0).normal(signals, share * signals.std())


def fitting(job, **keys):
    return job.replace(kind="fit", fit=FIT | keys)


def cut(run, offset, *sites):
    """An ECG whose time at the stimulus is `offset`."""
    later = [one | {"start": 30 + offset % 1} for one in sites]
    first = 30 - int(offset // 1)
    return noisy(run(sheet(*later, duration=110)).signals()[:, first : first + 70])


def scale_of(fit):
    return np.median(fit["sigma_l"]) / 0.8


def beat_of(result):
    return result.info["beats"][0]


@pytest.mark.parametrize(
    ("offset", "sites"),
    [
        (-4, [site(4, 5)]),
        (-3, [site(4, 5), site(12, 11)]),
        (-2.5, [site(4, 5, pinned=True)]),
        (25.5, [site(4, 5, pinned=True)]),
    ],
)
def test_an_ecg_on_another_clock_leaves_the_speed_alone(run, offset, sites):
    job = fitting(sheet(*sites, observed_signals=cut(run, offset, *sites)))
    fit = run(job)
    start = min((source["start"] for source in beat_of(fit).get("sources", [])), default=0)
    assert scale_of(fit) == pytest.approx(1, abs=0.05)
    assert fit.info["verdict"].startswith("Converged") and fit["trust"].any()
    assert beat_of(fit)["signal_offset"] + start == pytest.approx(offset, abs=0.5)
    again = run(job.replace(kind="forward", fit={"continue_from": fit}))
    assert again.info["misfit"] == pytest.approx(fit.info["misfit"], rel=1e-6)


def test_recorded_times_do_not_vouch_for_the_clock_of_an_ecg(run):
    dice = np.random.default_rng(0)
    x, y = dice.integers(0, 20, (2, 25))
    times = dice.normal(run(sheet(site(4, 5))).activation()[x, y, 0], 0.5)
    keys = {"observed": np.c_[0.8 * x, 0.8 * y, 0 * x, times], "signal_weight": (0.5 / 0.02) ** 2}
    fit = run(fitting(sheet(site(4, 5), observed_signals=cut(run, -4, site(4, 5)), **keys)))
    assert scale_of(fit) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("offset", [-4, 20])
def test_a_pinned_site_finds_the_clock_of_an_ecg_that_is_upside_down(run, offset):
    fit = run(
        fitting(sheet(site(4, 5, pinned=True), observed_signals=-cut(run, offset, site(4, 5))))
    )
    assert beat_of(fit)["signal_offset"] == pytest.approx(offset, abs=0.5)
    assert scale_of(fit) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(
    ("offset", "duration", "is_doubted"), [(-3, 20, True), (-3, 32, False), (0, 20, False)]
)
def test_a_late_ecg_must_not_outlast_a_run_that_ends_in_its_qrs(run, offset, duration, is_doubted):
    ecg = cut(run, offset, site(4, 5))
    ecg[:, 20:] = np.nan
    fit = run(fitting(sheet(site(4, 5), duration=duration, observed_signals=ecg)))
    assert ("Lengthen time.duration" in fit.info["verdict"]) == is_doubted
    assert fit["trust"].any() != is_doubted
    assert is_doubted or scale_of(fit) == pytest.approx(1, abs=0.05)


def test_an_ecg_on_the_runs_clock_keeps_the_first_search(run):
    ecg = cut(run, 0, site(4, 5))
    tried = run(fitting(sheet(site(4, 5), observed_signals=ecg)))
    given = run(fitting(sheet(site(4, 5), observed_signals=ecg, signal_offset=0)))
    assert beat_of(tried)["signal_offset"] == 0
    assert tried.info["verdict"] == given.info["verdict"]
    for name in "sigma_l", "trust":
        assert np.array_equal(tried[name], given[name])


@pytest.mark.parametrize("smoothing", [0, 6])
@pytest.mark.parametrize("offset", [-2.3, 7, "fit"])
def test_the_gradient_follows_the_offset(run, offset, smoothing):
    keys = {"signal_offset": offset, "signal_gain": "fit", "signal_smoothing": smoothing}
    ecg = cut(run, 5.4, site(4, 5))
    ecg[:, 20:24] = np.nan
    job = sheet(site(4, 5), observed_signals=ecg, **keys)

    def loss(sigma):
        return run(job.replace(tissue={"sigma_l": sigma})).loss

    found = run(job.replace(kind="gradient", differentiate=["sigma_l"], tissue={"sigma_l": 0.7}))
    slope = (loss(0.70001) - loss(0.69999)) / 2e-5
    assert found.gradient("sigma_l").sum() == pytest.approx(slope, rel=1e-3)


def test_an_offset_beyond_the_run_is_refused():
    with pytest.raises(adhex.BadInputError, match="signal_offset is 300 ms"):
        sheet(site(4, 5), observed_signals=np.ones((12, 70)), signal_offset=300).check()


def strip(x, **beat):
    job = sheet(site(x, 3.6, start=4), shape=(32, 10), **beat)
    return job.replace(signals={"positions": 4 * np.array(BODY)})


def test_a_front_that_runs_backwards_is_turned_round(run):
    truth = run(strip(2))
    fit = run(fitting(strip(22.8, observed_signals=noisy(truth.signals(), 0.2))))
    assert beat_of(fit)["signal_gain"] > 0
    assert np.corrcoef(truth.activation().ravel(), fit.activation().ravel())[0, 1] > 0.9
    assert "only a guess" in fit.info["verdict"] and "map" not in fit.info["verdict"]


@pytest.mark.parametrize("pinned", [False, True])
def test_only_a_pinned_site_vouches_for_an_ecg_that_is_upside_down(run, pinned):
    ecg = -cut(run, 0, site(4, 5))
    fit = run(fitting(sheet(site(4, 5, pinned=pinned), observed_signals=ecg), iterations=20))
    assert ("only upside down" in fit.info["verdict"]) != pinned
    assert fit["trust"].any() == pinned


def test_a_surplus_site_does_not_end_outside_the_tissue(run):
    x, y = 0.8 * np.indices((48, 48))
    mask = (np.abs(np.hypot(x - 19, y - 19) - 15) < 2.5)[..., None]

    def ring(*sites, **beat):
        job = sheet(*sites, shape=(48, 48), duration=130, **beat)
        return job.replace(grid={"mask": mask}, signals={"positions": 2 * np.array(BODY)})

    true, surplus = site(4, 19, amplitude=2), site(34, 19, amplitude=2)
    keys = {"signal_gain": 1, "signal_offset": 0}
    ecg = noisy(run(ring(true)).signals(), 0.05)
    job = fitting(ring(true, surplus, observed_signals=ecg, **keys), iterations=40)
    fit = run(job)
    assert fit.sources()[1]["center"] == surplus["center"]
    assert "Stimulus 1 of beat 0 was not needed" in fit.info["verdict"]
    again = job.replace(kind="forward", time={"duration": 200}, fit={"continue_from": fit})
    assert np.allclose(run(again).activation(), fit.activation(), equal_nan=True, atol=1e-9)


LOOP = [["V1", "V2"], ["V2", "V3"], ["V3", "V4"], ["V4", "V1"], ["V1", "V3"], ["V2", "V4"]]


@pytest.mark.parametrize(("leads", "seed"), [("12-lead", 0), ("12-lead", 3), (LOOP, 0)])
def test_no_held_out_lead_is_a_sum_of_fitted_ones(run, leads, seed):
    def job(**beat):
        return sheet(site(4, 5), **beat).replace(signals={"leads": leads})

    ecg = run(job()).signals()

    def misfit(doubled):
        seen = noisy(ecg) * np.where(np.arange(len(ecg)) == doubled, 2, 1)[:, None]
        fit = fitting(job(observed_signals=seen), iterations=0, held_out=0.2, held_out_seed=seed)
        return run(fit).info["misfit"]

    plain = misfit(len(TWELVE))
    held = np.array([misfit(lead) == plain for lead in range(len(ecg))])
    assert held.any()
    for lead in ecg[held]:
        weights = np.linalg.lstsq(ecg[~held].T, lead, rcond=None)[0]
        assert np.linalg.norm(weights @ ecg[~held] - lead) > 1e-6 * np.linalg.norm(lead)


def test_a_fit_to_signals_has_more_iterations_by_default(run):
    sites = site(4, 4), site(12, 11)
    ecg = noisy(run(sheet(*sites).replace(tissue={"sigma_l": 0.36, "sigma_t": 0.18})).signals())
    fit = run(fitting(sheet(*sites, observed_signals=ecg, signal_offset=0)))
    assert len(fit.info["history"]) > 51
    assert scale_of(fit) == pytest.approx(0.45, rel=0.08)
