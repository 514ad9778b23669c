"""Ana queues 20 ultrasound surveys: 64 shots of 16 elements with one wavelet. The machines have
2 GiB. Each job is within every limit."""

import json
import time

import numpy as np
from cases.access.lab import can_work, small_machines, start_again, user, verdict
from cases.harness.cluster import cluster, mib

shots = [
    {
        "receivers": [[30, 15, 0]],
        "stimulus": [
            {
                "center": [1 + shot / 4, 2 + element, 0],
                "radius": 0.1,
                "amplitude": 1,
                "wavelet": "chirp.npy",
            }
            for element in range(16)
        ],
    }
    for shot in range(64)
]
JOB = {
    "kind": "forward",
    "accept": ["coarse-grid", "coarse-step"],
    "model": {"name": "acoustic"},
    "beat": shots,
    "grid": {"shape": [512, 512, 1], "spacing": 0.25, "blocks": [2, 2, 1]},
    "time": {"dt": 4e-5, "steps": 16_000},
}

with cluster(3, memory="1600MiB") as c, small_machines(c, 2048) as killed:
    ana, ben = user(c, "ana"), user(c, "ben")
    np.save(c.root / "chirp.npy", np.sin(1e-6 * np.arange(16_000) ** 2))
    (c.root / "job.json").write_text(json.dumps(JOB))
    leader, sizes = c.one("status")["leader"], []
    while (
        len(sizes) < 20
        and not killed
        and c("submit", c.root / "job.json", "--timeout", 30, *ana, limit=90)[0] == 0
    ):
        sizes.append(round(mib((c.pids(leader) or [0])[0])))
    assert sizes, c.stderr
    print("the leader's MiB after each job:", sizes)
    for _ in range(2 * bool(killed)):
        time.sleep(10)
        start_again(c)
    works = can_work(c, ben)
verdict(
    "queued_surveys_kill_every_leader",
    (killed or not works or len(sizes) < 20)
    and f"{len(sizes)} of 20 jobs are taken; nodes that pass 2 GiB and are killed: {killed}, "
    f"with two restarts; another user {'can' if works else 'cannot'} work",
    f"the leader has {sizes[-1]} MiB after {len(sizes)} jobs",
)
