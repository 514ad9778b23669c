"""A front crosses the fibres of a strip, and the run ends before it meets those along its way.
The gradient by `sigma_l` is tiny, but well defined.

It must be within 1e-12 of the dense run's. In the control those fibres lie nearer, so that the
first try's gradient is not 0 throughout."""

import numpy as np
from cases.exact.kit import CONTROL, against_dense, finish

x = np.arange(160).reshape(-1, 1, 1)
turned = x >= (48 if CONTROL else 64)
stimulus = {"lo": [0, 0, 0], "hi": [1.5, 0, 0], "duration": 2, "amplitude": 0.5}
job = {
    "kind": "gradient",
    "accept": ["all"],
    "grid": {"shape": x.shape, "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 800},
    "tissue": {
        "sigma_l": 0.3,
        "sigma_t": 0.1,
        "fibres": np.stack([turned, ~turned, 0 * x], -1) * 1.0,
    },
    "beat": [{"stimulus": [stimulus], "observed": np.where(x < 40, x + 1.0, np.nan)}],
}
off, line = against_dense(job)
finish("exact-8", off <= 1e-12, line)
