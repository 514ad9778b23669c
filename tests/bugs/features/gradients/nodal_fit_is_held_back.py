"""A fit of fibres to exact times, with nodal quadrature and the step that the job chooses.

With dt = 0.0168 it ends at a residual of 0.007 ms.
"""

from cases.numerics.jobs import finish, run

pulse = {"radius": 1.5, "duration": 2, "amplitude": 0.5, "pinned": True}
truth = {
    "kind": "forward",
    "grid": {"shape": [60, 60, 3], "spacing": 0.1, "quadrature": "nodal"},
    "time": {"duration": 40, "dt": 0.01},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.01, "fibres": [1, 1, 1]},
    "beat": [{"stimulus": [pulse | {"center": at}]} for at in ([0, 0, 0], [5.9, 0, 0])],
}
times = run(truth).arrays
fit = truth | {
    "kind": "fit",
    "time": {"duration": 40},
    "tissue": truth["tissue"] | {"fibres": [1, 0.7, 0.5]},
    "fit": {"parameters": ["fibres"], "iterations": 10},
    "beat": [
        beat | {"observed": times[f"activation_{i}"], "offset": 0}
        for i, beat in enumerate(truth["beat"])
    ],
}
residual = run(fit, "--threads", "2").info["history"][-1]["rms"]
finish(residual < 0.1, f"the fit ends at a residual of {residual:.3g} ms")
