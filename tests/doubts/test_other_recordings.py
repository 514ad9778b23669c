"""Durations, repolarisation times and an ECG's electrodes are doubted as activation times are."""

import numpy as np
import pytest
from sheet import SHAPE, Array, Keys, check, electrodes, pace, refusal, save, sheet

POINTS = electrodes(np.random.default_rng(0).uniform(250, 280, SHAPE))
KEYS = ["observed_apd", "observed_repolarisation"]
TRAIN = [pace(), pace(start=400)]


def recording(key: str, points: Array, **beat: object) -> Keys:
    keys = {"stimulus": [pace()], key: save(points)} | beat
    return sheet(kind="gradient", time={"duration": 800}, beat=[keys])


@pytest.mark.parametrize("key", KEYS)
@pytest.mark.parametrize(
    ("length", "time", "unit"), [(1, 1e-3, "seconds"), (0.1, 1, "cm"), (1e-3, 1, "metres")]
)
def test_later_times_in_other_units(key: str, length: float, time: float, unit: str) -> None:
    check(recording(key, POINTS))
    scaled = POINTS * [length, length, length, time]
    assert f"like {unit}" in refusal(recording(key, scaled), "units")


def test_a_small_array_of_electrodes_is_in_mm() -> None:
    check(recording("observed_apd", np.add(POINTS * [0.1, 0.1, 1, 1], [5, 5, 0, 0])))


def test_later_times_may_be_of_a_trains_last_wave() -> None:
    late = np.add(POINTS, [0, 0, 0, 400])
    check(recording("observed_repolarisation", POINTS, stimulus=TRAIN))
    for job in [
        recording("observed_apd", POINTS, stimulus=TRAIN),
        recording("observed_repolarisation", late, stimulus=TRAIN),
        recording("observed_apd", POINTS, stimulus=TRAIN, initial={"h": 0.9}),
        recording("observed", late, stimulus=TRAIN, initial={"h": 0.9}),
    ]:
        assert "initial_from" in refusal(job, "repeated-activation")


@pytest.mark.parametrize(("factor", "unit"), [(1e-3, "metres"), (0.1, "cm"), (1e3, "micrometres")])
def test_an_ecgs_electrodes_in_other_units(factor: float, unit: str) -> None:
    def job(scale: float) -> Keys:
        places = [[-20, 25, 5], [30, 25, 5], [10, -30, 4], *([3 * i, 8, 9] for i in range(6))]
        names = ["RA", "LA", "LL", *(f"V{i + 1}" for i in range(6))]
        positions = (scale * np.array(places)).tolist()
        signals = {"positions": positions, "names": names, "leads": "12-lead"}
        return sheet(signals=signals, time={"duration": 60, "trace_interval": 1})

    check(job(1))
    check(job(20))
    assert unit in refusal(job(factor), "units")
