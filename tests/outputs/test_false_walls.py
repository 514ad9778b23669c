"""A recorded front that goes on beyond the simulated tissue fails the verdict."""

import adhex
import numpy as np
import pytest
from brief_beats import STIMULUS
from scipy.ndimage import map_coordinates

SPACING, HALF, MARGIN = 0.35, 5.0, 3.0


@pytest.mark.parametrize("goes_on", [True, False])
@pytest.mark.parametrize("kind", ["regions", "sparse", "askew"])
def test_a_window_is_told_from_true_walls(kind, goes_on):
    shape = (47, 37, 37) if kind == "askew" else (57, 57, 1)
    places = SPACING * (np.moveaxis(np.indices(shape), 0, -1) - np.array(shape) // 2)
    x, y, z = np.moveaxis(places, -1, 0)
    if kind == "askew":
        y, z = (y + z) / np.sqrt(2), (z - y) / np.sqrt(2)
    out = np.maximum(abs(x), abs(y)) - 1.5 * (kind == "sparse")
    window, wider = ((abs(z) < 0.8) & (out < HALF + more) for more in (0, MARGIN * goes_on))
    beat = {"stimulus": [STIMULUS | {"center": [-1, 0, 0]}]}
    job = adhex.Job(
        {
            "kind": "forward",
            "grid": {"mask": wider, "spacing": SPACING, "origin": places[0, 0, 0].tolist()},
            "time": {"duration": 32, "dt": 0.05},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
            "beat": [beat],
        }
    )
    dice = np.random.default_rng(0)
    keys = {"parameters": ["scale"], "bounds": {"scale": [0.2, 2]}}
    if kind == "regions":
        keys["regions"] = (100 + 9 * (x // 2.5) + y // 2.5).astype(int)
    with adhex.Cluster(nodes=1, threads=1) as local:
        times = dice.normal(local.run(job).activation()[window], 0.3)
        rows = np.column_stack([places[window], times])[np.isfinite(times)]
        beat["observed"] = dice.choice(rows, 60 if kind == "sparse" else 500, replace=False)
        fit = local.run(job.replace(kind="fit", grid={"mask": window}, beat=[beat], fit=keys))
    assert ("rim has no trust" in fit.info["verdict"]) == goes_on
    assert fit["trust"][window & (out > HALF - 2)].any() != goes_on


def fit_in_a_window(sigma, margin, site, count, seed, opens=((1, 1), (1, 1))):
    """Of 13 x 13 mm, in tissue that goes on for so many cells beyond the edges that it opens."""
    margins = margin * np.array(opens)

    def sheet(low, sigma, shape=(52, 52)):
        grid = {"shape": [*shape, 1], "origin": [*(-low / 4), 0]}
        return adhex.Job(
            {
                "kind": "forward",
                "grid": grid | {"spacing": 0.25},
                "time": {"duration": 45, "dt": 0.05},
                "tissue": {"sigma_l": sigma, "sigma_t": sigma},
                "beat": [beat],
            }
        )

    beat = {"stimulus": [STIMULUS | {"center": [*site, 0]}]}
    dice = np.random.default_rng(seed)
    places = np.column_stack([51 * dice.random((count, 2)), np.zeros(count)])
    keys = {"parameters": ["scale"], "bounds": {"scale": [0.1, 2]}}
    with adhex.Cluster(nodes=1, threads=1) as local:
        wider, low = np.pad(sigma, margins, "edge"), margins[:, 0]
        truth = local.run(sheet(low, wider, wider.shape))
        window = truth.activation()[low[0] :, low[1] :][:52, :52]
        times = map_coordinates(window, places.T, order=1) + dice.normal(0, 0.3, count)
        beat["observed"] = np.column_stack([places / 4, times])
        return local.run(sheet(np.zeros(2), 0.25).replace(kind="fit", fit=keys))


def test_a_rim_that_the_field_and_the_residuals_share_is_not_trusted():
    fit = fit_in_a_window(np.full((52, 52), 0.3), 20, (4, 5), 64, 4)
    false = abs(fit["sigma_l"] / 0.3 - 1) > 0.2
    assert false.mean() > 0.1
    assert (false & (fit["trust"] > 0.5)).mean() < 0.02


def test_a_window_is_tried_though_no_residual_leans_to_it():
    fit = fit_in_a_window(np.full((52, 52), 0.3), 20, (4, 5), 25, 30)
    assert "whether it goes on beyond" in fit.info["verdict"]


def test_a_rim_at_one_edge_leaves_no_false_rim_at_the_others_trusted():
    fit = fit_in_a_window(np.full((52, 52), 0.3), 20, (4, 5), 25, 7)
    false = abs(fit["sigma_l"] / 0.3 - 1) > 0.2
    assert "slow along its edge" in fit.info["verdict"]
    assert false.mean() > 0.3
    assert (false & (fit["trust"] > 0.5)).mean() < 0.02


@pytest.mark.parametrize("margin", [20, 0])
def test_a_scar_hides_no_false_rim_from_thirty_electrodes(margin):
    from_scar = np.hypot(*(np.indices((52, 52)).T / 4 - [9, 4]).T) - 2.2
    fit = fit_in_a_window(np.where(from_scar < 0, 0.12, 0.3), margin, (4, 7), 30, 0)
    false = (abs(fit["sigma_l"][..., 0] / 0.3 - 1) > 0.2) & (from_scar > 2)
    assert (false.mean() > 0.1) == (margin > 0)
    assert ("goes on beyond" in fit.info["verdict"]) == (margin > 0)
    trusted = fit["trust"][..., 0] > 0.5
    healthy = trusted & (from_scar > 2)
    assert (false & trusted).mean() < 0.02 if margin else healthy.mean() > 0.2


def test_a_false_rim_has_no_trust_where_the_front_grazes_the_edge():
    sigma = np.where(np.hypot(*(np.indices((52, 52)).T / 4 - [4, 6]).T) < 2.2, 0.1, 0.3)
    window, walled = (fit_in_a_window(sigma, margin, (6, 10), 30, 7) for margin in (20, 0))
    false = window["sigma_l"] < np.minimum(0.8 * sigma[..., None], 0.9 * walled["sigma_l"])
    assert false.mean() > 0.2
    assert (false & (window["trust"] > 0.5)).mean() < 0.01


def test_true_walls_do_not_rule_out_one_open_edge():
    fit = fit_in_a_window(np.full((52, 52), 0.3), 20, (4, 5), 40, 6, opens=((1, 0), (0, 0)))
    false = abs(fit["sigma_l"] / 0.3 - 1) > 0.2
    assert false.mean() > 0.05
    assert (false & (fit["trust"] > 0.5)).mean() < 0.01


@pytest.mark.parametrize("faces", [[0], [0, -1]])
def test_blurs_on_the_coarse_grid_tell_a_wall_that_is_mapped_on_one_side(faces):
    beat = {"stimulus": [STIMULUS | {"center": [2, 2, 2]}]}
    grid = {"shape": [48, 48, 20], "spacing": 0.2}
    tissue = {"sigma_l": 0.3, "sigma_t": 0.3}
    keys = {"kind": "forward", "grid": grid, "time": {"duration": 28}, "tissue": tissue}
    job = adhex.Job(keys | {"beat": [beat]})
    keys = {"parameters": ["scale"], "bounds": {"scale": [0.5, 1.3]}, "coarse": 2, "iterations": 2}
    with adhex.Cluster(nodes=1, threads=1) as local:
        times = np.random.default_rng(0).normal(1.05 * local.run(job).activation(), 0.2)
        beat["observed"] = np.full(times.shape, np.nan)
        beat["observed"][..., faces] = times[..., faces]
        fit = local.run(job.replace(kind="fit", beat=[beat], fit=keys))
    assert all(row["gradient_norm"] is None for row in fit.info["history"])
    trusted = (fit["trust"] > 0.5).mean()
    assert trusted > 0.5 if len(faces) == 2 else trusted == 0
