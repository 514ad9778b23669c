"""Trust is read for a cell, so a cell whose own value the recordings leave open has little."""

import importlib

import adhex
import numpy as np
import pytest
from harness import ROOT

SIGMA = 0.45
X, Y, _ = 0.5 * np.indices((32, 32, 1))
SCARRED = SIGMA * np.where(np.hypot(X - 10, Y - 8) < 3, 0.3, 1)


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster.run


def paced(sigma, spacing=0.5, at=(3, 6), **keys):
    site = {"center": [*at, 0], "radius": 2, "amplitude": 0.9, "duration": 2}
    job = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": sigma.shape, "spacing": spacing, "blocks": [2, 1, 1]},
        "time": {"duration": 60},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": [site]}],
    }
    return adhex.Job(job).replace(**keys)


def fit_of(job, beat, guess=0.4, **keys):
    return job.replace(
        kind="fit",
        tissue={"sigma_l": guess, "sigma_t": guess},
        beat=[job.keys["beat"][0] | beat],
        fit={"parameters": ["scale"], "bounds": {"scale": [0.1, 3]}} | keys,
    )


def points(times, spacing, count, seed=0):
    dice = np.random.default_rng(seed)
    cells = dice.choice(np.argwhere(np.isfinite(times)), count, replace=False)
    return np.column_stack([spacing * cells, dice.normal(times[tuple(cells.T)], 0.3)])


def trusted_shares(fit, truth):
    """Of all cells: the trusted ones that are right, and those that are false."""
    trusted, false = fit["trust"] > 0.5, abs(fit["sigma_l"] / truth - 1) > 0.2
    return np.mean(trusted & ~false), np.mean(trusted & false)


def test_the_blurred_outline_of_a_scar_is_not_trusted(run):
    job = paced(SCARRED)
    fit = run(fit_of(job, {"observed": points(run(job).activation(), 0.5, 300)}))
    right, false = trusted_shares(fit, SCARRED)
    assert right > 0.6 and false < 0.01


def test_the_outline_of_a_scar_that_the_job_gives_is_trusted(run):
    job = paced(SCARRED)
    fit = run(fit_of(job, {"observed": points(run(job).activation(), 0.5, 300)}, 0.9 * SCARRED))
    assert np.median(fit["trust"][abs(np.hypot(X - 10, Y - 8) - 3) < 0.5]) > 0.6


@pytest.mark.parametrize("sides", ["inner", "outer", "both"])
@pytest.mark.parametrize("shape", ["slab", "cup"])
def test_a_wall_needs_points_on_both_sides(run, shape, sides):
    x, y, z = 0.7 * np.indices((25, 25, 5 if shape == "slab" else 13))
    depth = z if shape == "slab" else np.sqrt((x - 8.4) ** 2 + (y - 8.4) ** 2 + z**2) - 5.5
    job = paced(0.6 + 0 * x, 0.7, (1.5, 8), grid={"mask": (depth >= 0) & (depth < 2.9)})
    inner, outer = depth < 0.6, depth > 2.3
    mapped = {"inner": inner, "outer": outer, "both": inner | outer}[sides]
    observed = points(np.where(mapped, run(job).activation(), np.nan), 0.7, 250)
    fit = run(fit_of(job, {"observed": observed}, 0.55, iterations=6))
    assert ("mean through the wall" in fit.info["verdict"]) == (sides != "both")
    trusted = np.mean(fit["trust"][np.isfinite(fit["sigma_l"])] > 0.5)
    assert trusted > 0.2 if sides == "both" else trusted < 0.02


@pytest.mark.parametrize("sides", [[0], [0, 4]], ids=["one side", "both"])
def test_intervals_allow_for_layers_only_in_a_wall_that_is_mapped_on_one_side(run, sides):
    layer = np.indices((16, 16, 5))[2]
    sigma = np.where(layer >= 3, 0.3, 0.6) if sides == [0] else np.full(layer.shape, 0.6)
    job = paced(sigma, 0.7, (3, 4))
    again = np.random.default_rng(0).normal(run(job).activation(), 0.3)
    observed = np.where(np.isin(layer, sides), again, np.nan)
    fit = run(fit_of(job, {"observed": observed}, 0.55, iterations=12, error_bars=4))
    for name, truth in ("sigma_l", sigma), ("predicted_0", again):
        held = (fit[f"{name}_low"] <= truth) & (truth <= fit[f"{name}_high"])
        assert held.mean(axis=(0, 1)).min() > 0.7, name
    widths = fit["predicted_0_high"] - fit["predicted_0_low"]
    assert np.median(widths[..., 0]) < 2
    if sides != [0]:
        assert np.median(widths[..., 2]) < 1.5
        assert np.median(fit["sigma_l_high"] / fit["sigma_l_low"]) < 1.5


