"""A cluster that was made with one machine gets a second, which is then drained, as the manual
allows. The control has three machines, and drains one."""

from cases.racks.kit import CONTROL, fleet, job, until, verdict

NODES = ["n0", "n1", "n2"] if CONTROL else ["n0", "n1"]
with fleet(1) as f:
    for node in NODES:
        f.start(node)
    assert until(lambda: (s := f.status()) and len(s["keepers"]) == len(NODES), 60)
    id = f.one("submit", job(f.root / "a.toml"))["id"]
    f.one("result", id, "--out", f.root / "out")
    f.one("cluster", "drain", "n1")

    def note():
        return f.status(timeout=20)["nodes"][1]["note"]

    drained = until(lambda: note().startswith("drained"), 60, 1)
    forget = f("cluster", "forget", "n1")[0]
    keepers, pieces = f.status()["keepers"], len(f.pieces("n1"))
verdict(
    not drained or forget != 0,
    f"drained: {drained}; n1 has {pieces} pieces; `forget` exits with {forget}; keepers: {keepers}",
)
