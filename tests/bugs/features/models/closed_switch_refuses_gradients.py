"""An imported cell has a sigmoid 1 / (1 + exp(z)) whose z is 1,000 at rest. Its value and its slope
are 0 there, so the gradient exists, and follows a secant. In the control, z is 500."""

from cases.files.probe import Run, control, loss, main
from cases.public.kit import CELL, IS_CONTROL, imported, strip

# An overload that this beat never reaches.
OVERLOAD = "- u / 200 + 1 / (1 + exp((2 - u) / {}))"


def job(sigma_l):
    keys = strip("gradient", sigma_l, 30, cotangent=1 / 64)
    return keys | {"differentiate": ["sigma_l"]}


def findings():
    cell = CELL.replace("WIDTH", "0.03")
    code, report = imported(
        cell.replace("- u / 200", OVERLOAD.format(0.004 if IS_CONTROL else 0.002))
    )
    assert code == 0, report
    above, below = (control(strip("forward", s, 30))["activation_0"].mean() for s in (0.202, 0.198))
    secant, run = (above - below) / 0.004, Run(job(0.2))
    if run.code != 0:
        yield (
            False,
            f"the secant is {secant:.4g}, but the gradient exits with {run.code}: {run.error}",
        )
    else:
        slope = run["grad_sigma_l"].sum()
        yield (
            abs(slope / secant - 1) < 0.01,
            f"loss {loss(run):.4g}, slope {slope:.4g} for {secant:.4g}",
        )


main("closed_switch_refuses_gradients", findings())
