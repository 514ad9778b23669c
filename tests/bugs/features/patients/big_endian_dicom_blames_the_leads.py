"""A sound DICOM record has the transfer syntax Explicit VR Big Endian, which older archives hold.

It must give the right beat, or be refused for its byte order. The control is little-endian.
"""

import re

from cases.reported import kit

with kit.scratch():
    code, said = kit.command(
        "ecg", kit.save_dicom(kit.strip()[0], big_endian=not kit.CONTROL), "--out", "beat.csv"
    )
    if code:
        kit.verdict(
            "reported-13",
            not re.search("(?i)endian|byte|transfer syntax", said),
            f"refused: {said}",
        )
    error = kit.error_of(kit.read_beat())
    kit.verdict("reported-13", error > 0.1, f"exit 0; the beat is {error:.0%} off")
