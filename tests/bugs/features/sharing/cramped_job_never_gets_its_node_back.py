"""Ana's gradient runs on three machines, and Bob's job waits for her memory. One machine is away
for 40 s, so the other two go on with barely enough memory, and recompute far more. The manual says
that they "give the job back once it returns". With `control` Bob submits nothing."""

import time

from cases.crowd.kit import CONTROL, dense_run, end, user, write
from cases.harness.cluster import cluster
from cases.receipts.kit import dense_gradient

LIMIT = 90


def pace(c, id, seconds):
    def step():
        return c.until(id, lambda s: s["stage"] == "reverse")["step"], time.time()

    first, began = step()
    time.sleep(seconds)
    last, ended = step()
    return (first - last) / (ended - began)


with cluster(3, "58MiB") as c:
    ana, bob = user(c, "ana"), user(c, "bob")
    long = write(c.root / "long", dense_gradient([96, 64, 32], [3, 2, 1], 20_000))
    wide = write(c.root / "wide", dense_run([96, 96, 52], [3, 2, 1], 100_000))
    hers = c.one("submit", long, *ana)["id"]
    assert len(c.until(hers, lambda s: s["step"] > 0)["nodes"]) == 3
    if not CONTROL:
        c.until(c.one("submit", wide, *bob)["id"], lambda s: "memory" in s["waits_for"])
    leader = c.until(hers, lambda s: s["saved_phase"] == "reverse", 300)["leader"]
    calm = pace(c, hers, 5)
    c.kill(node := next(n for n in c.nodes if n != leader))
    time.sleep(40)
    c.until(hers, lambda s: len(s["nodes"]) == 2)
    c.up()
    began = time.time()
    status = c.until(hers, lambda s: node in s["nodes"] or time.time() - began > LIMIT)
    waited, later = time.time() - began, pace(c, hers, 10)
    [shown] = [n for n in c.one("status")["nodes"] if n["name"] == node]
end(
    node not in status["nodes"],
    f"{waited:.0f} s after its return, {node} is {shown['state']} with the jobs {shown['jobs']}. "
    f"Ana's is on {status['nodes']}, and makes {later:.1f} steps a second, not {calm:.0f}",
)
