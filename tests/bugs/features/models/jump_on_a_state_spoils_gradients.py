"""An imported cell has a rate that jumps where a current passes a level, as Priebe's release does.
Its gradients follow a secant over 1%. The control has a wide sigmoid in place of the jump."""

from cases.files.probe import control, loss, main
from cases.public.kit import CELL, IS_CONTROL, imported, strip


def run(sigma_l):
    return control(strip("gradient", sigma_l, repolarisation_cotangent=1 / 64))


def findings():
    gate = "release" if IS_CONTROL else "if(inward > 0.3, 1, 0)"
    code, report = imported(CELL.replace("WIDTH", "0.03").replace("release *", f"{gate} *"))
    assert code == 0, report
    slope, secant = run(0.2)["grad_sigma_l"].sum(), (loss(run(0.202)) - loss(run(0.198))) / 0.004
    yield abs(slope / secant - 1) < 0.01, f"the gradient is {slope:.3g} for {secant:.3g}"


main("jump_on_a_state_spoils_gradients", findings())
