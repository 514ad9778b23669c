"""A job is scored against its own signals, in tables that state another unit than mV. The loss
must be 0, or the table be refused. The control writes "uV"."""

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
STATED = {
    "# values in 10 uV\nA,B": 100,
    "# amplitude in 1e-6 V\nA,B": 1000,
    "# units: muV\nA,B": 1000,
    "# units: \u00b5 V\nA,B": 1000,
    "A (muV),B (muV)": 1000,
    "A (\u00b5 V),B (\u00b5 V)": 1000,
    "A (1e-6 V),B (1e-6 V)": 1000,
    "A (milli\u2013volt),B (milli\u2013volt)": 1,
}
HEADERS = {"# values in uV\nA,B": 1000, "A (uV),B (uV)": 1000} if CONTROL else STATED


def findings(cluster):
    signals = cluster.run(JOB).signals().T
    for number, (header, factor) in enumerate(HEADERS.items()):
        file = Path(f"ecg{number}.csv").absolute()
        np.savetxt(
            file, factor * signals, delimiter=",", header=header, comments="", encoding="utf8"
        )
        job = JOB | {"kind": "gradient", "beat": [BEAT | {"observed_signals": str(file)}]}
        try:
            loss = cluster.run(job).loss
        except adhex.BadInputError as error:
            yield not CONTROL, f"{header!r} is refused: {str(error).split('): ')[-1][:80]}"
            continue
        yield loss < 1e-9, f"{header!r} has the loss {loss:.3g}"


main(findings)
