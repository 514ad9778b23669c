"""A CellML cell's sodium current switches on at -50 mV. The import blends that over 10 mV.

One cell's duration stays, but fronts become faster, so far cells repolarise over 0.5 ms early.
Right: the cable's far end repolarises within 0.5 ms of the file's time, or the import is refused.
The control's switch is smooth already.
"""

import re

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

SWITCH = "0.35 / (1 + exp(-(V + 50) / 2))" if CONTROL else "if(V < -50, 0, 0.35)"

with scratch():
    file = cellml(re.sub("m = piecewise.*", f"m = {SWITCH}", RAMP))
    if not imported(file):
        assert not CONTROL
        end(9, "", "the import is refused")
    result = run(cable(0, 200, repolarisation=True))
    up, down = solved(file, 0, 200)
    took, early = times(result)[-1], down[-1] - times(result, "repolarisation_0")[-1]
assert up[-1] < down[-1], "the file's own front must arrive"
found = f"the front takes {took:.2f} ms for {up[-1]:.2f}, and ends {early:.2f} ms early"
end(9, "" if abs(early) < 0.5 else found, found)
