"""Three small listed machines and a large added one run a fit and a gradient, and all four are
lost. The archive is restored once the listed three are back, and the fourth boots 15 s later. Both
jobs had started, and fit the cluster, so they must wait for it and go on. In `control` it boots
first."""

import time

from cases.vault.kit import CONTROL, conclude, job, lab, until

with lab(memory="64MiB") as c:
    c.add("large", "1GiB")
    c.whole()
    keys = {"iterations": 500, "smoothness": 0, "pinned": True, "coarse": False}
    fit = c.submit(job(c.root / "fit", "fit", 0, (128, 128, 24), 200, (1, 1, 1), **keys))
    gradient = c.submit(job(c.root / "gradient", "gradient", 0, (128, 128, 48), 8000, (1, 1, 1)))
    assert until(lambda: c.status(fit)["archive"]["has"].startswith("iteration"))
    assert until(lambda: c.status(gradient)["archive"]["has"] == "the inputs")
    assert [c.status(id)["state"] for id in (fit, gradient)] == ["running"] * 2

    c.destroy()
    c.start(*(c.nodes if CONTROL else c.nodes[:3]))
    code, said, _ = c.records("restore", "--archive")
    assert code == 0 and said["restored"] == 2, said
    time.sleep(15)
    if not CONTROL:
        c.start("large")
    c.whole()
    until(lambda: "queued" not in [c.status(id)["state"] for id in (fit, gradient)])
    refused = [
        s for id in (fit, gradient) if (s := c.status(id))["state"] not in ("running", "done")
    ]
    if refused:
        assert c.records("restore", "--archive")[0] == 0
        c.whole()
        print("after a second restore:", [c.one("status", id)["state"] for id in (fit, gradient)])
    conclude(
        refused
        and f"{len(refused)} of 2 jobs are {refused[0]['state']}: {refused[0]['reason'][:150]}",
        "both jobs waited, and run",
    )
