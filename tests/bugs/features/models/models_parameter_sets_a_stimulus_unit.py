"""An imported cell keeps its constant `radius`, in cm, as a parameter. A Python job gives
its stimulus the radius `6 * mm`, as a pint quantity.

That is converted to the parameter's unit, and runs as 0.6 mm.
Right: the times are those of the plain number 6. The control calls the constant `width`.
"""

import os
from pathlib import Path

import numpy as np
import pint
from cases.bridges.kit import CONTROL, RAMP, cable, cellml, command, end, scratch

NAME = "width" if CONTROL else "radius"
CELL = RAMP.replace("leak = 0.01", f"leak = 1e-5 / {NAME}\n{NAME} = 0.001\n    in [cm]")

with scratch():
    assert command("models", "import", str(cellml(CELL)), "--out", "models", "--parameter", NAME)
    os.environ["ADHEX_MODELS"] = str(Path("models").absolute())
    import adhex

    def last_time(radius):
        site = {"center": [0, 0, 0], "radius": radius, "duration": 2, "amplitude": 60}
        job = cable(0, 60) | {"beat": [{"stimulus": [site]}]}
        return adhex.run(job, threads=1).activation(0)[-1, 0, 0]

    plain, with_unit = last_time(6.0), last_time(pint.Quantity(6.0, "mm"))
found = f"the far end activates at {with_unit:.2f} ms, and with a plain number at {plain:.2f}"
end(8, "" if np.isclose(plain, with_unit) else found, found)
