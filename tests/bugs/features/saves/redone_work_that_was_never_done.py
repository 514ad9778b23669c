"""After a crash a job goes on where it has little memory. A second crash soon sends it back to
where it has plenty."""

import sys

from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.promises.common import (
    AGAIN,
    CONTROL,
    conclude,
    crash_onto_little_memory,
    steps_of,
    tries,
    when,
)

tries(3, "three jobs reported no more than they had computed")
with machines(4, threads=1) as c:
    id, shown = crash_onto_little_memory(c, 2400, away=90)  # a job may wait a while for its node
    if not CONTROL:
        when(c, id, lambda s: s["epoch"] > shown["epoch"] and s["stage"] == "reverse", 10)
        until(c.whole, 3)
        c.kill("h0")
    computed, redone = steps_of(c, id)
    if redone <= computed - 2400:
        sys.exit(AGAIN)
    conclude(
        False,
        f"a gradient of 2,400 steps computed {computed:.0f} steps in all, and reports "
        f"{redone:.0f} as redone",
    )
