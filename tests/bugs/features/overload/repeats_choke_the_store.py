"""Three sound nodes have links of 100 Mbit/s (or RATE). Five short forward jobs run one after
another, each with a result of 32 MiB in pieces of 256 KiB. Each takes a few seconds, and needs
64 MiB on the links. With `control` the same results have pieces of 32 KiB."""

import json
import os

from cases.harness.cluster import job, mib
from cases.harness.hosts import lab, now, until
from cases.judge.kit import CONTROL, throttle, verdict

with lab(3) as c:
    file = job(
        c.root / "job.toml",
        kind="forward",
        shape=(2048, 2048, 1),
        steps=2,
        blocks=(32, 32, 1) if CONTROL else (16, 8, 1),
    )
    file.write_text('accept=["all"]\n' + file.read_text().replace("observed=10.0\n", ""))
    for node in c.nodes:
        c.start(node, memory="4GiB")
    assert until(c.whole, 60)
    throttle(c, os.environ.get("RATE", "100mbit"))
    times, done = [], True
    while done and len(times) < 5:
        id, began = c.submit(file), now()
        done = until(lambda id=id: (status := c.status(id)) and status["state"] == "done", 40, 0.5)
        times.append(round(now() - began))
    sent = (
        sum(
            json.loads(c.on(node, "ip", "-s", "-j", "link", "show", "st0"))[0]["stats64"]["tx"][
                "bytes"
            ]
            for node in c.nodes
        )
        >> 20
    )
    said = (
        f"the jobs took {times} s{'' if done else ', and the last is not done'}. The nodes sent "
        f"{sent} MiB, and the largest took "
        f"{max(mib(c.pids(node)[0], 'VmHWM') for node in c.nodes):.0f} MiB. "
        f"{'' if done else (c.status(id) or {}).get('note')}"
    )
verdict((not done or sent > 960) and said, said)
