"""The records are set back, to a backup of a moment ago, while a job runs. It goes on from its
save. Its `effort` must not be less than the undisturbed run's: every step was computed at least
once."""

from cases.harness.cluster import cluster, job
from cases.known.kit import end

with cluster(3) as c:
    file = job(
        c.root / "job.toml",
        kind="forward",
        shape=(48, 48, 32),
        steps=24000,
        blocks=(3, 2, 1),
        more="[resources]\nsave_every=10000\n",
    )
    file.write_text(file.read_text().replace("dt=0.03", "dt=0.03\ndense=true"))
    id = c.one("submit", file)["id"]
    c.until(id, lambda s: s["saved_step"], limit=150)
    c.one("records", "backup", c.root / "now.bak", "--data", c.data("n0"))
    c.one("records", "restore", c.root / "now.bak", "--data", c.data("n0"))
    result = c.one("result", id, "--out", c.root / "out", limit=150)
steps = result["effort"]["cell_steps"] // result["computed_cells"]
said = (
    f"`effort` counts {steps} of the job's 24000 steps, after "
    f"{[(r['cause'], r['saved_step']) for r in result['recoveries']]}"
)
assert result["recoveries"], "the job had ended before the restore"
end([said] * (steps < 0.98 * 24000), said)
