"""Default fits of `tau_close` to recorded durations."""

import adhex
import numpy as np
import pytest
from brief_beats import sheet

SHAPE, SPACING = (32, 28, 1), 0.4
PLACES = np.moveaxis(np.indices(SHAPE), 0, -1) * SPACING
GUESS = 12
TRUTH = GUESS * (1 + 0.3 * np.sin(PLACES[..., 0] / 3) * np.cos(PLACES[..., 1] / 5))


def wider(kind, **beat):
    grid = {"shape": SHAPE, "spacing": SPACING}
    return sheet(kind, **beat).replace(grid=grid, time={"duration": 105})


def fitted(recording):
    keys = {"parameters": ["tau_close"], "bounds": {"tau_close": [4, 30]}}
    result = adhex.run(wider("fit", observed_apd=recording).replace(fit=keys))
    assert np.linalg.norm(result["tau_close"] - TRUTH) < np.linalg.norm(GUESS - TRUTH) / 3
    return result


@pytest.fixture
def durations():
    clean = adhex.run(wider("forward", repolarisation=True).replace(model={"tau_close": TRUTH}))
    return np.random.default_rng(0).normal(clean.apd(), 0.3)


def test_a_map_gives_the_planted_field_and_leaves_its_noise(durations):
    (beat,) = fitted(durations).info["beats"]
    assert beat["repolarisation_rms"] == pytest.approx(0.3, rel=0.1)
    assert beat["repolarisation_set_aside"] == []


def test_wrong_annotations_of_electrodes_are_set_aside(durations):
    dice = np.random.default_rng(1)
    rows = dice.choice(np.column_stack([PLACES.reshape(-1, 3), durations.ravel()]), 200, False)
    rows[:6, 3] += [20, -20, 30, -25, 40, 15]
    result = fitted(rows)
    assert result.info["beats"][0]["repolarisation_set_aside"] == [1, 2, 3, 4, 5, 6]
    assert "Set aside as wrongly annotated: 6 points" in result.info["verdict"]
