"""Three wrong annotations, which the fit has rightly set aside, are all taken back by the predicted
map.

Trigger: 60 points on a smooth sheet of 20 mm. Three, at random places, are 11 to 25 ms off, with
both signs. Two happen to be 3 mm apart, and the third is 5.5 mm from the nearer. Right: the
predicted map is about as good as the fit. In the control no point is wrong."""

import numpy as np
from cases.truth import kit
from scipy import ndimage

dice = np.random.default_rng(2)
hills = ndimage.gaussian_filter(dice.normal(size=(40, 40, 1)), 5)
sigma = kit.SIGMA * np.exp(0.2 * (hills - hills.mean()) / hills.std())
with kit.cluster() as cluster:
    job = kit.forward(sigma.shape, 0.5, kit.isotropic(sigma), [kit.site(3, 3)], 90)
    times = cluster.run(job).activation()
    observed = kit.points(dice, times, 0.5, 60, 0.5)
    observed[:3, 3] += 0 if kit.CONTROL else np.array([15, -11, 25])
    result = cluster.run(kit.fit_to_times(job, times, observed, kit.isotropic(0.4)))
beat = result.info["beats"][0]
own, errors = result.activation() + beat["offset"] - times, result["predicted_0"] - times
kit.end(
    "truth-7",
    kit.rms(errors) > max(2 * kit.rms(own), 1),
    f"the map is off by {kit.rms(errors):.2f} ms RMS and {abs(errors).max():.1f} at most, and the "
    f"fit by "
    f"{kit.rms(own):.2f} and {abs(own).max():.1f}; taken_back is "
    f"{beat['predicted']['taken_back']}: "
    f"{result.info['verdict'][:90]!r}",
)
