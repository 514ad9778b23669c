"""An imported cell's fast current opens by a sigmoid of 0.5 mV. A front in a fine cable must have
the speed that the file's equations give in NumPy, and unpaced tissue must rest. In the control the
sigmoid has 4 mV."""

import numpy as np
from cases.files.probe import control, main
from cases.public.kit import IS_CONTROL, imported

WIDTH, CELLS, SPACING, DT, STEPS = 4 if IS_CONTROL else 0.5, 200, 0.025, 0.001, 14000
DIFFUSIVITY = 0.1  # mm^2/ms: 0.14 S/m, over chi and cm.
CELL = f"""
[[model]]
membrane.V = -85
membrane.h = 1
membrane.n = 0

[engine]
time = 0 in [ms] bind time

[membrane]
dot(V) = g_Na * m * h * (30 - V) - (0.002 + 0.05 * n^2) * (V + 85)
    in [mV]
g_Na = 3
m = 1 / (1 + exp(-(V + 40) / {WIDTH}))
rest = 1 / (1 + exp((V + 75) / 2))
dot(h) = rest * (1 - h) / 20 - (1 - rest) * h / 3
dot(n) = (1 - rest - n) / 200
"""


def times_of_the_file():
    v, h, n, times = (np.full(CELLS, value) for value in (-85.0, 1.0, 0.0, np.nan))
    for step in range(STEPS):
        m, rest = 1 / (1 + np.exp(-(v + 40) / WIDTH)), 1 / (1 + np.exp((v + 75) / 2))
        rate = 3 * m * h * (30 - v) - (0.002 + 0.05 * n**2) * (v + 85)
        rate += DIFFUSIVITY * np.diff(np.pad(v, 1, "reflect"), 2) / SPACING**2
        rate[:41] += 80 * (step * DT < 1)
        v = v + DT * rate
        h = h + DT * (rest * (1 - h) / 20 - (1 - rest) * h / 3)
        n = n + DT * (1 - rest - n) / 200
        times[np.isnan(times) & (v > -20)] = step * DT
    return times


def speed(times):
    return 80 * SPACING / (times[160] - times[80])


def findings():
    code, report = imported(CELL)
    assert code == 0, report
    pace = {"lo": [0, 0, 0], "hi": [1, 1, 0], "duration": 1, "amplitude": 80}
    job = {
        "kind": "forward",
        "grid": {"shape": [CELLS, 1, 1], "spacing": SPACING},
        "time": {"dt": DT, "steps": STEPS},
        "model": {"name": "toy"},
        "tissue": {"sigma_l": 0.14, "sigma_t": 0.14},
        "beat": [{"stimulus": [pace]}],
    }
    found, due = speed(control(job)["activation_0"].ravel()), speed(times_of_the_file())
    yield abs(found / due - 1) < 0.03, f"the front has {found:.3f} mm/ms, for {due:.3f}"
    job |= {"accept": ["all"], "beat": [{"initial": {"v": -85}, "final_state": True}]}
    rest = control(job)["final_v_0"].max()
    yield abs(rest + 85) < 1, f"tissue that rests at -85 mV is at {rest:.1f} mV after 14 ms"


main("widened_switch_speeds_the_front", findings())
