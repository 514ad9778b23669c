"""Other files leave each disk 8 MiB, and a gradient's arrays have 10 MB each. The job computes,
and must then wait to write its result. Every node and link is sound, so once the disks have room
again, it must end without having computed anything again.

In the control the disks get room as soon as the job waits."""

import json

from cases.harness.hosts import lab, until
from cases.ledger.kit import CONTROL, sheet
from cases.records.keepers import conclude, start

with lab(3, disk_mib=768) as c:
    start(c)
    file = sheet(c.root / "job.toml", "gradient", (128, 128, 80), (1, 1, 1), 48)
    file.write_text('accept=["all"]\n' + file.read_text())
    assert c.result(c.submit(file), limit=200)["rc"] == 0  # Its inputs are on the disks now.
    assert until(lambda: len({len(c.pieces(node)) for node in c.nodes}) == 1, 30)
    id = c.submit(file)
    # A job that has not begun would wait in its queue.
    assert until(lambda: (s := c.status(id)) and s["state"] == "running", 30, 0.02)
    for node in c.nodes:
        c.fill(node, leave_mib=8)
    assert until(lambda: (s := c.status(id)) and s["stage"] == "finishing", 120)
    until(lambda: (s := c.status(id)) and s["epoch"] > 3, 0 if CONTROL else 90)
    notes = [node["note"] for node in until(c.status, 30)["nodes"]]
    for node in c.nodes:
        c.unfill(node)
    c.one("result", id, "--out", c.root / "out", limit=200)
    back = [
        (each["cause"], each["saved_phase"], each["saved_step"])
        for each in json.loads((c.root / "out/result.json").read_text())["recoveries"]
        if "can't reach the disks" in each["cause"]
    ]
    conclude(back and f"the job went back for {back}; the nodes' notes: {notes}", "it waited")
