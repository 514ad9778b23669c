"""A job is scored against its own signals, in a table whose title says "units: 1.0 mV". It must be
read, as it is in 0.4.0. The control writes "1 mV"."""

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
HEADERS = {f"# units: {one} mV\nA,B": 1 for one in (["1"] if CONTROL else ["1.0", "1.000"])}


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
            yield False, f"{header!r} is refused: {str(error).split('): ')[-1][:80]}"
            continue
        yield loss < 1e-9, f"{header!r} has the loss {loss:.3g}"


main(findings)
