"""Promise 3: a submission or a result is shown as saved only once it is on two machines. A
cluster of two machines finishes jobs, whose results say `saved`. Then the first machine's disk
is lost. The results must come back, if need be after `records accept-loss`. `control` loses the
other machine's disk."""

import shutil
import sys
import time

from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, finish, missing, sound, start, why

with lab(2) as c:
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(4)
    lost, other = ("h1", "h0") if "control" in sys.argv else ("h0", "h1")
    c.kill(lost)
    shutil.rmtree(c.data(lost))
    c.start(lost)
    steps = ""
    if not until(lambda: sound(c), 25):
        steps = f"status: {why(c)}. After accept-loss, "
        any(
            c("records", "accept-loss", "--data", c.data(node), at=node)["rc"] == 0
            for node in (other, lost)
        )
        until(lambda: sound(c), 30)
    wrong = missing(c, jobs)
    conclude(wrong and steps + wrong, "both results came back")
