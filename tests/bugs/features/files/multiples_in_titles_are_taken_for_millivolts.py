"""A job is scored against its own signals, in tables whose title gives a multiple of a unit.

By files.md, a unit in a title counts, and one that it only mentions raises `units`. So each table
must be read rightly or refused. The control writes multiples that are known, such as "0.001 mV".
"""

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
KNOWN = {"units: 0.001 mV": 1000, "units: 10 uV": 100, "amplitude (uV)": 1000}
OTHERS = {
    "units: .001 mV": 1000,
    "units: 0,001 mV": 1000,
    "units: 1/1000 mV": 1000,
    "units: mV/100": 100,
    "units: 10-6 V": 1000,
    "amplitude (10 uV)": 100,
    "amplitude [0.1 mV]": 10,
}


def findings(cluster):
    signals = cluster.run(JOB).signals().T
    for number, (title, factor) in enumerate((KNOWN if CONTROL else OTHERS).items()):
        file = Path(f"ecg{number}.csv").absolute()
        np.savetxt(file, factor * signals, delimiter=",", header=f"# {title}\nA,B", comments="")
        job = JOB | {"kind": "gradient", "beat": [BEAT | {"observed_signals": str(file)}]}
        try:
            loss = cluster.run(job).loss
        except adhex.BadInputError:
            yield True, f"{title!r} is refused"
            continue
        yield loss < 1e-9, f"{title!r} has the loss {loss:.3g}"


main(findings)
