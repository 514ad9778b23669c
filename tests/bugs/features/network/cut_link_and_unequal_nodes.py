"""One node is large, and the job fits only with it and one small node, whichever. The link from
the large node to one small node is cut. Two other small nodes are up and reach it, so the job
must end. With `control` the large node has the last name, and not the first."""

from cases.harness.hosts import lab, until
from cases.network.net import CONTROL, brief, plain, start, verdict, watch

with lab(6) as c:
    large, small = ("h5", "h3") if CONTROL else ("h3", "h5")
    for node in c.nodes:
        start(
            c,
            node,
            memory="96MiB" if node == large else "16MiB" if node in ("h3", "h4", "h5") else "1MiB",
        )
    assert until(c.whole, 60)
    path = plain(c.root / "job.toml", steps=400)
    calm = c.result(c.submit(path), limit=60)
    assert calm["rc"] == 0, calm
    c.cut([large], [small])
    id = c.submit(path)
    s = watch(c, id, lambda s: False, 75)
    verdict(
        s["state"] == "done" and c.result(id).get("bits") == calm["bits"],
        f"{brief(s)}; {c.status()['warnings']}",
    )
