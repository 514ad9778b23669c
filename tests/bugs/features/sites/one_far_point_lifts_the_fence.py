"""One sound point in the other wall lifts the fence, and the moved site fires cells of that wall.

Trigger: truth-4's U, with one more point, 4 mm from the far arm's open end.
Right: no cell of the fitted beat or of the predicted map is over 10 ms early, or the verdict is not
"Converged". The control leaves that point out.
"""

import adhex
import numpy as np
from cases.fronts import kit

mask, far = kit.two_walls()
paced = [kit.site(0.5, 2.5)]
keys = kit.forward(mask.shape, paced, 150, mask=mask)
with kit.cluster() as cluster:
    times = cluster.run(adhex.Job(keys)).activation()
    dice = np.random.default_rng(10)
    dice.normal(size=mask.shape)
    observed = kit.points(dice, np.where(far, np.nan, times), 100, 0.5)
    if not kit.CONTROL:
        observed = np.vstack([observed, [4, 12, 0, times[8, 24, 0]]])
    result = cluster.run(adhex.Job(kit.fit_to_times(keys, times, observed, paced)))
    fitted = result.activation() + result.info["beats"][0]["offset"]
    early = times - np.fmin(fitted, result["predicted_0"])
verdict = result.info["verdict"]
kit.end(
    "fronts-6",
    np.nanmax(early) > 10 and verdict.startswith("Converged"),
    f"the site ends at {np.round(result.sources(0)[0]['center'][:2], 2)}, and {(early > 10).sum()} "
    f"cells are over 10 ms early, by up to {np.nanmax(early):.0f}: {verdict[:60]!r}",
)
