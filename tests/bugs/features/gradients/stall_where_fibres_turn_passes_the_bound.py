"""A strip has uniform conductivities and no mask. Its fibres lie across it for a stretch, and the
front waits about 7 ms where they turn back. A few points are recorded about 20% late.

The gradient must be within 1e-12 of the dense run's. The second job has a smooth source.
In the control `sigma_t` is higher, so the front hardly waits."""

import numpy as np
from cases.exact.kit import CONTROL, against_dense, dense, finish, run

x = np.arange(103).reshape(-1, 1, 1)
pulse = {"duration": 2, "amplitude": 0.6}
box = pulse | {"lo": [0, 0, 0], "hi": [1.5, 0, 0]}
source = pulse | {"center": [0, 0, 0], "radius": 1.5, "pinned": False}
names = "tau_out", "tau_close", "v_gate", "gate_width", "threshold"

seen = []
for stimulus, dt, cells, (first, last), beyond, (factor, shift) in [
    (box, 0.011355, (4.9508, 106.58, 0.19435, 0.16696, 0.47383), (32, 67), x == 70, (1.198, 3.96)),
    (
        source,
        0.011647,
        (4.7397, 102.25, 0.19624, 0.15949, 0.39788),
        (34, 72),
        x >= 77,
        (1.176, 2.11),
    ),
]:
    across = (x >= first) & (x <= last)
    fibres = np.stack([~across, across, 0 * x], -1) * 1.0
    job = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": x.shape, "spacing": 0.1},
        "time": {"dt": dt, "steps": 5000},
        "model": dict(zip(names, cells, strict=False)),
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.05 if CONTROL else 0.019882, "fibres": fibres},
        "beat": [{"stimulus": [stimulus]}],
    }
    times = run(dense(job))["activation_0"]
    observed = np.where(beyond | ((x < 45) & (x % 4 == 0)), factor * times + shift, np.nan)
    off, line = against_dense(
        job | {"kind": "gradient", "beat": [job["beat"][0] | {"observed": observed}]}
    )
    print(line := f"after a wait of {np.nanmax(np.diff(times.ravel())):.1f} ms, {line}")
    seen.append((off, line))
off, line = max(seen)
finish("exact-4", off <= 1e-12, line)
