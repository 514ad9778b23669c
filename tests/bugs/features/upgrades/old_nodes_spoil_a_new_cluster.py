"""The operator starts afresh with `rm -rf lab` and `cluster up --dir lab`, and has forgotten
`cluster down`. The new cluster gives a result. A minute later it is stopped and started, twice,
and must still have the result. It is also right if `cluster up` refuses while the old nodes run.
`control` stops the old cluster first."""

import shutil
import time

from cases.harness.hosts import job
from cases.operator.ops import CONTROL, rehearsal
from cases.records.keepers import conclude, said

with rehearsal() as c:
    assert c.up()["rc"] == 0
    time.sleep(2)
    if CONTROL:
        c.down()
    shutil.rmtree(c.folder)
    if c.up()["rc"] != 0:
        conclude(False, "`cluster up` refuses")
    id = c("submit", job(c.root / "job"))["out"][-1]["id"]
    assert c.result(id)["out"][-1]["saved"]
    time.sleep(40)
    for _ in range(2):
        c.down()
        time.sleep(10)
        c.up()
        if (first := c.result(id))["rc"] != 0:
            c.kill()
            c.up()
            last = (
                "the result is back"
                if c.result(id)["rc"] == 0
                else "`status` gives " + said(c("status", "--timeout", 10))
            )
            conclude(
                f"the result does not come. With all nodes killed and started again, {last}", ""
            )
    conclude(False, "the result is kept")
