"""A 32nd node joins, and then reaches only the leader and the clients, as behind a wrong route.
A job of a tenth of a second is put on it, and must end within two minutes. With `control` the
node is cut from the leader too, which is the worse fault."""

from cases.harness.hosts import lab, until
from cases.network.net import CONTROL, brief, plain, start, up, verdict, watch

# Names that sort first, so that the job goes there, and that follow the leader in the store's ring.
NAMES = {"h0": "a91", "h1": "a296", "h2": "a762", "h3": "a70", "h4": "a992"}

with lab(31) as c:
    leader = up(c)["leader"]
    start(c, island := c.add_host(NAMES[leader]))
    assert until(lambda: c.whole([*c.nodes, island]), 30)
    calm = c.result(
        c.submit(
            path := plain(
                c.root / "job.toml", kind="forward", shape=(16, 16, 16), blocks=(1, 1, 1), steps=400
            )
        )
    )
    c.cut([island], [n for n in c.nodes if CONTROL or n != leader])
    id = c.submit(path)
    s = watch(c, id, lambda s: False, 120)
    verdict(
        s["state"] == "done" and c.result(id).get("bits") == calm["bits"],
        f"{island} was cut off: {brief(s)}, {s['warnings']}; the cluster's warnings: "
        f"{c.status()['warnings']}",
    )
