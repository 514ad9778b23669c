"""One component of a CellML file counts its time in seconds, and the others in ms. CellML converts
units across a connection, so its gate's time constant of 0.2 is 200 ms.

The import takes it as 0.2 ms, with no note, and the action potential is far too short.
Right: the cell repolarises as its twin in ms does, or the import is refused.
The control is that twin.
"""

import re

from cases.bridges.kit import CONTROL, RAMP, cable, cellml, end, imported, run, scratch, times

TAU = 200 if CONTROL else 0.2
CELL = (
    RAMP.replace("membrane.n =", "slow.n =")
    .replace("n^2", "slow.n^2")
    .replace("dot(n) = (1 - rest - n) / 200", f"[slow]\ndot(n) = (1 - membrane.rest - n) / {TAU}")
)

with scratch():
    file = cellml(CELL)
    if not CONTROL:
        time_of_slow = r'(?s)(<component name="slow">.*?<variable name="time" units=)"ms"'
        text, count = re.subn(time_of_slow, r'\1"second"', file.read_text())
        assert count == 1
        file.write_text(text)
    if not imported(file):
        assert not CONTROL
        end(6, "", "the import is refused")
    time = times(run(cable(0, 400, repolarisation=True)), "repolarisation_0")[50]
found = f"a cell repolarises at {time:.1f} ms"
end(6, "" if abs(time - 154.3) < 1 else f"{found} for 154.3", found)
