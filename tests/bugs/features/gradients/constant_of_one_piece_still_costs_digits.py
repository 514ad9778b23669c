"""A mask has two pieces, and a given lead field has a larger constant on one of them. The gradient
must match `--reference` to 1e-12. In the control both pieces have that constant."""

import numpy as np
from cases.grain.kit import end, errors, is_control, run, show

shape, spacing = (32, 20, 1), 0.2
cells = np.indices(shape)
away = spacing * cells - np.reshape([50, -400, 0], (3, 1, 1, 1))
field = 1 / (8.8 * np.sqrt((away**2).sum(0))) + 0.01 * ((cells[0] < 16) | is_control())
beat = {"stimulus": [{"center": [0, 0, 0], "radius": 2, "duration": 2, "amplitude": 0.5}]}
job = {
    "kind": "forward",
    "grid": {"shape": shape, "spacing": spacing, "mask": cells[0] != 16, "blocks": [2, 2, 1]},
    "time": {"dt": 0.02, "duration": 30, "trace_interval": 1},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
    "signals": {"lead_fields": [field]},
    "beat": [beat],
}
signal = run(job)["signals_0"]
beat["observed_signals"] = np.random.default_rng(0).normal(signal, 0.05 * signal.std())
job |= {"kind": "gradient", "differentiate": ["sigma_l", "sigma_t"]}
misses = errors(run(job), run(job, "--reference"))
end(max(misses.values()) > 1e-12, f"from the reference: {show(misses)}")
