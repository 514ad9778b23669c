"""Two of three machines are lost. On the survivor the operator runs `accept-loss`, and restores a
backup from before the last change of leader. The archive is sound and all had seen it, so it must
not count as failing. In the control nothing is restored."""

import sys
import time

from cases.vault.kit import CONTROL, job, lab, until

with lab() as c:
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    assert c.records("backup", c.root / "backup")[0] == 0
    first = c.whole()["leader"]
    c.lead_by(*(node for node in c.nodes if node != first))
    for seed in (1, 2):
        c.result(c.submit(job(c.root / f"job{seed}", seed=seed)))
        assert c.catch_up()
        time.sleep(2)
    c.destroy(*c.nodes[1:])
    assert until(lambda: c.records("accept-loss", on="n0")[0] == 0)
    c.whole()
    assert CONTROL or c.records("restore", c.root / "backup", on="n0")[0] == 0
    c.whole()
    c.catch_up(40)
    status = c.status()
behind = status["archive"]["jobs_behind"]
said = [warning for warning in status["warnings"] if "archive" in warning]
print(f"retries-6 {'FAILS' if behind else 'holds'}: {behind} jobs are behind: {said}")
sys.exit(behind > 0)
