"""A small fit of conductivities and fibres in 4,096 regions, which is the limit, on 64 blocks.
No node may take more than its machine has, of which `--memory` is 80%. The job may also be
refused at once, or wait for memory.

With `control` there are 16 regions."""

import numpy as np
from cases.core.kit import CONTROL
from cases.harness.cluster import cluster, mib
from cases.recovery.tools import job, status, verdict, wait

MEMORY, SHAPE, REGIONS = 500, (128, 128, 16), 16 if CONTROL else 4096

with cluster(3, memory=f"{MEMORY}MiB") as c:
    x, y, z = np.indices(SHAPE) // 4
    np.save(c.root / "regions.npy", (((x * 32 + y) * 4 + z) % REGIONS).astype(np.int32))
    path = job(
        c.root / "job.toml",
        "fit",
        SHAPE,
        100,
        (8, 8, 1),
        more='[fit]\nparameters=["sigma_l","sigma_t","fibres"]\n'
        'bounds={sigma_l=[0.05,0.4],sigma_t=[0.02,0.2]}\niterations=2\nregions="regions.npy"\n'
        "pinned=true\n",
    )
    path.write_text(path.read_text().replace('"coarse-grid","unreached-tissue"', '"all"'))
    code, lines = c("submit", path)
    if code == 2:
        verdict(True, "the job is refused: " + lines[-1]["error"])
    id, planned = lines[-1]["id"], 0

    def peak():
        return max(mib(p, "VmHWM") for n in c.nodes for p in c.pids(n)[:1])

    s = wait(c, id, lambda s: s["nodes"], 30)
    planned = max(n["reserved_memory"] for n in status(c)["nodes"]) >> 20
    s = wait(c, id, lambda s: peak() > 3 * MEMORY, 120)
    took = peak()
verdict(
    took <= MEMORY / 0.8,
    f"a node with {MEMORY} MiB for jobs, of which {planned} were planned, took {took:.0f} MiB. "
    f"The fit is {s['state']}",
)
