"""A rate x / (1 - exp(-x)) has its own special case at x = 0, and its steepness is imported as a
parameter. Tissue that starts at that voltage has a gradient, as it has in the control, where
another constant is the parameter."""

from cases.files.probe import Run, control, main
from cases.public.kit import CELL, IS_CONTROL, imported, strip

RATE = """k = 10
opening = if(abs(V + 50) < 1e-7, k, (V + 50) / (1 - exp(-(V + 50) / k)))
dot(u) = opening * (1 - u) / 5000 +"""


def job(start):
    keys = strip("gradient", duration=5, initial={"v": start}, final_cotangent={"v": 1 / 64})
    del keys["beat"][0]["stimulus"]
    return keys | {"differentiate": ["initial_v"]}


def findings():
    cell = CELL.replace("WIDTH", "0.03").replace("dot(u) =", RATE)
    code, report = imported(cell, "--parameter", "g_in" if IS_CONTROL else "k")
    assert code == 0, report
    print(report["notes"])
    right = control(job(-50.001))["grad_initial_v_0"].sum()
    run = Run(job(-50))
    slope = run["grad_initial_v_0"].sum() if run.code == 0 else float("nan")
    yield (
        abs(slope / right - 1) < 0.01,
        f"from -50 mV: {slope:.4g} for {right:.4g}, exit {run.code} {run.error}",
    )


main("parameter_strips_a_guard", findings())
