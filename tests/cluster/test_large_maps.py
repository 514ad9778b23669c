"""Faults of a fit that only a large map has, or that it could hide."""

import adhex
import numpy as np
import pytest

PULSE = {"duration": 2, "amplitude": 0.5}


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1, threads=2) as cluster:
        yield cluster.run


def forward(shape, spacing, duration, tissue, *stimuli):
    grid, beat = {"shape": shape, "spacing": spacing}, {"stimulus": list(stimuli)}
    keys = {"grid": grid, "time": {"duration": duration}, "tissue": tissue, "beat": [beat]}
    return adhex.Job({"kind": "forward", "accept": ["all"]} | keys)


def fit_to(job, observed, bounds, beat=None, **fit):
    fit |= {"parameters": ["scale"], "bounds": {"scale": bounds}}
    beat = job.keys["beat"][0] | {"observed": observed} | (beat or {})
    return job.replace(kind="fit", beat=[beat], fit=fit)


@pytest.mark.parametrize("field", [None, "chi", "cm"])
def test_the_passes_dig_no_scar_where_two_fronts_meet(run, field):
    """One has run along the fibres, and the other across them. A field of the capacity scales the
    conductivities too, so the fronts stay the same."""
    x, y, _ = 0.25 * np.indices((288, 128, 1))
    truth = 1 + 0.25 * np.sin(2 * np.pi * (x / 17 + 0.1)) * np.sin(2 * np.pi * (y / 15 + 0.3))
    sites = [PULSE | {"center": [*at, 0], "radius": 1.5} for at in ((3, 28), (40, 3))]
    capacity = 0.4 + x / 30 if field else 1
    guess = {"sigma_l": 0.28 * capacity, "sigma_t": 0.07 * capacity}
    given = {field: {"chi": 140, "cm": 0.01}[field] * capacity} if field else {}
    job = forward(x.shape, 0.25, 170, guess | given, *sites)
    true = {name: sigma * truth for name, sigma in guess.items()}
    times = run(job.replace(tissue=true | given)).activation()
    noisy = np.random.default_rng(1).normal(times, 0.35)
    fit = run(fit_to(job, noisy, [0.3, 1.25], coarse=2, iterations=3))
    assert fit.info["history"][2]["gradient_norm"] is None
    assert abs(np.log(fit["sigma_l"] / true["sigma_l"])).max() < 0.25


def test_a_uniform_conductivity_beside_a_field_of_chi_gets_its_loss_back_too(run):
    x, y, _ = 0.25 * np.indices((288, 128, 1))
    truth = 0.28 * (1 + 0.25 * np.sin(x / 3) * np.sin(y / 3))
    sites = [PULSE | {"center": [*at, 0], "radius": 1.5} for at in ((3, 28), (40, 3))]
    tissue = {"sigma_l": 0.28, "sigma_t": 0.07}
    job = forward(x.shape, 0.25, 170, tissue, *sites)
    times = run(job.replace(tissue=tissue | {"sigma_l": truth})).activation()
    keys = {"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.1, 0.4]}, "coarse": 2}
    beat = job.keys["beat"][0] | {"observed": np.random.default_rng(1).normal(times, 0.35)}
    job = job.replace(kind="fit", beat=[beat], fit=keys | {"iterations": 1})
    as_field = job.replace(tissue=tissue | {"chi": 140 + 1e-9 * x})
    np.testing.assert_allclose(run(as_field)["sigma_l"], run(job)["sigma_l"], rtol=0.01)


@pytest.mark.parametrize("delay", [0, 3])
def test_a_patch_that_is_left_unexplained_fails_the_verdict_and_has_no_trust(run, delay):
    x, y, _ = 0.25 * np.indices((200, 200, 1))
    site = PULSE | {"center": [2, 2, 0], "radius": 2}
    job = forward(x.shape, 0.25, 140, {"sigma_l": 0.4, "sigma_t": 0.4}, site)
    away = np.hypot(x - 25, y - 13)
    times = run(job).activation() + delay * np.exp(-(away**2) / 2)
    noisy = np.random.default_rng(0).normal(times, 0.3)
    fit = run(fit_to(job, noisy, [0.97, 1.03], coarse=2, iterations=12))
    assert fit.info["beats"][0]["correlation"] < 0.12
    assert ("the residual has a shape" in fit.info["verdict"]) == (delay > 0)
    assert fit.info["verdict"].startswith("Converged") == (delay == 0)
    assert (fit["trust"][away < 1.5].max() == 0) == (delay > 0)
    assert np.median(fit["trust"][away > 6]) > 0.9


def test_more_wrong_annotations_than_are_listed_are_all_set_aside(run):
    wall = PULSE | {"lo": [0, 0, 0], "hi": [50, 50, 1.5]}
    job = forward((112, 112, 40), 0.4, 25, {"sigma_l": 0.8, "sigma_t": 0.8}, wall)
    times, random = run(job).activation(), np.random.default_rng(0)
    late = random.uniform(5, 25, times.shape) * (random.random(times.shape) < 0.09)
    fit = run(fit_to(job, random.normal(times + late, 0.2), [0.5, 1.5], coarse=2, iterations=1))
    beat = fit.info["beats"][0]
    assert len(beat["set_aside"]) == 32768
    assert "of which 32768 are listed" in fit.info["verdict"]
    assert beat["offset"] == pytest.approx(0, abs=0.05)
    assert beat["rms"] == pytest.approx(0.2, rel=0.05)
    np.testing.assert_allclose(fit["sigma_l"], 0.8, rtol=0.05)
    np.testing.assert_allclose(fit["predicted_0"], fit.activation() + beat["offset"], atol=1e-6)


@pytest.mark.parametrize("short", [0.5, 5])
def test_only_points_that_are_due_well_after_the_run_fail_the_verdict(run, short):
    wall = PULSE | {"lo": [0, 0, 0], "hi": [1, 10, 0]}
    job = forward((80, 24, 1), 0.25, 60, {"sigma_l": 0.2, "sigma_t": 0.2}, wall)
    times = run(job).activation()
    job = job.replace(time={"duration": float(times[70, 0, 0])})
    noisy = np.random.default_rng(0).normal(times, 0.1)
    noisy[times > times[70, 0, 0] + short + 0.3] = np.nan
    fit = run(fit_to(job, noisy, [0.9, 1.005]))
    assert fit.info["beats"][0]["unreached"] > 0.005
    assert ("lengthen the run" in fit.info["verdict"]) == (short > 1)
