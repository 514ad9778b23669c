"""An ECG's table has the remark "# leads: I, II, ..." above the same names as its headings.

The manual says that this form needs no description, and 0.6.0 read it. The control has no remark.
"""

import numpy as np
from cases.wards import kit

with kit.scratch():
    remarks = [] if kit.CONTROL else ["# leads: " + ", ".join(kit.LEADS)]
    values = kit.twelve(kit.beats(kit.SINUS, np.arange(0.5, 9.5, 0.85)))
    table = kit.save_table("ecg.csv", [*remarks, ",".join(kit.LEADS)], values)
    code, said = kit.command("ecg", table, "--rate", 500, "--out", "beat.csv")
print(f"sieves-4 FAILS: {said}" if code else "sieves-4 holds: the table is read")
raise SystemExit(bool(code))
