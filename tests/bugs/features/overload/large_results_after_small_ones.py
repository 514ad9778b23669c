"""A cluster keeps 150 small results, and then 60 with large records: 233 MiB, under a quarter of
its limit. A backup, which reads the records as the scrub and a restart do, must not cost the
keeper's etcd gigabytes. With `control` the small ones come last."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.harness.cluster import cluster, mib
from cases.judge.kit import CONTROL, survey, verdict

with cluster(3) as c:
    batches = [(survey(c.root, 100), 150), (survey(c.root, 450_000), 60)]
    for file, count in batches[::-1] if CONTROL else batches:
        with ThreadPoolExecutor(3) as pool:
            ids = list(
                pool.map(
                    lambda _, file=file: int(c.one("submit", file, limit=300)["id"]), range(count)
                )
            )
        c.one("result", max(ids), "--out", c.root / f"out{count}", limit=300)
    etcd = c.pids("n0")[1]
    peak = before = mib(etcd, "RssAnon")
    backup = c.start("records", "backup", c.root / "records.bak", "--data", c.data("n0"))
    while backup.poll() is None:
        peak = max(peak, mib(etcd, "RssAnon"))
        time.sleep(0.05)
    said = (
        f"a backup of {(c.root / 'records.bak').stat().st_size >> 20} MiB took etcd from "
        f"{before:.0f} to {peak:.0f} MiB"
    )
verdict(peak > 2000 and said, said)
