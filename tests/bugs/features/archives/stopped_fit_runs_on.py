"""A fit with slow evaluations is told to stop. While it ends, `status` says that the archive is up
to date, and every machine is lost. The restored fit must end at that iteration, and not go on to
its 5,000th. `control` loses the machines after the fit's end has been archived."""

import time

from cases.vault.kit import CONTROL, conclude, lab, long_fit, until

with lab() as c:
    path = long_fit(c.root / "fit")
    path.write_text(path.read_text().replace('"steps": 2000', '"dense": true, "steps": 24000'))
    id = c.submit(path)
    assert until(
        lambda: (
            c.status(id)["archive"]["has"] >= "iteration 1" and len(c.status(id)["history"]) > 1
        ),
        90,
    )
    c.one("stop", id)
    if CONTROL:
        c.result(id)
    time.sleep(1)
    status = c.catch_up()
    at = c.status(id)
    print("shown:", status["archive"], status["warnings"], at["state"], at["archive"])
    print(c.bring_back())
    most = len(at["history"]) + 1
    until(
        lambda: (s := c.status(id)) and (s["state"] == "done" or len(s["history"]) > most + 1), 100
    )
    back = c.status(id)
    conclude(
        len(back["history"]) > most
        and f"it was stopped at iteration {most - 2}, and is {back['state']} at "
        f"{len(back['history']) - 1}",
        f"it is {back['state']} at iteration {len(back['history']) - 1}",
    )
