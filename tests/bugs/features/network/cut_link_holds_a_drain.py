"""Of four machines, h3 can't reach one other, and is drained to be taken out. All its pieces get
three copies on the others, so the drain must end.

In the control the cluster has five machines."""

from cases.harness.hosts import lab, until
from cases.ledger.kit import CONTROL, files
from cases.records.keepers import conclude, finish, start

with lab(5 if CONTROL else 4) as c:
    leader = start(c)["leader"]
    for seed in range(3):
        finish(c, seed)
    assert until(lambda: files(c, ["h3"]), 10)
    c.cut(["h3"], ["h2" if leader == "h1" else "h1"])
    c.one("cluster", "drain", "h3")

    def note():
        return next(
            (n["note"] for n in (c.status() or {}).get("nodes", []) if n["name"] == "h3"), ""
        )

    drained = until(lambda: "drained" in note(), 120, 1)
    left = files(c, ["h3"])
    thrice = left.intersection(*(files(c, [host]) for host in ("h0", "h1", "h2")))
    words = (
        f"h3 is {'drained' if drained else 'not drained after 120 s'}; it has {len(left)} pieces, "
        f"of which {len(thrice)} are on three others; warnings: {until(c.status, 30)['warnings']}"
    )
    conclude(not drained and words, words)
