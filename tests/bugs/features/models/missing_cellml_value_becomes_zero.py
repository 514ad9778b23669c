"""A CellML file gives no value for one constant, the leak's conductance.

Myokit warns and takes 0. The import hides that warning, and its notes say nothing.
Right: the import is refused, or names the variable. The control keeps the value.
"""

import re

from cases.bridges.kit import CONTROL, RAMP, cable, cellml, end, imported, run, scratch, times

with scratch():
    file = cellml(RAMP)
    if not CONTROL:
        text, count = re.subn(r'(name="leak"[^>]*) initial_value="[^"]*"', r"\1", file.read_text())
        assert count == 1
        file.write_text(text)
    if not imported(file):
        assert not CONTROL
        end(3, "", "the import is refused")
    with open("models/cell.cellml.hpp") as header:
        is_told = any(line.startswith("// - ") and "leak" in line for line in header)
    time = times(run(cable(0, 400, repolarisation=True)), "repolarisation_0")[50]
found = f"a cell repolarises at {time:.1f} ms"
is_sound = is_told or abs(time - 154) < 10
end(3, "" if is_sound else f"with no note, the leak is 0: {found} for 154", found)
