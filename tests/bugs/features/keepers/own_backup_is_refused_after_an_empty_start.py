"""Three machines are started once with a wrong, empty --data, as when the manual's relative
`--data data` is given in another working folder. The operator sees that the jobs are missing,
and restarts the nodes in turn on their right folders. No file has been lost, and there is a
backup. The results must come back: by themselves, or after `restore` of the backup, with
--assume-ours if it wants that. `control` leaves out the start on the wrong folders."""

import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, stop, wrong_ones
from cases.records.keepers import conclude, finish, said, sound, start

with lab(3) as c:
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    backup = back_up(c)
    time.sleep(3)
    if not CONTROL:
        stop(c)
        for node in c.nodes:
            c.data(node).rename(c.disk(node) / "right")
        start(c)
    for node in c.nodes:
        stop(c, node)
        if not CONTROL:
            c.data(node).rename(c.disk(node) / "wrong")
            (c.disk(node) / "right").rename(c.data(node))
        begin(c, node)
        time.sleep(2)
        until(lambda: sound(c), 20)

    refusal = ""
    for flags in ([], ["--assume-ours"]):
        if wrong_ones(c, jobs, limit=10):
            reply = records(
                c, (c.status() or {"keepers": c.nodes})["keepers"][0], "restore", backup, *flags
            )
            refusal = said(reply) if reply["rc"] != 0 else ""
            until(lambda: sound(c), 20)
    wrong = wrong_ones(c, jobs)
    conclude(
        wrong and f"{wrong[0]}, with {len(c.pieces('h0'))} files on h0; restore gives {refusal}",
        "the results came back",
    )
