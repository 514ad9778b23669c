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
