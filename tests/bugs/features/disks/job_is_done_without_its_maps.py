"""A gradient writes its maps as its reverse pass begins. Just then only two disks of six have room,
and those two machines are lost for good. The job's own node is sound, and has the maps in memory.
The other disks get room again. The job must not be `done` until its result is on two machines.

In the control the two are lost in the forward pass, before the maps are written."""

from cases.harness.hosts import lab, now, until
from cases.ledger.kit import CONTROL, files, sheet
from cases.records.keepers import conclude, said, settle

with lab(6, shim=True) as c:
    for node in c.nodes:
        c.start(node, memory="1GiB" if node == "h0" else "1MiB")  # Only h0 gets blocks.
    lost = sorted(set(c.nodes) - set(settle(c)["keepers"]) - {"h0"})[:2]
    others = [node for node in c.nodes if node not in lost]
    for node in others:
        c.fail(node, "write", 28)
    more = "[resources]\nsave_every=128"
    id = c.submit(sheet(c.root / "job.toml", "gradient", (64, 64, 32), (1, 1, 1), 9000, more=more))
    phase = "forward" if CONTROL else "reverse"
    assert until(lambda: (s := c.status(id)) and s["saved_phase"] == phase, 300, 0.05)
    assert CONTROL or until(lambda: all(files(c, [n], "precious") for n in lost), 30, 0.05)
    c.kill(*lost)
    for node in others:
        c.fail(node)
    for node in lost:
        assert until(lambda node=node: c("cluster", "forget", node)["rc"] == 0, 30)
    began = now()
    assert until(lambda: c.status(id), 30)["state"] == "running"

    def listed():
        return next((j for j in (c.status() or {}).get("jobs", []) if j["released"]), None)

    ended = until(listed, 400, 0.05)
    seconds, result = now() - began, c.result(id)
    conclude(
        result["rc"] != 0
        and f"{seconds:.0f} s after the loss the job was released as {ended['state']}, and "
        f"`result` gives {said(result)}",
        "the job's result can be had",
    )
