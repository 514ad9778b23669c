"""A simulation passes through the recorder's filter before it is compared with the recording."""

import adhex
import numpy as np
import pytest
from scipy import signal
from test_lead_fits import beat_of, noisy, sheet, site

SITE = site(4, 5, start=8)


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster.run


@pytest.fixture(scope="module")
def ecg(run):
    return run(sheet(SITE)).signals()


def filtered(rows, low_pass=None, high_pass=None, order=2, causal=True):
    cutoffs = {"lowpass": low_pass, "highpass": high_pass}
    stages = np.vstack(
        [
            signal.butter(order, hz, kind, fs=1000, output="sos")
            for kind, hz in cutoffs.items()
            if hz
        ]
    )
    if not causal:
        return signal.sosfiltfilt(stages, rows, padlen=0)
    at_rest = signal.sosfilt_zi(stages)[:, None] * rows[:, :1]
    return signal.sosfilt(stages, rows, zi=at_rest)[0]


@pytest.mark.parametrize("causal", [True, False])
@pytest.mark.parametrize(
    "keys",
    [
        {"low_pass": 40, "order": 2},
        {"low_pass": 150, "high_pass": 0.5, "order": 1},
        {"low_pass": 35, "high_pass": 3, "order": 5},
        {"high_pass": 30, "order": 8},
    ],
    ids=str,
)
def test_a_stated_filter_is_scipys(run, ecg, keys, causal):
    keys = keys | {"causal": causal}
    beat = beat_of(run(sheet(SITE, observed_signals=filtered(ecg, **keys), signal_filter=keys)))
    assert beat["signal_rms"] < 1e-8
    assert beat["signal_filter"] == keys


@pytest.mark.parametrize("offset", [0, "fit"])
@pytest.mark.parametrize("given", ["fit", {"low_pass": 33}, {"low_pass": "fit", "high_pass": 2}])
@pytest.mark.parametrize(("order", "causal"), [(1, False), (4, True)])
def test_the_parts_that_are_left_out_are_found(run, ecg, given, offset, order, causal):
    true = {"order": order, "causal": causal, "low_pass": 33}
    true |= {"high_pass": 2} if "high_pass" in given else {}
    keys = {"signal_filter": given, "signal_offset": offset, "signal_gain": "fit"}
    beat = beat_of(run(sheet(SITE, observed_signals=3 * filtered(ecg, **true), **keys)))
    assert beat["signal_filter"] == pytest.approx(true, rel=1e-4)
    assert beat["signal_offset"] == pytest.approx(0, abs=1e-3)


def test_an_unfiltered_recording_is_found_to_have_none(run, ecg):
    job = sheet(SITE, observed_signals=ecg, signal_filter="fit")
    assert beat_of(run(job))["signal_filter"] == "none"


@pytest.mark.parametrize(
    "keys",
    [
        {"signal_filter": {"low_pass": 40, "high_pass": 5, "order": 3, "causal": False}},
        {"signal_filter": {"low_pass": 60}, "signal_offset": 1.3, "signal_smoothing": 4},
        {"signal_filter": "fit", "signal_offset": "fit", "signal_gain": "fit"},
        {"signal_filter": {"low_pass": "fit", "order": 8}, "signal_offset": 2.2},
    ],
    ids=str,
)
def test_the_gradient_follows_the_filter_on_any_nodes(run, ecg, keys):
    seen = noisy(filtered(ecg, 40))
    seen[:, 20:24] = np.nan
    job = sheet(SITE, observed_signals=seen, **keys).replace(grid={"blocks": [2, 2, 1]})

    def loss(sigma):
        return run(job.replace(tissue={"sigma_l": sigma})).loss

    job = job.replace(kind="gradient", differentiate=["sigma_l"], tissue={"sigma_l": 0.7})
    found = run(job)
    slope = (loss(0.700001) - loss(0.699999)) / 2e-6
    assert found.gradient("sigma_l").sum() == pytest.approx(slope, rel=2e-7)
    with adhex.Cluster(nodes=3, threads=1) as wider:
        assert np.array_equal(wider.run(job).gradient("sigma_l"), found.gradient("sigma_l"))


@pytest.mark.parametrize(
    ("given", "cause"),
    [
        ([0.5, 40], "a table such as"),
        ("butterworth", "a table such as"),
        ({"order": 2}, "needs low_pass or high_pass"),
        ({"low_pass": 0.5, "high_pass": 40}, "low_pass"),
        ({"low_pass": 30, "high_pass": 40}, "must be under its low_pass"),
        ({"high_pass": 500}, "under half the rate"),
        ({"low_pass": 40, "order": 9}, "order"),
        ({"lowpass": 40}, "lowpass"),
    ],
    ids=str,
)
def test_a_filter_that_can_not_be_is_refused(given, cause):
    with pytest.raises(adhex.BadInputError, match=cause):
        sheet(SITE, observed_signals=np.ones((12, 70)), signal_filter=given).check()


@pytest.mark.parametrize(("every", "hertz"), [(4, 100), (8, 50), (2, 400)])
def test_a_recording_is_filtered_first_and_thinned_after(run, every, hertz):
    time = {"duration": 70, "dt": 0.1, "trace_interval": 1}
    ecg = run(sheet(SITE).replace(time=time)).signals()
    keys = {"low_pass": hertz, "order": 4, "causal": True}
    job = sheet(SITE, observed_signals=filtered(ecg, **keys)[:, ::every], signal_filter=keys)
    result = run(job.replace(time=time | {"trace_interval": every}))
    assert beat_of(result)["signal_rms"] < 1e-8
    np.testing.assert_allclose(result.signals(), ecg[:, ::every], atol=1e-12 * abs(ecg).max())


def test_a_low_pass_that_a_fit_finds_acts_before_the_thinning(run):
    time = {"duration": 70, "dt": 0.1, "trace_interval": 1}
    ecg = run(sheet(SITE).replace(time=time)).signals()
    rows = filtered(ecg, low_pass=50, order=4, causal=False)[:, ::8]
    job = sheet(SITE | {"pinned": True}, observed_signals=rows, signal_offset=0)
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.3, 3]}, "iterations": 20}
    result = run(job.replace(kind="fit", fit=fit, time=time | {"trace_interval": 8}))
    assert beat_of(result)["signal_filter"]["low_pass"] == pytest.approx(50, rel=0.02)
    assert beat_of(result)["signal_rms"] < 0.01
