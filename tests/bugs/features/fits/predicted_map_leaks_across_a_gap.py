"""The predicted map takes a wall's times across a gap, and is up to 18 ms off where the fit is
right.

Trigger: a uniform U whose arms are 1 mm apart. Only the paced arm and the bend have recorded
points. Right: the map is about as good as the fitted beat. The control has points in both arms."""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    result, times = kit.fit_two_walls(
        cluster, np.random.default_rng(3), kit.site(0.5, 2.5), kit.CONTROL
    )
beat = result.info["beats"][0]
own, errors = result.activation() + beat["offset"] - times, result["predicted_0"] - times
kit.end(
    "truth-8",
    kit.rms(errors) > max(2 * kit.rms(own), 2),
    f"the map is off by {kit.rms(errors):.2f} ms RMS and {np.nanmax(abs(errors)):.1f} at most, and "
    f"the fit by "
    f"{kit.rms(own):.2f} and {np.nanmax(abs(own)):.1f}. The map's own figure is "
    f"{beat['predicted']['cross_validated']['map_rms']:.2f} ms, and `physics` is "
    f"{beat['predicted']['physics']:.2f}: "
    f"{result.info['verdict'][:45]!r}",
)
