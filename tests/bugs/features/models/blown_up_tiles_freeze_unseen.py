"""Plain forward jobs of the default model get too strong a stimulus, as ten Tusscher's 50 is.
Their dense runs blow up, and are refused. The default runs, whose tiles may sleep, must not give
a result either. The control has the usual amplitude, and the two runs must agree."""

import numpy as np
from cases.models.own import CONTROL
from cases.numerics.jobs import call, error, finish, run

wrong = []
for shape, amplitude in [([40, 30, 1], 10), ([40, 30, 1], 50), ([32, 32, 32], 50)]:

    def job(strength, shape=shape, **time):
        pacing = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": strength}
        return {
            "kind": "forward",
            "grid": {"shape": shape, "spacing": 0.25},
            "time": {"duration": 100, **time},
            "tissue": {"sigma_l": 0.3, "sigma_t": 0.2},
            "beat": [{"stimulus": [pacing]}],
        }

    strength = 0.5 if CONTROL else amplitude
    done, dense = call("run", job(strength)), call("run", job(strength, dense=True))
    if done.code != 0:
        assert not CONTROL and done.code in (2, 3), done.info
    elif dense.code != 0:
        sound = run(job(0.5)).arrays["activation_0"]
        wrong.append(
            f"{shape} at an amplitude of {amplitude}: exit code 0 and a whole map that ends at "
            f"{np.max(done.arrays['activation_0']):.1f} ms, "
            f"where a front takes {sound.max():.1f} ms and the dense run ends with {dense.code}"
        )
    elif error(done.arrays["activation_0"], dense.arrays["activation_0"]) > 1e-12:
        wrong.append(f"{shape}: the map is not the dense run's")
finish(not wrong, "; ".join(wrong) or "each job ends as its dense run does")
