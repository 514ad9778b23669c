"""`restore` is run on all three keepers at once, as a parallel shell does. When all three
commands have ended, a job is submitted through each node. Those jobs are later than any restore,
so each that is confirmed must be kept. There are no faults. `control` runs it on one keeper."""

import json
import time

from cases.harness.hosts import job, lab, now
from cases.operator.ops import CONTROL, back_up, wrong_ones
from cases.records.keepers import conclude, file_that_reaches, settle, start

with lab(3) as c:
    start(c)
    backup = back_up(c)
    files = {node: file_that_reaches(c, [node]) for node in c.nodes}
    paths = {node: job(c.root / node, seed=seed) for seed, node in enumerate(c.nodes)}
    bits = {node: c.calm(path)["bits"] for node, path in paths.items()}
    wrong, began, rounds, restored = [], now(), 0, 0
    while not wrong and now() - began < (60 if CONTROL else 220):
        rounds += 1
        keepers = settle(c)["keepers"]
        commands = [
            c.spawn("records", "restore", backup, "--data", c.data(node), at=node)
            for node in keepers[: 1 if CONTROL else None]
        ]
        for command in commands:
            command.communicate(timeout=90)
        restored += any(command.returncode == 0 for command in commands)
        submits = {
            node: c.spawn("submit", paths[node], "--timeout", 30, file=files[node])
            for node in c.nodes
        }
        answers = {
            node: json.loads(submit.communicate(timeout=60)[0]) for node, submit in submits.items()
        }
        time.sleep(3)
        wrong = wrong_ones(
            c, [(answer["id"], bits[node]) for node, answer in answers.items() if "id" in answer]
        )
    if not restored:
        conclude(f"no restore succeeded in {rounds} rounds", "")
    conclude(
        wrong
        and f"in round {rounds} the commands exited with {[x.returncode for x in commands]}; "
        f"then submit confirmed a job, but {wrong[0]}",
        f"every job was kept, in {rounds} rounds",
    )