def test_errors_in_the_points_depth_leave_the_allowance_for_layers(run):
    layer = np.indices((16, 16, 8))[2]
    job = paced(np.where(layer >= 4, 0.25, 0.6), 0.7, (3, 4))
    times = run(job).activation()
    observed = points(np.where(layer == 0, times, np.nan), 0.7, 150)
    observed[:, 2] += np.random.default_rng(1).normal(0, 0.6, len(observed))
    fit = run(fit_of(job, {"observed": observed}, 0.55, iterations=12))
    held = (fit["predicted_0_low"] <= times) & (times <= fit["predicted_0_high"])
    assert held[layer >= 5].mean() > 0.7


def test_a_scar_between_sparse_points_leaves_its_gentle_slope_untrusted(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench")
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        trial = importlib.import_module("fit_rivals").anisotropy(
            np.random.default_rng(2551), False, cluster
        )
    right, false = trusted_shares(trial.result, trial.truth[..., None])
    assert right > 0.25 and false < 0.05


def test_few_points_in_a_window_leave_no_slow_rim_trusted(run):
    dice = np.random.default_rng(2)
    at = dice.uniform(2.5, 10, 2).round(1)
    times = run(paced(np.full((72, 72, 1), 0.3), 0.25, at, time={"duration": 70})).activation()
    cells = dice.choice(np.argwhere(np.isfinite(times[:52, :52])), 40, replace=False)
    observed = np.column_stack([0.25 * cells, dice.normal(times[tuple(cells.T)], 0.3)])
    fit = run(fit_of(paced(np.full((52, 52, 1), 0.3), 0.25, at), {"observed": observed}, 0.25))
    right, false = trusted_shares(fit, 0.3)
    assert right > 0.2 and false < 0.02


def trust_from_leads(run, leads, height=2, interval=1):
    """Under each of four electrodes."""
    places = [(6, 4), (12, 4), (6, 12), (12, 12)]
    signals = {"positions": [[*at, height] for at in places], "names": list("abcd"), "leads": leads}
    job = paced(SIGMA + 0 * X, signals=signals, time={"trace_interval": interval})
    rows = run(job).signals()
    rows = np.random.default_rng(0).normal(rows, 0.01 * abs(rows).max())
    beat = {"observed_signals": rows, "signal_offset": 0, "signal_filter": "none"}
    trust = run(fit_of(job, beat, iterations=8))["trust"]
    return np.array([trust[2 * x, 2 * y, 0] for x, y in places])


def less_the_mean(electrode):
    return {name: (name == electrode) - 0.25 for name in "abcd"}


def test_a_common_reference_lends_a_lead_no_trust(run):
    alone = trust_from_leads(run, [less_the_mean("d")])
    assert alone[:3].max() < 0.5 < alone[3]
    assert trust_from_leads(run, [less_the_mean(name) for name in "abcd"])[1:].min() > 0.5


def test_four_leads_place_no_change_between_their_electrodes(run):
    places = [[x, y, 2] for x in (1.5, 14) for y in (1.5, 14)]
    signals = {"positions": places, "names": list("abcd")}
    signals["leads"] = [less_the_mean(name) for name in "abcd"]
    job = paced(SCARRED, signals=signals, time={"trace_interval": 1})
    rows = run(job).signals()
    rows = np.random.default_rng(0).normal(rows, 0.01 * abs(rows).max())
    beat = {"observed_signals": rows, "signal_offset": 0, "signal_filter": "none"}
    right, false = trusted_shares(run(fit_of(job, beat, iterations=30)), SCARRED)
    assert right > 0.2 and false < 0.04


def test_values_that_are_further_apart_than_a_deflection_lasts_earn_less_trust(run):
    dense, sparse = (trust_from_leads(run, list("abcd"), 0.5, interval) for interval in (1, 8))
    assert sparse.max() < 0.65 < np.median(dense)
