"""One keeper of three is cut off from the other two, which go on serving. The operator sees no
cluster from there, and restores a backup on it. After that command has ended, a researcher's job
is confirmed and finished by the other two. Then the cut heals. Either `restore` is refused, or
the later job is not confirmed, or it is kept. `control` restores before the cut."""

import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, back_up, records, wrong_ones
from cases.records.keepers import conclude, finish, said, settle, sound, start

with lab(3) as c:
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    lone = next(k for k in c.nodes if k != c.status()["leader"])
    others = [n for n in c.nodes if n != lone]
    if CONTROL:
        restored = records(c, lone, "restore", backup)
        settle(c)
    c.cut([lone], [*others, "ca"])
    time.sleep(6)
    if not CONTROL:
        print("status there:", said(c("status", "--timeout", 4, at=lone, limit=20)))
        restored = records(c, lone, "restore", backup, limit=40)
    print("restore:", restored)
    for seed in (2, 3):
        reply = c("submit", job(c.root / f"job{seed}", seed=seed), limit=30)
        if reply["rc"] == 0 and (result := c.result(reply["out"][-1]["id"], limit=30))["rc"] == 0:
            assert result["saved"]
            jobs.append((reply["out"][-1]["id"], result["bits"]))
    c.heal()
    time.sleep(15)
    until(lambda: sound(c), 60)
    wrong = wrong_ones(c, jobs)
    s = c.status()
    print(
        s and (s["warnings"], s["forgotten"], s["keepers"]),
        {h: [p.name for p in c.data(h).glob("records/set-aside/*")] for h in c.nodes},
    )
    conclude(
        wrong
        and f"restore ended with exit code {restored['rc']}. Jobs {[id for id, _ in jobs[1:]]} "
        f"were confirmed after that. Once the cut healed, {wrong[0]}",
        f"restore ended with exit code {restored['rc']}, and the jobs {[id for id, _ in jobs]} "
        f"came back",
    )
