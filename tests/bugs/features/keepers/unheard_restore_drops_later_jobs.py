"""Three machines. A `restore` is given on h0, which drops off the network as it founds, and is
switched off. As operating.md says, h0 is replaced by an empty machine, the records restart with all
that they had, and another result is saved. Later the old machine takes the place of the new
one: one old disk, which three keepers bear. Both results must be served. With `beside` the new one
stays up. With `control` no restore is given."""

import sys
import time

from cases.harness.hosts import lab, until
from cases.lines.unheard import lose_while_restoring
from cases.operator.ops import CONTROL, back_up, stop, wrong_ones
from cases.records.keepers import conclude, finish, settle, start, why

with lab(3) as c:
    start(c)
    backup = back_up(c)
    jobs = [finish(c, 1)]
    if CONTROL:
        c.kill("h0")
    else:
        lose_while_restoring(c, "h0", backup)
    c.start(c.add_host("h9"), name="h0")
    settle(c)
    assert not wrong_ones(c, jobs), "the others had heard of the restore"
    jobs.append(finish(c, 2))

    if "beside" not in sys.argv:
        stop(c, "h9")
    c.start("h0")
    time.sleep(30)
    status = until(c.status, 30)
    words = " ".join(status["warnings"]) if status else why(c)
    wrong = wrong_ones(c, jobs)
    conclude(wrong and f"{wrong}, and status warns of: {words or 'nothing'}", "all is served")
