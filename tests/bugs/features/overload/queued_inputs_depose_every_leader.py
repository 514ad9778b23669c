"""A researcher queues a sweep of jobs that share their recordings. Nothing fails. Five minutes
later, nodes begin to ask whether the inputs are garbage. There may be one new leader at most, so
a lease that grows until the count fits in it is not enough."""

import logging
import re
import time
from concurrent.futures import ThreadPoolExecutor

import adhex
import numpy as np
from cases.harness.cluster import cluster, job
from cases.store.shop import CONTROL, verdict

SHAPE, JOBS, WATCH = (32, 32, 32), 400, 100
BEATS, BLOCKS = (
    (1, [2, 2, 2]) if CONTROL else (16, [8, 8, 8])
)  # The control has as many jobs, and each names few pieces.
logging.getLogger("adhex").setLevel(logging.ERROR)


def logged(c, words):
    return sum(
        len(re.findall(words, (c.data(node).parent / "log").read_text())) for node in c.nodes
    )


with cluster(3, "2GiB") as c:
    c.one("user", "add", "ada", "--out", c.root / "ada.toml")
    ada, began = adhex.Cluster(c.root / "ada.toml"), time.time()
    recorded = 1.0 + 2 * (np.indices(SHAPE)[0] // 4)
    beats = [
        {
            "observed": recorded,
            "stimulus": [
                {"center": [1, 1, 1 + 0.25 * beat], "radius": 1.2, "duration": 2, "amplitude": 0.5}
            ],
        }
        for beat in range(BEATS)
    ]
    for _number in range(3):  # These keep the cluster busy.
        ada.submit(job(c.root / "long.toml", "forward", (40, 40, 40), 10_000_000, (1, 1, 1)))

    def submit(number):
        return time.time() < began + 240 and ada.submit(
            {
                "kind": "gradient",
                "accept": ["clock"],
                "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": BLOCKS},
                "time": {"dt": 0.03, "steps": 4000 * 16 // BEATS},
                "tissue": {
                    "sigma_l": 0.2 + 1e-4 * number + 1e-3 * (np.indices(SHAPE)[0] // 16),
                    "sigma_t": 0.1,
                },
                "beat": beats,
            }
        )

    with ThreadPoolExecutor(3) as pool:
        queued = sum(map(bool, pool.map(submit, range(JOBS))))
    time.sleep(max(0, began + 290 - time.time()))

    def counts():
        return np.array(
            [logged(c, words) for words in ("leads in term", "It is marked down", "ends epoch")]
        )

    before, since, slowest, unanswered = counts(), time.time(), 0, 0
    while time.time() < since + 10 + WATCH:
        asked = time.time()
        code, _ = c("status", 1, limit=40)
        slowest, unanswered = max(slowest, time.time() - asked), unanswered + (code != 0)
        time.sleep(2)
    leaders, down, epochs = counts() - before
    seen = (
        f"{queued} jobs were queued. In the first {since - began:.0f} s there were {before[0]} "
        f"leaders and {before[1]} false deaths. In the next {time.time() - since:.0f} s there "
        f"were {leaders} new leaders, "
        f"{down} false deaths and {epochs} broken epochs; `status` took up to {slowest:.0f} s, "
        f"and failed {unanswered} times"
    )
verdict("queued_inputs_depose_every_leader", seen if leaders > 1 or unanswered else None, seen)
