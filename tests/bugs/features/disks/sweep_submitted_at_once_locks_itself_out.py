"""Eight jobs go to one empty queue at once, as with `xargs -P`. Each has inputs of 16 MiB and a
result of 8, and the disks hold about 85 MiB. Later jobs leave room for the results of earlier ones,
so the first must end. With `control`, each `submit` begins when the last has ended."""

import json
import os
import sys
import time

import numpy as np
from cases.harness.hosts import lab, until
from cases.records.keepers import conclude, start

CONTROL = "control" in sys.argv
os.environ["ADHEX_ACCEPT"] = "all"
SHAPE, TISSUE = [128, 128, 32], {"sigma_l": 0.3, "sigma_t": 0.1, "tau_in": 0.3, "tau_out": 6}


def write_job(number):
    rng = np.random.default_rng(number)
    for name, value in TISSUE.items():
        np.save(c.root / f"{name}{number}.npy", value * rng.uniform(0.9, 1, SHAPE))
    (file := c.root / f"job{number}.json").write_text(
        json.dumps(
            {
                "kind": "forward",
                "grid": {"shape": SHAPE, "spacing": 0.25, "blocks": [4, 4, 1]},
                "time": {"dt": 0.03, "steps": 2, "dense": True},
                "tissue": {name: f"{name}{number}.npy" for name in TISSUE},
                "resources": {"save_every": 0},
                "beat": [
                    {
                        "stimulus": [
                            {"center": [1, 1, 1], "radius": 1.2, "duration": 2, "amplitude": 0.5}
                        ]
                    }
                ]
                * 2,
            }
        )
    )
    return file


with lab(3, disk_mib=512) as c:
    start(c)
    for node in c.nodes:
        c.fill(node, 60)
    files, submits, ended = [write_job(number) for number in range(8)], [], []
    time.sleep(15)  # Until the nodes have told of their room.

    def has_one_ended():
        while files and not (CONTROL and submits and submits[-1].poll() is None):
            submits.append(c.spawn("submit", files.pop()))
        ended.extend(line["id"] for line in c("results")["out"] if "id" in line)
        return ended

    until(has_one_ended, 120, 1)
    status, waiting = until(c.status, 30), [submit for submit in submits if submit.poll() is None]
    for submit in waiting:
        submit.kill()
    assert ended or all("full disk" in node["note"] for node in status["nodes"]), status
    conclude(
        not ended
        and "after 120 s the disks are full, no job has ended, and nothing can be removed. "
        f"{len(status['jobs'])} jobs are confirmed, and {len(waiting)} submissions wait",
        "the first job has ended",
    )
