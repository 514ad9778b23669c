"""The status page is open while a result loses every copy. `adhex status` then shows the job as
refused, and so must the page. `control` opens the page after the loss."""

import json
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, stop
from cases.records.keepers import conclude, finish, start

with lab(3) as c:
    start(c)
    id, bits = finish(c, 1)
    time.sleep(4)

    def serve():
        server = c.running["page"] = c.spawn("status", "--serve")
        address = json.loads(server.stdout.readline())["page"].replace("/?", "/status?")

        def state():
            return json.loads(c.on("ca", "curl", "-s", "--noproxy", "*", address))["jobs"][0][
                "state"
            ]

        state()
        return state

    shown = None if CONTROL else serve()
    stop(c)
    for file in c.root.glob("disks/*/data/pieces-1/precious-*"):
        file.unlink()
    start(c)
    assert until(lambda: (s := c.status()) and s["jobs"][0]["state"] == "refused", 60), c.status()
    shown = shown or serve()
    conclude(
        not until(lambda: shown() == "refused", 30, pause=1)
        and f"30 s after `status` said refused, the page says {shown()}",
        "the page says refused",
    )
