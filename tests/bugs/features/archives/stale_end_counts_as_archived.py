"""A backup is taken while a fit runs, and the fit then ends and is archived. The backup is
restored, so the fit runs again, and its owner cancels that second run. The operator undoes the
restore, and the result is back. `status` says that the archive has the result, and is up to date.
Half a minute later every machine is lost, so the result must come back. `control` lets the second
run finish."""

import time

from cases.vault.kit import CONTROL, conclude, lab, long_fit

with lab() as c:
    first = c.submit(long_fit(c.root / "fit", iterations=12))
    assert c.records("backup", c.root / "records.bak")[0] == 0
    digest = c.result(first)
    assert c.catch_up()
    code, restored, _ = c.records("restore", c.root / "records.bak")
    assert code == 0
    if CONTROL:
        assert c.result(first) == digest
    else:
        assert c.one("cancel", first)["state"] == "cancelled"
    assert c.catch_up()
    time.sleep(5)
    print("in the folder:", c.entries(first))
    assert c.records("restore", restored["set_aside"])[0] == 0
    assert c.result(first) == digest
    time.sleep(30)
    status = c.catch_up()
    assert status and c.status(first)["archive"]["has"] == "the result"
    print("shown:", status["archive"], status["warnings"])
    print(c.bring_back())
    back = c.result(first)
    conclude(
        back != digest and f"the archive was said to have the result {digest}, and gave: {back}",
        "the result is back, with its digest",
    )
