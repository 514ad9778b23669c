"""A recorded front that goes on beyond the simulated tissue fails the verdict."""

import adhex
import numpy as np
import pytest
from brief_beats import STIMULUS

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
