"""A large machine runs four beats side by side, saves them in the reverse pass, and dies. The
small ones that are left can hold one beat at a time. "A crash loses at most the work done since
the last saved step", so no beat may run its forward pass again."""

from cases.harness.cluster import cluster
from cases.recovery.tools import all_up, job, verdict, wait

with cluster(3, memory="64MiB") as c:
    c.one(
        "cluster", "up", "--dir", c.dir, "--threads", 8, "--memory", "2GiB"
    )  # For nodes that start from now on.
    c.one("cluster", "add-node", "--dir", c.dir)
    c.nodes.append("n3")
    all_up(c)
    path = job(
        c.root / "job.toml",
        shape=(64, 48, 32),
        steps=3000,
        blocks=(1, 1, 1),
        beats=4,
        more="[resources]\nsave_every=256\n",
    )
    path.write_text(path.read_text().replace("dt=0.03", "dt=0.03\ndense=true"))
    id = c.one("submit", path)["id"]
    before = wait(c, id, lambda s: s["saved_phase"] == "reverse" and s["saved_step"] < 2000, 250)
    assert (
        before["state"] == "running" and before["beats_at_once"] == 4 and "n3" in before["nodes"]
    ), before
    c.kill("n3")
    s = wait(c, id, lambda s: s["epoch"] > before["epoch"] and s["saved_phase"] == "forward", 550)
verdict(
    s["state"] == "done",
    f"four beats were saved at reverse step {before['saved_step']} of 3000; "
    + (
        "none began again"
        if s["state"] == "done"
        else f"now beat {s['saved_beat']} is saved at {s['saved_phase']} step {s['saved_step']}"
    ),
)
