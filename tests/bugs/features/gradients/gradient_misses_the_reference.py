"""An acoustic line whose loss is the sum of one trace. The gradient must match --reference to
1e-12, in one block and in four. Those must also match each other, so one order of additions is
no cure."""

import numpy as np
from cases.numerics.jobs import finish, run, worst_error

CELLS, STEPS = 1000, 20000
speed = (1500 + 30 * np.sin(np.arange(CELLS) * 2 * np.pi / 100)).reshape(CELLS, 1, 1)
beat = {
    "stimulus": [{"center": [500, 0, 0], "radius": 0.1, "frequency": 150, "amplitude": 1}],
    "receivers": [[530, 0, 0]],
    "cotangent": np.ones((1, STEPS)),
}
job = {
    "kind": "gradient",
    "grid": {"shape": [CELLS, 1, 1], "spacing": 1},
    "time": {"dt": 3e-5, "steps": STEPS},
    "model": {"name": "acoustic", "speed": speed},
    "beat": [beat],
}
one, four = (job | {"grid": job["grid"] | {"blocks": [n, 1, 1]}} for n in (1, 4))
found = max(worst_error(run(cut), run(cut, "--reference")) for cut in (one, four))
apart = worst_error(run(four), run(one))
finish(
    max(found, apart) <= 1e-12,
    f"the gradient is {found:.1e} from the reference's, and four blocks are {apart:.1e} from one",
)
