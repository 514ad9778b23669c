"""Of 192 recorded durations, three are 80 ms off, and the fit sets them aside.

The report marks electrodes by their role: a dot was fitted, and a cross set aside. So its map of
durations must have as many crosses as residuals_repolarisation_0.csv has such points. The control
has no wrong durations.
"""

import re
from pathlib import Path

import numpy as np
from cases.bindings.kit import CONTROL, folder, verdict
from cases.desks.kit import BEAT, SHEET, SPACING, command, simulated

with folder():
    i, j = np.mgrid[1:48:3, 1:36:3].reshape(2, -1)
    durations = np.random.default_rng(0).normal(simulated().apd()[i, j, 0], 1)
    durations[[40, 100, 150]] += 0 if CONTROL else 80
    rows = np.column_stack([SPACING * i, SPACING * j, 0 * i, durations])
    np.savetxt("points.csv", rows, "%.3f", ",", header="x,y,z,apd", comments="")
    fit = {"parameters": ["tau_close"], "bounds": {"tau_close": [50, 300]}, "iterations": 10}
    beat = BEAT | {"observed_apd": "points.csv"}
    command(SHEET | {"kind": "fit", "beat": [beat], "fit": fit}, "fit").check_returncode()
    listed = Path("fit/residuals_repolarisation_0.csv").read_text().count("set aside")
    page = Path("fit/report.html").read_text()
    plane = re.search(r'<figcaption>Simulated APD.*?(<svg class="plane".*?)</figure>', page)[1]
    dots, crosses = (plane.count(f'class="{role}"') for role in ("fitted", "set-aside"))
    verdict(crosses == listed, f"{listed} were set aside; it draws {dots} dots, {crosses} crosses")
