"""Both conductivities and the fibres are fitted on an isotropic sheet. The fit's `loss` must be
that of the fields which it writes: the same job, continued from them for 0 iterations, has the
same misfit and must have the same loss. In the control the truth is anisotropic."""

import tempfile

import numpy as np
from cases.hints.kit import pace, run_in, sound
from cases.models.own import CONTROL
from cases.numerics.jobs import finish, run

truth = {"sigma_l": 0.25, "sigma_t": 0.15} if CONTROL else {"sigma_l": 0.2, "sigma_t": 0.2}
forward = {
    "kind": "forward",
    "grid": {"shape": [48, 48, 1], "spacing": 0.25},
    "time": {"dt": 0.05, "steps": 1000},
    "tissue": truth | {"fibres": [1, 0.5, 0]},
    "beat": [{"stimulus": [pace(x, y, pinned=True)]} for x, y in ((2, 2), (10, 2), (6, 10))],
}
maps = run(forward).arrays
said, wrong = [], 0
with tempfile.TemporaryDirectory() as root:
    quadratic = {"regulariser": "smoothness", "smoothness": 0.05}
    for seed, weight in (1, {}), (2, {}), (3, {}), (0, quadratic):
        beats = [
            beat
            | {
                "observed": maps[f"activation_{i}"]
                + np.random.default_rng(seed + 10 * i).normal(0, 0.2, (48, 48, 1))
            }
            for i, beat in enumerate(forward["beat"])
        ]
        table = {
            "parameters": ["sigma_l", "sigma_t", "fibres"],
            "bounds": {"sigma_l": [0.05, 0.4], "sigma_t": [0.05, 0.4]},
            "iterations": 20,
        } | weight
        job = forward | {
            "kind": "fit",
            "beat": beats,
            "tissue": {"sigma_l": 0.25, "sigma_t": 0.15},
            "fit": table,
        }
        first = sound(run_in(root, job))
        again = sound(
            run_in(root, job | {"fit": table | {"continue_from": str(first.out), "iterations": 0}})
        )
        fibres = first.arrays["fibres"]
        across = np.mean(np.abs((fibres[1:] * fibres[:-1]).sum(-1)) < 0.5)
        wrong += abs(again.info["loss"] / first.info["loss"] - 1) > 0.01
        said.append(
            f"loss {first.info['loss']:.4g} for {again.info['loss']:.4g} (misfits "
            f"{first.info['misfit']:.4g} and {again.info['misfit']:.4g}, "
            f"{across:.0%} of neighbours crossed, {first.info['verdict'].split()[0].strip(':')})"
        )
finish(not wrong, "; ".join(said))
