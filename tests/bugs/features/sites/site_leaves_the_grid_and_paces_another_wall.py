"""A fit moves a rightly given site out of the grid, from where it also paces a wall that it never
touched.

Trigger: a uniform U whose two arms end at the grid's edge. The site lies 0.5 mm from that edge, in
the only arm with recorded points. The other arm is truly activated up to 80 ms later, round the
bend. Right: the fitted beat and the predicted map reach the other arm round the bend, or the
interval holds it, or the verdict is not "Converged". The control pins the site."""

import numpy as np
from cases.truth import kit

with kit.cluster() as cluster:
    paced = kit.site(0.5, 2.5) | ({"pinned": True} if kit.CONTROL else {})
    result, times = kit.fit_two_walls(cluster, np.random.default_rng(10), paced, False)
errors, verdict = (
    result.activation() + result.info["beats"][0]["offset"] - times,
    result.info["verdict"],
)
again, low, high = (
    np.random.default_rng(0).normal(times, 0.5),
    result["predicted_0_low"],
    result["predicted_0_high"],
)
held = ((low <= again) & (again <= high))[np.isfinite(low)].mean()
centre = [round(part, 1) for source in result.sources(0) for part in source["center"][:2]]
kit.end(
    "truth-4",
    kit.rms(errors) > 5 and held < 0.75 and verdict.startswith("Converged"),
    f"the site ends at {centre or 'its place'}, the beat is off by {kit.rms(errors):.1f} ms RMS "
    f"and {np.nanmax(abs(errors)):.0f} "
    f"at most, and the map's interval holds {held:.0%} of a new recording: {verdict[:110]!r}",
)
