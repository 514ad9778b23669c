"""Lost disks take an input of Ana's gradient, and its saved step. It shows as `refused`, and gives
way to Bob's long line of jobs. Ana sends the input again, by submitting the same job.

Her first job "resumes when a copy returns", so it must no longer show as refused. With `control`
the saved step is not lost."""

import time

import numpy as np
from cases.crowd.kit import CONTROL, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient

SHAPE = [64, 64, 32]

with cluster(3, "128MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    job = dense_gradient(SHAPE, [3, 2, 1], 3000) | {"resources": {"save_every": 1}}
    job["tissue"]["sigma_l"] = np.random.default_rng(1).uniform(0.25, 0.3, SHAPE)
    path = write(c.root / "hers", job)
    hers = c.one("submit", path, *ana)["id"]
    c.until(hers, lambda s: (s.get("saved_step") or 0) > 0, 60)
    c.kill(*c.nodes)
    pieces = [file for node in c.nodes for file in c.data(node).glob("pieces-1/**/*")]
    lost = next(file.name for file in pieces if file.name.startswith("input-"))
    for file in pieces:
        is_save = file.is_file() and not file.name.startswith("input-")
        if file.name == lost or (is_save and not CONTROL):
            file.unlink()
    c.up()
    c.until(hers, lambda s: s["state"] == "refused", 60)
    his = write(c.root / "his", dense_gradient(SHAPE, [3, 2, 1], 1500))
    line = [c.one("submit", his, *bob)["id"] for _ in range(30)]
    c.until(line[0], lambda s: s["state"] != "queued", 60)
    again = c.one("submit", path, *ana)["id"]
    began = time.time()
    while (status := c.one("status", hers))["state"] == "refused" and time.time() - began < 40:
        time.sleep(0.5)
    other = c.one("status", again)["state"]
end(
    status["state"] == "refused",
    f"{time.time() - began:.0f} s after its input came back, the job is {status['state']} and "
    f"waits for {status['waits_for']!r}. The later job with that input is {other}",
)
