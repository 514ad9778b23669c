"""A plug-in has a steep switch, which `verify` names. It must not pass a gradient that is over 10%
off the secants over 1%, 2% and 5%. In the control the switch is wide."""

import os
import re
import subprocess
from pathlib import Path

from cases.files.probe import ADHEX, Run, control, loss, main
from cases.public.kit import IS_CONTROL

SOURCE = re.search(r"(?s)```cpp\n(.*?)```", Path("docs/own-models.md").read_text())[1]
MORE = "".join(f'CellParameter{{"{name}", "1/ms", 1, any_sign, ""}}, ' for name in ("k", "flip"))


def job(sigma_l):
    pace = {"center": [0, 0, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    return {
        "kind": "gradient",
        "differentiate": ["sigma_l"],
        "grid": {"shape": [24, 20, 1], "spacing": 0.25},
        "time": {"dt": 0.025, "duration": 40},
        "model": {"name": "fitzhugh", "flip": 0.3, "k": 100 if IS_CONTROL else 1e4},
        "tissue": {"sigma_l": sigma_l, "sigma_t": 0.2},
        "beat": [{"cotangent": 1, "stimulus": [pace]}],
    }


def findings():
    Path("fitzhugh.hpp").write_text(
        SOURCE.replace('CellParameter{"a"', MORE + 'CellParameter{"a"')
        .replace("[gain, a, tau]", "[gain, k, flip, a, tau]")
        .replace("* (1 - v);", "* (1 - v) + flip * (1 - v) / (1 + exp((0.3 - v) * k));")
    )
    subprocess.run([ADHEX, "models", "build", "fitzhugh.hpp", "--out=models"], check=True)
    os.environ["ADHEX_MODELS"] = os.path.abspath("models")
    for sigma in 0.269, 0.326, 0.327, 0.344:
        slope = control(job(sigma))["grad_sigma_l"].sum()
        errors = []
        for step in 0.01, 0.02, 0.05:
            above, below = (loss(control(job(sigma * (1 + h)))) for h in (step, -step))
            errors.append(abs(slope * 2 * step * sigma / (above - below) - 1))
        code = Run(job(sigma), "--threads", "1", command="verify").code
        yield (
            min(errors) < 0.1 or code == 3,
            f"at {sigma} the gradient is {min(errors):.0%} off, and verify exits with {code}",
        )


main("verify_passes_a_rough_gradient", findings())
