"""One node of four is down, and Ana's first job waits for it. Her second fits the other three, but
needs nearly all their memory. Three workers of hers run short jobs, each in a new queue as
`cluster.run` does. The second job must start. In the control there is no first job."""

import itertools
import threading
import time

from cases.crowd.kit import CONTROL, dense_run, end, write
from cases.harness.cluster import cluster


def work(steps):
    short = write(c.root / str(steps), dense_run([64, 64, 32], [1, 1, 1], steps))
    while not over.is_set():
        id = c.one("submit", short, "--queue", f"/own{next(numbers)}")["id"]
        c.until(id, lambda s: s["state"] == "done" or over.wait(0.2), 600)
        ended.append(id)


with cluster(4, "67MiB") as c:
    wide = write(c.root / "wide", dense_run([138, 128, 60], [3, 4, 1], 900_000))
    widest = write(c.root / "widest", dense_run([184, 128, 60], [4, 4, 1], 900_000))
    c.kill("n3")
    time.sleep(10)
    if not CONTROL:
        id = c.one("submit", widest, "--queue", "/first")["id"]
        c.until(id, lambda s: "nodes" in s["waits_for"])
    over, numbers, ended = threading.Event(), itertools.count(), []
    workers = [threading.Thread(target=work, args=[steps]) for steps in (2000, 2900, 4300)]
    try:
        for worker in workers:
            worker.start()
            time.sleep(1.5)
        hers, since = c.one("submit", wide, "--queue", "/second")["id"], time.time()

        def passed():
            return sum(id > hers for id in ended)

        status = c.until(hers, lambda s: s["state"] != "queued" or passed() >= 20, 600)
        count, waited = passed(), time.time() - since
    finally:
        over.set()
        for worker in workers:
            worker.join()
end(
    status["state"] == "queued",
    f"after {waited:.0f} s it is {status['state']} ({status['waits_for']!r}), and {count} later "
    "jobs have ended",
)
