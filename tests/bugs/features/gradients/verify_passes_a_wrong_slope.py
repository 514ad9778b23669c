"""A plug-in's chain() has the wrong sign in a branch that its defaults don't take. A job takes
that branch, and differentiates that parameter beside sigma_l. `verify` must fail it, or the
plug-in or the job be refused. In the control the parameter is differentiated alone."""

import numpy as np
from cases.hints import cells
from cases.models.own import CONTROL, install
from cases.numerics.jobs import call, finish, run

SMOOTH = """
  template <class X> static auto size(const X& x) {
    if constexpr (is_dual<X>) {
      const auto at = value_of(x);
      return chain(at, where(at < 0.005, 0 * at - 1, 0 * at + 1), x);
    } else {
      return x;
    }
  }
  static auto step("""
if refusal := install(
    cells.source()
    .replace("\n  static auto step(", SMOOTH)
    .replace("dt * leak * w", "dt * size(leak) * w")
):
    finish(not CONTROL, f"the plug-in is refused: {refusal}")
beat = cells.FORWARD["beat"][0] | {"observed": 1.1 * run(cells.FORWARD).arrays["activation_0"]}


def job(leak):
    return cells.FORWARD | {
        "kind": "gradient",
        "differentiate": ["leak"] if CONTROL else ["sigma_l", "leak"],
        "model": {"name": "fitzhugh", "leak": leak},
        "beat": [beat],
    }


verified = call("verify", job(2e-5))
if verified.code in (2, 3):
    finish(True, f"verify exits with {verified.code}")
slope = np.sum(run(job(2e-5)).arrays["grad_leak"])
difference = (run(job(3e-5)).info["loss"] - run(job(1e-5)).info["loss"]) / 2e-5
finish(
    False,
    f"verify exits with {verified.code}; the gradient by leak is {slope:.4g}, and the central "
    f"difference {difference:.4g}",
)
