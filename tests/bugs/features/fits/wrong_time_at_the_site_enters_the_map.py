"""One wrong annotation at the pacing site goes into the predicted map, with `taken_back` 0.

Trigger: 60 points on a uniform sheet, and one more at the rim of the stimulus that is 10 ms too
late, as from a pacing artefact. The fit leaves it out, and is right. No other point is wrong.
Right: the predicted map ignores that point too. In the control that point has its true time."""

import numpy as np
from cases.truth import kit

found = []
with kit.cluster() as cluster:
    job = kit.forward((40, 40, 1), 0.5, kit.isotropic(kit.SIGMA), [kit.site(3, 3)], 60)
    times = cluster.run(job).activation()
    for seed in range(3):
        observed = kit.points(np.random.default_rng(seed), times, 0.5, 60, 0.5)
        observed = np.vstack([observed, [1, 2.5, 0, times[2, 5, 0] + (0 if kit.CONTROL else 10)]])
        result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4)))
        beat = result.info["beats"][0]
        own, errors = result.activation() + beat["offset"] - times, result["predicted_0"] - times
        found.append(
            (
                abs(errors).max(),
                f"the map is off by up to {abs(errors).max():.1f} ms (RMS {kit.rms(errors):.2f}), "
                f"and the fit by {abs(own).max():.1f} ms (RMS {kit.rms(own):.2f}); taken_back is "
                f"{beat['predicted']['taken_back']}: {result.info['verdict'][:45]!r}",
            )
        )
worst, words = max(found)
kit.end("truth-6", worst > 3, words)
