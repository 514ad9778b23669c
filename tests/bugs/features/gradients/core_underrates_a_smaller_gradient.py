"""A strip's fibres run along it, but for two short stretches near its end. The recording is early
at first and late at the end, so the gradient by `sigma_t` is smaller than that by `sigma_l`.

Both must be within 1e-12 of the dense run's. In the control the recording is early throughout."""

import numpy as np
from cases.exact.kit import CONTROL, against_dense, dense, finish, run

x = np.arange(89).reshape(-1, 1, 1)
along = (x < 78) | ((x > 80) & (x < 85))
stimulus = {"lo": [0, 0, 0], "hi": [1.88, 0, 0], "duration": 2, "amplitude": 0.6}
strip = {
    "kind": "forward",
    "accept": ["all"],
    "grid": {"shape": x.shape, "spacing": 0.0736},
    "time": {"dt": 0.0055, "steps": 6000},
    "tissue": {
        "sigma_l": 0.3,
        "sigma_t": 0.0207,
        "fibres": np.stack([along, ~along, 0 * x], -1) * 1.0,
    },
    "beat": [{"stimulus": [stimulus]}],
}
other = {"tau_out": 11.7, "tau_close": 125, "v_gate": 0.193, "gate_width": 0.164, "threshold": 0.33}

seen = []
for name, model, turn in ("default", {}, 0.958), ("other", other, 0.92), ("other", other, 0.935):
    job = strip | {"model": model}
    times = run(dense(job))["activation_0"]
    residual = 2.4 * (1 if CONTROL else 1 - times / (turn * times.max()))
    beat = {"stimulus": [stimulus], "observed": times - residual, "offset": 0}
    off, line = against_dense(job | {"kind": "gradient", "beat": [beat]})
    print(line := f"with {name} cells, {line}")
    seen.append((off, line))
off, line = max(seen)
finish("exact-5", off <= 1e-12, line)
