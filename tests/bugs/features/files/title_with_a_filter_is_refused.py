"""A job is scored against its own signals, in a table whose title describes their filter. Each is
refused, and must be right with the line that the refusal prints. The control's titles are plain."""

from pathlib import Path

import adhex
import numpy as np
from cases.bindings.kit import CONTROL, sphere
from cases.files.probe import as_printed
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
TITLES = [
    "150 Hz low-pass",
    "band-pass filtered between 0.5 and 150 Hz",
    "4th order Butterworth, 100 Hz",
    "smoothed over 5 ms",
    "paced with 5 V at 0.5 ms",
    "resampled from 1000 Hz to 500 Hz",
]
HEADERS = {f"# {title}\nA,B": 1 for title in (["ECG", "Signals"] if CONTROL else TITLES)}


def findings(cluster):
    signals = cluster.run(JOB).signals().T
    for number, (header, factor) in enumerate(HEADERS.items()):
        file = Path(f"ecg{number}.csv").absolute()
        np.savetxt(file, factor * signals, delimiter=",", header=header, comments="")
        job = JOB | {"kind": "gradient", "beat": [BEAT | {"observed_signals": str(file)}]}
        try:
            loss = cluster.run(job if CONTROL else as_printed(adhex.Job(job))).loss
        except adhex.BadInputError as error:
            yield False, f"{header!r} is refused: {str(error).split('): ')[-1][:80]}"
            continue
        yield loss < 1e-9, f"{header!r} has the loss {loss:.3g}"


main(findings)
