"""The reverse pass takes only the core of the band, and measures what it loses at the edges."""

import numpy as np
import pytest
from hidden_paths import HiddenPath
from test_near_fits import with_noise
from test_sleeping import Run, dense, error, near_dense, strip

STRAND = 22009  # Its front waits at the strand's end, and is still on time.
PATCHY_SCAR = 22013  # The error lies in a scar, where a slope is 50 times larger.


def share_in_reverse(run):
    """Of the forward pass's cell-steps. It is too low by the last segment's share."""
    job = run.info["job"]
    return (
        run.info["effort"]["cell_steps"] / (job["simulated_cells"] * job["steps"] * run.share) - 2
    )


@pytest.mark.parametrize("form", ["map", "cotangent"])
def test_near_a_fit_it_leaves_out_a_quarter_and_so_does_the_reference(form, tmp_path):
    job = with_noise(tmp_path, 0.3, form)
    run, reference = near_dense(tmp_path, job), Run(tmp_path, job, "--reference")
    assert run.info["reruns"] == reference.info["reruns"] == 0
    assert share_in_reverse(run) < 0.75
    full = Run(tmp_path, dense(job)).arrays["grad_sigma_l"]
    found = run.arrays["grad_sigma_l"]
    assert error(found, reference.arrays["grad_sigma_l"]) < error(found, full) / 3


@pytest.mark.parametrize("seed", [STRAND, PATCHY_SCAR])
def test_a_leak_on_a_hidden_path_keeps_the_bound(seed, tmp_path):
    path = HiddenPath(seed, tmp_path)
    near_dense(tmp_path, path.scored([Run(tmp_path, dense(path.job)).times]))


def test_a_front_that_turns_across_the_fibres_is_not_taken_for_one_that_stalls(tmp_path):
    """Its crossings are late by a ms or two. So faint a noise would not bear the estimates."""
    shape = (200, 120, 1)
    x, y, _ = np.indices(shape) * 0.125
    np.save(tmp_path / "fibres.npy", np.stack([np.sin(y / 3) + 1.5, np.sin(x / 3 + 2), 0 * x], -1))
    job = strip(grid={"shape": shape, "spacing": 0.125}, time={"dt": 0.025, "steps": 3600})
    job["tissue"] = {"sigma_l": 0.25, "sigma_t": 0.08, "fibres": "fibres.npy"}
    site = {"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job["beat"] = [{"stimulus": [site]}]
    times = Run(tmp_path, job | {"kind": "forward"}).times
    np.save(tmp_path / "map.npy", times + np.random.default_rng(0).normal(0, 0.1, shape))
    job["beat"][0]["observed"] = "map.npy"
    assert near_dense(tmp_path, job).info["reruns"] == 0
