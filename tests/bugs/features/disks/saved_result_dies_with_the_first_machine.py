"""A cluster of one machine has some results, and runs a fit with a mask. Two machines join, whose
disks take 50 ms for a sync. The fit is stopped, and its result says `saved: true`. Then the first
machine is lost for good. The result must outlive it.

In the control the first machine has no earlier results, so its pieces are copied at once."""

from cases.harness.hosts import job, lab, until
from cases.ledger.kit import CONTROL, files, long_fit, three_keepers, without_h0
from cases.records.keepers import conclude, grow, said, start

with lab(1, shim=True) as c:
    start(c)
    for seed in range(0 if CONTROL else 6):
        file = job(c.root / f"old{seed}", shape=(32, 32, 32), steps=20, blocks=(8, 8, 8), seed=seed)
        file.write_text('accept=["all"]\n' + file.read_text())
        assert c.result(c.submit(file), limit=200)["rc"] == 0
    id = long_fit(c, masked=True)
    for host in ("h1", "h2"):
        c.fail(host, "fsync", wait_ms=50)
    grow(c, "h1", "h2")
    assert until(lambda: three_keepers(c), 60)
    assert until(lambda: (s := c.status(id)) and s["epoch"] > 1, 60)
    c.one("stop", id)
    first = c.result(id, limit=200)
    assert first["rc"] == 0, first
    warnings = c.status()["warnings"]
    c.kill("h0")
    single = len(files(c, ["h0"]) - files(c, ["h1", "h2"]))
    print(f"saved: {first['saved']}; {single} pieces are only on h0; warnings: {warnings}")
    if not first["saved"]:
        conclude(False, "the result did not say that it was saved")
    grow(c, "h3")
    others = without_h0(c)
    assert until(lambda: c("cluster", "forget", "h0", file=others)["rc"] == 0, 60)
    second = c.result(id, file=others)
    conclude(
        second.get("bits") != first["bits"]
        and f"the result said `saved: true`, and after the loss of one machine: {said(second)}",
        "the saved result outlived the first machine",
    )
