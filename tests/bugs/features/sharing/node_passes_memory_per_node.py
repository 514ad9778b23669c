"""A gradient of four beats with 500,000 electrodes each gets a `memory_per_node` a tenth above
the least that `check` states. If it is refused, the limit is raised by half, up to three times.
It must then end, and no node may pass the limit by more than the 40 MiB and the one block's save
that the manual allows."""

import numpy as np
from cases.harness.cluster import cluster, job, mib
from cases.known.kit import end

with cluster(2, memory="2GiB") as c:
    c.env["ADHEX_ACCEPT"] = "all"
    places = np.random.default_rng(0).uniform(0, 7.75, (500_000, 3))
    np.save(
        c.root / "points.npy", np.column_stack([places, np.linalg.norm(places - 1, axis=1) / 0.4])
    )

    def write(resources):
        beat = (
            '[[beat]]\nobserved="points.npy"\n'
            "stimulus=[{center=[1,1,1],radius=1.2,duration=2,amplitude=0.5}]\n"
        )
        return job(
            c.root / "job.toml",
            shape=(32, 32, 32),
            steps=200,
            observed="points.npy",
            more=3 * beat + f"[resources]\n{resources}\n",
        )

    limit = int(c.one("check", write(""))["least_memory"] * 1.1 / 2)
    for limit in [int(limit * 1.5**n) for n in range(4)]:
        code, lines = c("submit", write(f"memory_per_node={limit}"))
        if code == 0:
            code, lines = c("result", lines[-1]["id"], "--out", c.root / "out", limit=600)
        assert code in (0, 2, 3), c.stderr
        if code == 0:
            break
    peak = max(mib(c.pids(node)[0], "VmHWM") for node in c.nodes)
said = f"exit code {code}; the limit is {limit >> 20} MiB, and a node's peak {peak:.0f} MiB"
end([said] * (code != 0 or peak > limit / 2**20 + 50), said)
