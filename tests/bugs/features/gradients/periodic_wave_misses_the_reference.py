"""An acoustic ring whose loss is the sum of one trace. The control has walls."""

import numpy as np
from cases.files.probe import main
from cases.numerics.jobs import error, run
from cases.readers.kit import CONTROL

CELLS, STEPS = 40, 50000
SPEED = 1500 * np.random.default_rng(0).uniform(0.9, 1, (CELLS, 1, 1))


def ring(blocks):
    periodic = [not CONTROL, False, False]
    beat = {
        "stimulus": [{"center": [8, 0, 0], "radius": 0.2, "frequency": 150, "amplitude": 1}],
        "receivers": [[17.3, 0, 0]],
        "cotangent": np.ones((1, STEPS)),
    }
    return {
        "kind": "gradient",
        "differentiate": ["speed", "damping"],
        "grid": {"shape": SPEED.shape, "spacing": 1, "periodic": periodic, "blocks": blocks},
        "time": {"dt": 1e-4, "steps": STEPS},
        "model": {"name": "acoustic", "speed": SPEED},
        "beat": [beat],
    }


def findings():
    one, two = run(ring([1, 1, 1])), run(ring([2, 1, 1]))
    reference = run(ring([1, 1, 1]), "--reference")
    for name in "grad_speed", "grad_damping":
        right = reference.arrays[name]
        off, apart = error(one.arrays[name], right), error(two.arrays[name], one.arrays[name])
        seen = f"{name}, of size {abs(right).max():.1e}, is {off:.1e} from the reference's"
        yield off <= 1e-12, f"{seen}, and two blocks are {apart:.1e} from one"


main("periodic_wave_misses_the_reference", findings())
