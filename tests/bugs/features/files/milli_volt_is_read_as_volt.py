"""A job is scored against its own signals, in a table whose headings say "(milli-volt)". The loss
must be 0, as in 0.4.0, or the table be refused. The control writes "(millivolt)"."""

from pathlib import Path

import adhex
import numpy as np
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
DASH = "" if CONTROL else "-"
HEADERS = {
    f"A (milli{DASH}volt),B (milli{DASH}volt)": 1,
    f"A [Milli{DASH}Volts],B [Milli{DASH}Volts]": 1,
    f"A (micro{DASH}volt),B (micro{DASH}volt)": 1000,
}


def findings(cluster):
    signals = cluster.run(JOB).signals().T
    for number, (header, factor) in enumerate(HEADERS.items()):
        file = Path(f"ecg{number}.csv").absolute()
        np.savetxt(file, factor * signals, delimiter=",", header=header, comments="")
        job = JOB | {"kind": "gradient", "beat": [BEAT | {"observed_signals": str(file)}]}
        try:
            loss = cluster.run(job).loss
        except adhex.BadInputError as error:
            yield not CONTROL, f"{header!r} is refused: {str(error).split('): ')[-1][:80]}"
            continue
        yield loss < 1e-9, f"{header!r} has the loss {loss:.3g}"


main(findings)
