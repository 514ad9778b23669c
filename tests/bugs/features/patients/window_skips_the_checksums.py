"""A WFDB header and the samples of another export, whose V4 has half the gain.

Its checksum is wrong, so it must be refused with --window too. The control reads it whole.
"""

from pathlib import Path

import numpy as np
from cases.wards import kit

with kit.scratch():
    values = kit.twelve(kit.beats(kit.SINUS, 0.45 + 0.9 * np.arange(11)))
    header = Path(kit.save_wfdb(values)).read_text()
    values[:, 9] /= 2
    Path(kit.save_wfdb(values)).write_text(header)
    window = [] if kit.CONTROL else ["--window", 0, 9.9]
    code, said = kit.command("ecg", "record.hea", *window, "--out", "beat.csv")
    kit.verdict(5, "checksum" not in said and f"exit {code}, with no word of checksums", said)
