"""Of five machines, the leader loses its links to the two that are no keepers. The other four
all reach one another and the clients, and any four can hold the job. It must end. With `control`
the leader is cut from all four, which is the worse fault."""

import time

from cases.harness.hosts import lab
from cases.network.net import CONTROL, brief, plain, states, up, verdict, watch

with lab(5) as c:
    s = up(c, memory="32MiB")
    leader, far = s["leader"], [n for n in c.nodes if n not in s["keepers"]]
    path = plain(c.root / "job.toml", steps=400)
    calm = c.result(c.submit(path), limit=60)
    assert calm["rc"] == 0, calm
    c.cut([leader], [n for n in c.nodes if n != leader] if CONTROL else far)
    time.sleep(5)
    id = c.submit(path)
    s = watch(c, id, lambda s: False, 90)
    verdict(
        s["state"] == "done" and c.result(id).get("bits") == calm["bits"],
        f"{leader} led, and was cut from {far}; {brief(s)}; {states(c)}",
    )
