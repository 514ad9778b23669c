"""A fit is not trusted if a cause other than its fields explains the recordings better."""

import adhex
import numpy as np
import pytest
from brief_beats import STIMULUS
from scipy import signal

FIT = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": 40}
X, Y, _ = np.indices((32, 32, 1))
SCAR = np.where(np.hypot(X - 21, Y - 12) < 5, 0.4, 1)
WINDING = np.stack([np.cos(Y / 12), np.sin(Y / 12), 0 * Y], axis=-1)


@pytest.fixture(scope="module")
def local():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster


def paced(shape=(32, 32, 1), **tissue):
    site = STIMULUS | {"center": [5, 8, 0], "radius": 2, "amplitude": 0.8, "start": 5}
    return adhex.Job(
        {
            "kind": "forward",
            "accept": ["all"],
            "grid": {"shape": shape, "spacing": 0.5, "blocks": [2, 2, 1]},
            "time": {"duration": 60},
            "tissue": {"sigma_l": 0.4, "sigma_t": 0.4} | tissue,
            "beat": [{"stimulus": [site]}],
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


@pytest.mark.parametrize("smoothing", [0, 25])
@pytest.mark.parametrize("apply", [signal.filtfilt, signal.lfilter, None])
def test_a_filtered_ecg_has_no_trust(local, apply, smoothing):
    electrodes = np.random.default_rng(1).uniform([-30, -30, 15], [45, 45, 40], (6, 3))
    job = paced(sigma_t=0.2).replace(
        grid={"blocks": [2, 1, 1]},
        time={"duration": 70, "trace_interval": 1},
        signals={"positions": electrodes},
    )
    ecg = local.run(job).signals()
    if apply:
        ecg = apply(*signal.butter(2, 40, fs=1000), ecg)
    ecg = np.random.default_rng(0).normal(ecg, 0.005 * abs(ecg).max())
    ecg[1, 30:40] = np.nan
    fit = local.run(fitted(job, observed_signals=ecg, signal_smoothing=smoothing))
    assert ("seem to be filtered" in fit.info["verdict"]) == bool(apply)
    assert fit["trust"].any() != bool(apply)
