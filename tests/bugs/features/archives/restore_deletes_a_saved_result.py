"""A fit is removed by mistake, and the operator brings it back with a backup. It ends, and its
result is saved. The operator then restores the set-aside records, to let a colleague fetch a later
job that the first restore forgot. That command lists the fit as forgotten, and says that its arrays
are kept. So going to the fit's records again must give its result. In `control` the fit is only
cancelled."""

import time

from cases.vault.kit import CONTROL, conclude, job, lab, long_fit

with lab(archive=False) as c:
    fit = c.submit(long_fit(c.root / "fit", iterations=12))
    assert c.records("backup", c.root / "records.bak")[0] == 0
    c.one("cancel", fit)
    if not CONTROL:
        c.one("remove", fit)
    later = c.submit(job(c.root / "later"))
    later_digest = c.result(later)

    first = c.records("restore", c.root / "records.bak")[1]
    digest = c.result(fit, limit=120)
    assert "exit" not in digest, digest

    def files():
        return len(list(c.dir.glob(f"nodes/*/data/pieces-1/precious-{fit}-*")))

    time.sleep(5)
    had = files()
    second = c.records("restore", first["set_aside"])[1]
    print("listed as forgotten:", [one["id"] for one in second["forgotten"]])
    assert c.result(later) == later_digest
    time.sleep(45)
    print("status lists:", c.status()["forgotten"], "files of the result:", had, "then", files())
    assert c.records("restore", second["set_aside"])[0] == 0
    back = c.result(fit)
    conclude(back != digest and f"the saved result is gone: {back}", "the result is back")
