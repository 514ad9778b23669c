"""A CellML rate is continuous, and its middle piece states both its ends: `V >= -55 and V < -15`.

The import blends that piece at -55 mV with the last one, which is never taken there. The sodium
current then opens too early, and fronts are far too fast.
Right: a cable's front is within 2% of the file's, or the import is refused.
The control writes the same function with `V < -15` alone.
"""

from cases.bridges.kit import (
    CONTROL,
    RAMP,
    cable,
    cellml,
    end,
    imported,
    run,
    scratch,
    solved,
    times,
)

with scratch():
    file = cellml(RAMP if CONTROL else RAMP.replace("V < -15", "V >= -55 and V < -15"))
    if not imported(file):
        assert not CONTROL
        end(2, "", "the import is refused")
    took, true = times(run(cable(0, 80)))[-1], solved(file, 0, 80)[0][-1]
found = f"the front takes {took:.2f} ms for {true:.2f}"
end(2, "" if abs(took / true - 1) < 0.02 else found, found)
