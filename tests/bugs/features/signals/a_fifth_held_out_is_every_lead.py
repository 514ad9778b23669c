"""A fit to a map and to one or two leads holds out a fifth, as the tutorial does. It must run. The
control gives another `held_out_seed`."""

import adhex
from cases.bindings.kit import CONTROL, sphere
from cases.fits.common import main

BEAT = {"stimulus": [sphere(1, 1)]}
JOB = {
    "kind": "forward",
    "grid": {"shape": [21, 21, 1], "spacing": 0.4},
    "time": {"duration": 40, "trace_interval": 2},
    "tissue": {"sigma_l": 0.3, "sigma_t": 0.3},
    "signals": {"positions": [[3, 4, 2], [6, 5, 2]], "names": ["A", "B"]},
    "beat": [BEAT],
}


def findings(cluster):
    for leads in (["A"], ["A", "B"]):
        job = JOB | {"signals": JOB["signals"] | {"leads": leads}}
        truth = cluster.run(job)
        beat = BEAT | {"observed": truth.activation(0), "observed_signals": truth.signals()}
        fit = {"parameters": ["scale"], "bounds": {"scale": [0.5, 2]}, "iterations": 3}
        fit |= {"held_out": 0.2, "held_out_seed": 1 if CONTROL else 0}
        try:
            cluster.run(job | {"kind": "fit", "beat": [beat], "fit": fit})
        except adhex.BadInputError as error:
            yield False, f"{leads}: {error}"
        else:
            yield True, f"{leads}: it runs"


main(findings)
