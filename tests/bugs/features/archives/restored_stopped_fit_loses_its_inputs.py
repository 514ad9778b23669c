"""0.4.0 has archived a stopped fit. Every machine is lost, and this release restores the sound
archive. `rerun` must find the fit's inputs, and the archive must catch up. In the control the fit
ends by itself."""

import sys

from cases.operator.ops import old_program
from cases.vault.kit import ADHEX, CONTROL, job, lab, until

with lab(program=old_program("829d7477")) as c:
    keys = {"iterations": 12 if CONTROL else 5000, "smoothness": 0, "pinned": True}
    fit = c.submit(job(c.root / "fit", "fit", 0, (20, 16, 4), 700, (1, 1, 1), **keys))
    assert until(lambda: (s := c.status(fit)) and len(s["history"]) > 10)
    if not CONTROL:
        c.one("stop", fit)
    before = c.result(fit)
    assert until(lambda: c.status(fit)["archive"]["has"] == "the result") and c.catch_up()
    c.program = ADHEX
    c.bring_back()
    assert c.result(fit) == before
    c.catch_up(25)
    status = c.status()
    code, said, _ = c("rerun", fit, limit=30)
behind = status["archive"]["jobs_behind"]
holds = code == 0 and not behind
print(
    f"retries-5 {'holds' if holds else 'FAILS'}: rerun exits with {code}: {said}; {behind} jobs "
    f"are behind; warnings: {status['warnings']}"
)
sys.exit(not holds)
