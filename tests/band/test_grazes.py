"""A cell whose voltage peaks so near the threshold that only one of two runs may cross it."""

import numpy as np
import pytest
from test_kinks import assert_near_dense
from test_sleeping import Run, dense, estimated, near_dense, runs_once_with_dense_bits

CELL = (100, 6, 0)


def sheet(tolerance=1e-12):
    stimulus = {"center": [1, 1, 0], "radius": 2, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": [120, 12, 1], "spacing": 0.2, "blocks": [2, 1, 1]},
        "time": {"dt": 0.04, "steps": 1600, "tolerance": tolerance},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.15, "fibres": [2, 1, 0]},
        "beat": [{"stimulus": [stimulus]}],
    }


def pricked(amplitude, start, tolerance=1e-12):
    """A short stimulus lifts CELL alone, ahead of the front, and its neighbours pull it back."""
    job = sheet(tolerance)
    prick = {"center": [20, 1.2, 0], "radius": 0.1, "start": start, "duration": 0.2}
    job["beat"][0]["stimulus"].append(prick | {"amplitude": amplitude})
    return job


def either_side(crosses, low, high):
    """The two neighbouring numbers between which crosses() turns true."""
    while low < (middle := (low + high) / 2) < high:
        low, high = (low, middle) if crosses(middle) else (middle, high)
    return low, high


# The second peaks between two rounds, in the front's foot.
@pytest.fixture(scope="module", params=[25, 39.8])
def prick(request, tmp_path_factory):
    folder, start = tmp_path_factory.mktemp("prick"), request.param

    def crosses(amplitude):
        return Run(folder, dense(pricked(amplitude, start))).times[CELL] < start + 0.3

    return start, either_side(crosses, 0, 20)


@pytest.mark.parametrize("tolerance", [1e-12, 1e-6])
def test_both_maps_agree_on_a_cell_that_peaks_at_the_threshold(prick, tolerance, tmp_path):
    start, amplitudes = prick
    for amplitude in amplitudes:
        assert assert_near_dense(tmp_path, pricked(amplitude, start, tolerance)).share == 1


@pytest.mark.parametrize("factor", [1 - 1e-8, 1 + 1e-8])
def test_a_peak_that_is_clear_of_it_costs_no_second_run(prick, factor, tmp_path):
    start, (amplitude, _) = prick
    assert assert_near_dense(tmp_path, pricked(factor * amplitude, start)).share < 1


def test_nor_do_cells_that_sink_through_it_after_their_plateau(tmp_path):
    job = sheet(1e-4) | {"model": {"tau_close": 30}}
    job["time"]["steps"] = 4000
    assert assert_near_dense(tmp_path, job).share < 1


def test_a_slow_crossing_just_under_a_smooth_peak_keeps_the_gradients_bound(tmp_path):
    """Its neighbours lift CELL, so its voltage hardly rises in the step in which it crosses."""
    alone, ring = np.zeros((2, 120, 12, 1))
    alone[CELL] = ring[99:102, 5:8] = 1
    np.save(tmp_path / "alone.npy", alone)
    np.save(tmp_path / "ring.npy", ring - alone)

    def lifted(amplitude, **score):
        job = sheet() | {"kind": "gradient" if score else "forward"}
        lift = {"region": "ring.npy", "start": 43, "duration": 0.1, "amplitude": amplitude}
        beat = {"stimulus": [*job["beat"][0]["stimulus"], lift]} | score
        return job | {"time": {"dt": 0.005, "steps": 9500}, "beat": [beat]}

    grazing = 5.384907345869578  # Found by bisection.
    assert Run(tmp_path, lifted(grazing * (1 - 1e-6))).times[CELL] > 43.4
    for excess, reruns in (1e-6, 1), (0.1, 0):
        job = lifted(grazing * (1 + excess), cotangent="alone.npy")
        runs_once_with_dense_bits(tmp_path, job)
        run = near_dense(tmp_path, estimated(job))
        assert run.times[CELL] < 43.4
        assert run.info["dense_reruns"] == reruns
