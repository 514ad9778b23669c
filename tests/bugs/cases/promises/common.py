"""What these cases share. They need what harness/machines.py needs. With
CONTROL=1 a case leaves out its fault."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from cases.harness import jobs
from cases.harness.hosts import now, until

CONTROL, AGAIN, MISSED = bool(os.environ.get("CONTROL")), 77, 78


def when(c, id, test, limit=90):
    """The first status of the job that passes the test, or shows that it has ended."""
    return until(
        lambda: (s := c.status(id)) and (s["state"] not in ("queued", "running") or test(s)) and s,
        limit,
        0.02,
    )


def conclude(holds, text):
    print(f"{Path(sys.argv[0]).stem} {'holds' if holds else 'FAILS'}: {text}", flush=True)
    sys.exit(not holds)


def tries(count, otherwise):
    """Runs the script afresh while it exits with AGAIN, since it saw nothing wrong, or with
    MISSED, since its fault came at the wrong moment."""
    if os.getpid() == 1 or os.environ.get("TRYING"):
        return
    codes = []
    for _ in range(count):
        codes.append(
            subprocess.run(
                [sys.executable, *sys.argv], env={**os.environ, "TRYING": "1"}
            ).returncode
        )
        if codes[-1] not in (AGAIN, MISSED):
            sys.exit(codes[-1])
    assert AGAIN in codes, "the fault missed its moment in every try"
    conclude(True, otherwise)


def crash_onto_little_memory(c, below, away=3):
    """A gradient runs on h3, which is killed once a step `below` that is saved in reverse, and
    restarted as soon as the job has gone on, or after `away` seconds. Only h0 has room
    meanwhile, and just enough."""
    file = jobs.write(
        c.root / "jobs",
        "deep-1",
        grid={"blocks": [2, 1, 1]},
        time={"steps": 2400},
        resources={"save_every": 256},
    )
    least = json.loads(c.spawn("check", file, "--threads", 1).communicate()[0])["least_memory"]
    for node, c.memory in (("h0", (least >> 20) + 2), ("h1", 1), ("h2", 1), ("h3", 3072)):
        c.start(node, threads=1 + (node == "h3"))
    assert until(c.whole, 60)
    shown = when(
        c, id := c.submit(file), lambda s: s["saved_phase"] == "reverse" and s["saved_step"] < below
    )
    assert shown["state"] == "running" and shown["nodes"] == ["h3"], shown
    if not CONTROL:
        c.kill("h3")
        if not when(c, id, lambda s: s["epoch"] > shown["epoch"], away) and away > 60:
            conclude(
                False, f"the job has waited {away} s for its lost node, though another can hold it"
            )
        c.start("h3", threads=2)
    return id, shown


def steps_of(c, id):
    """How many steps' worth the job has computed in all, and how many of them it reports as
    redone."""
    c.one("result", id, "--out", c.root / "out", limit=150)
    info = json.loads((c.root / "out/result.json").read_text())
    return [
        x / info["computed_cells"]
        for x in (
            info["effort"]["cell_steps"],
            sum(r["redone_cell_steps"] for r in info["recoveries"]),
        )
    ]


def harass_its_trust(c, file, share, number):
    """Times an undisturbed fit from the start of its trust to its end. Then runs it again, and
    ends its node whenever it has had `share` of that."""
    id, last = c.submit(file), 0

    def is_coarse(s, least):
        return s["stage"] == "coarse" and s["evaluation"] >= least

    while (shown := when(c, id, lambda s, last=last: is_coarse(s, last + 1)))["state"] in (
        "queued",
        "running",
    ):
        last, began = shown["evaluation"], now()
    takes, calm = now() - began, c.result(id)
    assert last >= shown["history"][-1]["evaluations"] and takes > 0.3, (
        f"the fit's trust is too quick for this case: {takes:.2f} s, after evaluation {last}"
    )
    shown = when(c, id := c.submit(file), lambda s: is_coarse(s, last))
    faults = 0
    while faults < 10:
        time.sleep(share * takes)
        if (shown := c.status(id, limit=20) or shown)["state"] != "running":
            break
        if not CONTROL:
            c.kill(node := shown["nodes"][0], number=number)
            c.start(node)
            when(c, id, lambda s: s["epoch"] > shown["epoch"] and s["stage"] != "loading")
        faults += 1
    else:
        conclude(
            False,
            f"its trust takes {takes:.1f} s, and had not ended after 10 stretches of "
            f"{share * takes:.1f} s",
        )
    conclude(
        c.result(id).get("bits") == calm["bits"],
        f"it ended after {faults} stretches of {share * takes:.1f} s",
    )
