"""`check` refuses a job that can never fit the cluster, with exit code 2. `submit` must do the
same, whatever the job's size."""

from cases.harness.cluster import cluster, job
from cases.known.kit import end

with cluster(3, memory="128MiB") as c:
    file = job(c.root / "job.toml", shape=(256, 192, 96), steps=400, blocks=(4, 3, 2))
    while len([n for n in c.one("status")["nodes"] if n["state"] == "up"]) < 3:
        pass
    checked, _ = c("check", file)
    submitted, lines = c("submit", file)
    later = (
        c("result", lines[-1]["id"], "--out", c.root / "out", limit=60)[0]
        if submitted == 0
        else None
    )
said = f"exit codes: check {checked}, submit {submitted}, result {later}"
end([said] * (submitted != 2), said)
