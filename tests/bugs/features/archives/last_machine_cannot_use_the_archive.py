"""The archive is away while a job ends, and then two of three machines are lost. The archive is
back, with this cluster's own heads, and the operator runs `accept-loss` on the survivor. That has
the result's last copy, so the archive must catch up. 40 s later the survivor is lost too. In
`control` two machines survive."""

import sys

from cases.vault.kit import CONTROL, job, lab, until

with lab() as c:
    c.result(c.submit(job(c.root / "first")))
    assert c.catch_up()
    c.shared.rename(c.root / "away")
    id = c.submit(job(c.root / "second", seed=1))
    before = c.result(id)

    def pieces(node):
        return {path.name for path in c.data(node).glob("pieces-1/*") if "-" in path.name}

    assert until(lambda: pieces("n0") >= pieces("n1") | pieces("n2")), pieces("n1") - pieces("n0")
    c.destroy(*c.nodes[2 if CONTROL else 1 :])
    (c.root / "away").rename(c.shared)
    if not CONTROL:
        assert until(lambda: c.records("accept-loss", on="n0")[0] == 0)
    c.whole()
    c.catch_up(40)
    status = c.status()
    print(status["archive"], status["warnings"])
    c.kill()
    for node in c.nodes:
        c.data(node).mkdir(exist_ok=True)
    c.bring_back()
    after = c.result(id, limit=20)[:60]
seen = f"{status['archive']['jobs_behind']} jobs stayed behind, and {before} became {after!r}"
print(f"shelves-5 {'holds' if after == before else 'FAILS'}: {seen}")
sys.exit(after != before)
