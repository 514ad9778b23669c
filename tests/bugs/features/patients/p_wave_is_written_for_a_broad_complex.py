"""A sinus rhythm whose complex is one R wave of 1.5 mV, about 175 ms long, as in a bundle block.

The beat must begin at that complex, or be refused. In the control the complex lasts 130 ms.
"""

import numpy as np
from cases.wards import kit

with kit.scratch():
    waves = [kit.P_WAVE, *kit.broad(0.026 if kit.CONTROL else 0.035)]
    record = kit.save_wfdb(kit.twelve(kit.beats(waves, 0.45 + 0.9 * np.arange(11))))
    code, said = kit.command("ecg", record, "--out", "beat.csv")
    if code:
        assert not kit.CONTROL, said
        kit.verdict(2, "", f"refused: {said}")
    sizes = abs(kit.read_beat()).max(axis=1)
    words = f"the R wave's top is at {sizes.argmax()} ms, and the first 150 ms reach "
    words += f"{sizes[:150].max():.2f} mV"
    kit.verdict(2, sizes.argmax() > 150 and f"exit 0; {words}", words)
