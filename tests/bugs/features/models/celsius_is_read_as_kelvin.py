"""A CellML 1.1 file gives 37 in its built-in unit `celsius` to a component that wants `kelvin`.

Myokit warns that it can't convert, and passes 37 on. The import hides that warning.
Right: the cell repolarises as at 310.15 K, or the import is refused. The control gives kelvin.
"""

import re

from cases.bridges.kit import CONTROL, RAMP, cable, cellml, end, imported, run, scratch, times

CELL = RAMP.replace("leak = 0.01", "leak = 0.01 * bath.T / 310.15")

with scratch():
    file = cellml(CELL + "[bath]\nT = 310.15\n    in [K]\n")
    if not CONTROL:
        given = r'name="T" units="\w+"([^>]*) initial_value="310.15"'
        celsius = r'name="T" units="celsius"\1 initial_value="37"'
        text, count = re.subn(given, celsius, file.read_text())
        assert count == 1
        file.write_text(text)
    if not imported(file):
        assert not CONTROL
        end(7, "", "the import is refused")
    time = times(run(cable(0, 400, repolarisation=True)), "repolarisation_0")[50]
found = f"a cell repolarises at {time:.1f} ms"
end(7, "" if abs(time - 154.3) < 1 else f"{found} for 154.3", found)
