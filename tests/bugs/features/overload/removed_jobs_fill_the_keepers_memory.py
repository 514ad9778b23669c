"""Three loops submit a job with a large record, fetch it and remove it, so at most three jobs
are ever kept. Each node has `--memory 1GiB`, and with its etcd must stay near that. With
`control` the job's record is small."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from cases.harness.cluster import cluster, mib
from cases.harness.hosts import sh
from cases.judge.kit import CONTROL, survey, verdict

with cluster(3, memory="1GiB") as c:
    file = survey(c.root, 5000 if CONTROL else 450_000)

    def once(n):
        id = c.one("submit", file)["id"]
        c.one("result", id, "--out", c.root / f"out{n}")
        shutil.rmtree(c.root / f"out{n}")
        c.one("remove", id)

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(once, range(120)))
    time.sleep(10)
    kept = c.one("status")["jobs"]
    held = [round(mib(c.pids(node)[1], "RssAnon")) for node in c.nodes]
    disk = sh("du", "-sm", c.data("n0") / "records").split()[0]
said = (
    f"after 120 jobs, with {len(kept)} kept, the keepers' etcds hold {held} MiB of memory, and "
    f"records/ has {disk} MiB"
)
verdict(min(held) > 1024 and said, said)
