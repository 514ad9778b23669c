"""Three nodes have sound links of 10 Mbit/s, over which a record of 4 MiB reaches both other
keepers in 7 s. One user submits one such job. It must be confirmed, and the others must be
served. With `control` its record is small. With `delay`, packets are delayed and reordered
instead."""

import json
import sys
import time

from cases.harness.cluster import job
from cases.harness.hosts import lab, now
from cases.judge.kit import CONTROL, survey, throttle, verdict, wires

with lab(3) as c:
    file, delayed = (
        survey(c.root, 5000 if CONTROL else 450_000),
        wires(c, c.nodes if "delay" in sys.argv else []),
    )
    c.up()
    for wire in delayed.values():
        wire.set(delay="25+25")
    if not delayed:
        throttle(c, "10mbit")
    assert c.result(c.submit(job(c.root / "small.toml")))["rc"] == 0
    submits, end, answers = (
        [c.spawn("submit", file) for _ in range(4 if delayed else 1)],
        now() + 150,
        [],
    )
    while now() < end and not all(submit.poll() == 0 for submit in submits):
        answers.append(bool(c.status(limit=8)))
        time.sleep(2)
    confirmed = all(submit.poll() == 0 for submit in submits)
    done = (
        confirmed
        and c.result(json.loads(submits[0].stdout.read())["id"], limit=max(20, end - now()))["rc"]
        == 0
    )
    given_up = sum(c.log(node).count("is given up") for node in c.nodes)
verdict(
    (not done or given_up)
    and f"confirmed: {confirmed}; a result in 150 s: {done}; sound keepers gave up their etcd "
    f"{given_up} times, "
    f"and {answers.count(False)} of {len(answers)} calls of status got no answer",
    "the job gave its result, and no keeper was given up",
)
