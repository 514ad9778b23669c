"""Three beats run side by side on a large node, which is killed deep in their reverse pass. The
others have room for one beat each."""

import json

from cases.harness import jobs
from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.harness.steps import at, saved
from cases.promises.common import CONTROL, conclude, when

with machines(4, threads=1) as c:
    file = jobs.write(
        c.root / "jobs",
        "trio-1",
        grid={"blocks": [1, 1, 1]},
        time={"dense": True},
        resources={"save_every": 64},
    )
    c.memory = 4096
    c.start("h3", threads=6)
    c.memory = (
        2
        * (
            json.loads(c.spawn("check", file, "--threads", 1).communicate()[0])["least_memory"]
            >> 20
        )
        - 4
    )
    for node in ("h0", "h1"):
        c.start(node)
    c.memory = 1
    c.start("h2")  # a keeper with no room
    assert until(c.whole, 60)
    shown = when(
        c, id := c.submit(file), lambda s: s["saved_phase"] == "reverse" and s["saved_step"] < 900
    )
    assert shown["state"] == "running" and shown["beats_at_once"] == 3, shown
    if not CONTROL:
        c.kill("h3")
    behind = when(
        c,
        id,
        lambda s: (
            s["stage"] in ("forward", "reverse")
            and s["epoch"] > shown["epoch"]
            and at(s)[2:] < saved(shown)[2:]
        ),
        30,
    )
    if behind and behind["state"] == "running":
        conclude(
            False,
            f"3 beats were saved at reverse step {shown['saved_step']}; after one crash, beat "
            f"{behind['beat']} was at {behind['stage']} step {behind['step']}",
        )
    c.memory = 4096
    c.alive("h3") or c.start("h3", threads=6)  # a job may wait for room
    conclude(
        c.result(id, limit=90).get("bits") == c.calm(file)["bits"],
        "no beat went behind its saved step",
    )
