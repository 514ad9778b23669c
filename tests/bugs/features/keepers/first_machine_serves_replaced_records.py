"""Of two machines, the keeper is off for repair. The operator restores a backup on the second,
and adds a third. After a power cut all three boot, the repaired one 6 s before the others, while
a researcher's `submit` waits. That job and the earlier ones must be kept. `control` boots the
repaired one 6 s after the others."""

import json
import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import CONTROL, back_up, begin, records, wrong_ones
from cases.records.keepers import conclude, finish, grow, said, sound, start

with lab(2) as c:
    start(c)
    jobs = [finish(c, 1)]
    backup = back_up(c)
    c.kill("h0")
    time.sleep(4)
    if (restored := records(c, "h1", "restore", backup))[
        "rc"
    ] != 0:  # It may first want to hear that the other is gone.
        assert "accept-loss" in said(restored) and records(c, "h1", "accept-loss")["rc"] == 0, (
            restored
        )
        assert records(c, "h1", "restore", backup)["rc"] == 0
    grow(c, "h2")
    jobs.append(finish(c, 2))
    time.sleep(3)
    c.kill("h1", "h2")
    early = ["h1", "h2"] if CONTROL else ["h0"]
    begin(c, *early)
    time.sleep(1)
    waiting = c.spawn("submit", file := job(c.root / "job3", seed=3))
    time.sleep(5)
    asked = c.result(jobs[1][0], limit=5)
    meanwhile = (
        asked["rc"] == 2 and f"while the first machine was alone, `result` gave {said(asked)}. "
    )
    begin(c, *[n for n in c.nodes if n not in early])
    id = json.loads(waiting.communicate(timeout=90)[0].splitlines()[-1])["id"]
    time.sleep(10)
    until(lambda: sound(c), 60)
    wrong = wrong_ones(c, [*jobs, (id, c.calm(file)["bits"])])
    print((s := c.status()) and (s["warnings"], s["forgotten"]))
    conclude(
        (wrong or meanwhile)
        and f"{meanwhile or ''}After job {jobs[1][0]}, submit printed the id {id}; "
        + (wrong[0] if wrong else "all jobs came back"),
        f"jobs {[j[0] for j in jobs]} and {id} came back",
    )
