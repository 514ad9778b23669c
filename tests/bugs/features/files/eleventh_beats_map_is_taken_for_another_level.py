"""A run of 11 beats writes `repolarisation_0.npy` to `repolarisation_10.npy`.

Another job takes the last one as its recording. That 10 numbers the beat, and is no level of
repolarisation, so the map must not be refused. The control takes the map of the beat before.
"""

import adhex
from cases.bindings.kit import CONTROL, folder, verdict
from cases.margins.kit import PACED, SHEET

job = SHEET.replace(time={"duration": 400})
with folder() as root:
    adhex.run(job.replace(beat=11 * [PACED | {"repolarisation": True}])).save("truth")
    file = root / f"truth/repolarisation_{9 if CONTROL else 10}.npy"
    try:
        job.replace(kind="gradient", beat=[PACED | {"observed_repolarisation": file}]).check()
    except adhex.BadInputError as error:
        verdict(False, str(error))
verdict(True, "the map is taken")
