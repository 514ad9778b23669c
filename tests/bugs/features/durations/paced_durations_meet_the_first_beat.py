"""Durations are recorded in the third beat of a train, and the job gives that train. They must be
compared with that beat, or be doubted as activation times are. The control gives the paced state
and the last stimulus instead."""

import adhex
import numpy as np
from cases.clinic.kit import CONTROL, pace, sheet, some
from cases.fits.common import main


def findings(cluster):
    tissue, dice = sheet(41, 21, duration=400.0), np.random.default_rng(0)
    train = [pace(2, 2, 0, start=400 * number) for number in range(3)]
    before = tissue.truth([{"stimulus": train[:2], "final_state": True}], tau_close=150)
    state = cluster.run(before.replace(time={"duration": 800.0})).final_state(0)
    last = {"stimulus": train[:1], "initial": state}
    true = cluster.run(tissue.truth([last | {"repolarisation": True}], tau_close=150))
    recording = {"observed_apd": tissue.rows(some(tissue.mask, 200, dice), true.apd(0), 3, dice)}
    job = tissue.fit(
        [(last if CONTROL else {"stimulus": train}) | recording], {"tau_close": [80, 200]}
    )
    try:
        fit = cluster.run(job if CONTROL else job.replace(time={"duration": 1200.0}))
    except adhex.BadInputError as error:
        yield not CONTROL and "repeated-activation" in str(error), f"refused: {error}"
        return
    found = np.median(fit["tau_close"])
    yield (
        abs(found - 150) < 4,
        f"a tau_close of 150 ms, which was also the guess, is fitted as {found:.1f} with a trust "
        "of "
        f"{np.median(fit['trust']):.2f}, notes {fit.info['notes']}: {fit.info['verdict']!r}",
    )


main(findings)
