"""Ids with a leading 0, as `seq -w` and bash's {010..012} give them, mean the decimal job, or
are refused."""

import sys

from cases.harness.cluster import cluster, job

spelt = str if "control" in sys.argv[1:] else "{:03}".format
bad = []
with cluster(3) as c:
    ids = [
        int(c.one("submit", job(c.root / "job.toml", sigma=0.2 + i / 100))["id"]) for i in range(12)
    ]
    right = c.one("result", ids[11], "--out", c.root / "plain")["digest"]

    code, lines = c("result", spelt(ids[11]), "--out", c.root / "padded")
    if code != 2 and (code != 0 or lines[-1]["digest"] != right):
        bad.append(
            f"`result {spelt(ids[11])}` exits with {code} and writes the result of job "
            f"{lines[-1].get('id')}"
        )

    code, lines = c("results", "--after", spelt(ids[9]))
    if code != 2 and [int(x["id"]) for x in lines] != ids[10:]:
        bad.append(f"`results --after {spelt(ids[9])}` lists {[int(x['id']) for x in lines]}")

    code, _ = c("remove", spelt(ids[9]))
    gone = sorted(set(ids) - {int(x["id"]) for x in c("results")[1]})
    if gone != ([] if code == 2 else [ids[9]]):
        bad.append(f"`remove {spelt(ids[9])}` exits with {code} and deletes job {gone} for good")

print(
    "zero_padded_ids "
    + ("FAILS: " + "; ".join(bad) if bad else "holds: each id meant its own job, or was refused")
)
sys.exit(bool(bad))
