"""The reverse pass measures what the band loses at its edges, for each array."""

import numpy as np
import pytest
from hidden_paths import HiddenPath
from test_sleeping import Run, dense, near_dense, strip
from test_steady import recorded

STRAND = 22009  # Its front waits at the strand's end, and is still on time.
PATCHY_SCAR = 22013  # The error lies in a scar, where a slope is 50 times larger.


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


def along_x(is_along):
    return np.stack([is_along, ~is_along, 0 * is_along], -1) * 1.0


def cable(folder, is_along, spacing, time, along, across):
    """A gradient job without a loss, whose front begins at x = 0."""
    np.save(folder / "fibres.npy", along_x(is_along))
    stimulus = {"lo": [0, 0, 0], "hi": [1.88, 9, 0], "duration": 2, "amplitude": 0.6}
    return {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": is_along.shape, "spacing": spacing},
        "time": time,
        "tissue": {"sigma_l": along, "sigma_t": across, "fibres": "fibres.npy"},
        "beat": [{"stimulus": [stimulus]}],
    }


def test_so_does_the_smaller_of_two_gradients(tmp_path):
    x = np.arange(89).reshape(-1, 1, 1)
    is_along = (x < 78) | ((x > 80) & (x < 85))
    job = cable(tmp_path, is_along, 0.0736, {"dt": 0.0055, "steps": 6000}, 0.3, 0.0207)
    job = recorded(tmp_path, job, lambda times: 2.4 * (1 - times / (0.958 * times.max())))
    assert near_dense(tmp_path, job).info["reruns"] == 0


def test_so_do_fronts_that_pass_each_other_along_uncoupled_fibres(tmp_path):
    pulse = {"duration": 2, "amplitude": 0.5}
    stimuli = [
        pulse | {"lo": [0, 0, 0], "hi": [1.5, 1.75, 0]},
        pulse | {"lo": [38.25, 2, 0], "hi": [39.75, 3.75, 0]},
    ]
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "differentiate": ["sigma_l", "fibres"],
        "grid": {"shape": [160, 16, 1], "spacing": 0.25, "quadrature": "nodal"},
        "time": {"dt": 0.04, "steps": 3000},
        "tissue": {"sigma_l": 0.2, "sigma_t": 1e-14},
        "beat": [{"stimulus": stimuli, "cotangent": 1}],
    }
    near_dense(tmp_path, job)


@pytest.mark.parametrize(("turns_at", "reruns"), [(20, 0), (64, 1), (100, 1)])
@pytest.mark.parametrize("has_signals", [False, True])
def test_a_gradient_that_only_the_fronts_tail_gives_is_computed_densely(
    has_signals, turns_at, reruns, tmp_path
):
    """Sleep makes it faint or 0, since the run ends before the fibres lie along the front's way."""
    x = np.indices((160, 16 if has_signals else 1, 1))[0]
    job = cable(tmp_path, x >= turns_at, 0.25, {"dt": 0.05, "steps": 800}, 0.3, 0.1)
    np.save(tmp_path / "times.npy", np.where(x < 40, x + 1.0, np.nan))
    np.save(tmp_path / "ones.npy", np.ones((1, 40)))
    if has_signals:
        job["signals"] = {"positions": [[10, 2, 2]]}
        job["time"]["trace_interval"] = 1
    job["beat"][0] |= {"signal_cotangent": "ones.npy"} if has_signals else {"observed": "times.npy"}
    for run in near_dense(tmp_path, job), Run(tmp_path, job, "--reference"):
        assert run.info["reruns"] == reruns


@pytest.mark.parametrize(("amplitude", "reruns"), [(0.9, 0), (0.12, 1)])
def test_so_is_that_of_a_signal_that_has_decayed(amplitude, reruns, tmp_path):
    np.save(tmp_path / "late.npy", 1.0 * (np.arange(80) >= 30)[None])
    site = {"center": [1, 1, 0], "radius": 0.8, "duration": 1, "amplitude": amplitude}
    job = {
        "kind": "gradient",
        "accept": ["all"],
        "grid": {"shape": [160, 16, 1], "spacing": 0.25},
        "time": {"dt": 0.05, "steps": 1600, "trace_interval": 1},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "signals": {"positions": [[10, 2, 2]]},
        "beat": [{"stimulus": [site], "signal_cotangent": "late.npy"}],
    }
    assert near_dense(tmp_path, job).info["reruns"] == reruns
