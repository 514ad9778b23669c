"""Small patches of tissue that a fit could invent between sparse points."""

import adhex
import numpy as np
import pytest
from test_large_maps import fit_to, forward


@pytest.fixture(scope="module")
def run():
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        yield cluster.run


def site(x, y, **keys):
    return {"center": [x, y, 0], "radius": 2, "duration": 2, "amplitude": 0.9} | keys


def points(times, spacing, count, seed):
    random = np.random.default_rng(seed)
    cells = random.choice(np.argwhere(np.isfinite(times)), count, replace=False)
    return np.column_stack([spacing * cells, random.normal(times[tuple(cells.T)], 0.5)])


def test_noise_on_one_surface_of_a_wall_makes_no_spots(run):
    job = forward((20, 20, 10), 0.7, 45, {"sigma_l": 0.6, "sigma_t": 0.6}, site(2, 2))
    times = run(job).activation()
    times[..., 1:] = np.nan
    fit = run(fit_to(job, points(times, 0.7, 120, 0), [0.1, 3]))
    np.testing.assert_allclose(fit["sigma_l"], 0.6, rtol=0.2)


@pytest.mark.parametrize("is_given", [False, True])
def test_a_site_that_the_job_lacks_leaves_no_trusted_fast_tissue(run, is_given):
    tissue = {"sigma_l": 0.45, "sigma_t": 0.45}
    alone = forward((36, 36, 1), 0.5, 60, tissue, site(3, 3))
    second = site(10, 11, start=round(run(alone).activation()[20, 22, 0]) - 3)
    both = forward((36, 36, 1), 0.5, 60, tissue, site(3, 3), second)
    observed = points(run(both).activation(), 0.5, 200, 5)
    fit = run(fit_to(both if is_given else alone, observed, [0.1, 3]))
    assert ("A site that the job lacks" in fit.info["verdict"]) != is_given
    trusted = fit["sigma_l"][fit["trust"] > 0.5]
    assert trusted.size > 300
    assert trusted.max() < 1.3 * 0.45
