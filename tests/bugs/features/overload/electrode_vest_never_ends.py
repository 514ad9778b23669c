"""A forward job with a vest of 252 electrodes and 4,000 samples, 12% of the limit, runs on ten
nodes. There is no fault. It takes a few seconds on one thread, and must end here within 90 s.

With `control` it has one electrode. ELECTRODES, SAMPLES and NODES give other sizes."""

import os

from cases.harness.hosts import lab, now
from cases.tracks.kit import CONTROL, quick_disks, submit_spread, tissue, verdict

NODES = int(os.environ.get("NODES", "10"))
SAMPLES = int(os.environ.get("SAMPLES", "4000"))
ELECTRODES = 1 if CONTROL else int(os.environ.get("ELECTRODES", "252"))

with lab(NODES) as c:
    quick_disks(c)
    c.up()
    path = tissue(
        c.root / "job.json",
        [16 * NODES, 16, 1],
        [NODES, 1, 1],
        SAMPLES,
        [{"stimulus": [{"lo": [0, 0, 0], "hi": [999, 1, 0], "duration": 2, "amplitude": 0.5}]}],
        signals={"positions": [[n % 18 * NODES / 4, n // 18, 20] for n in range(ELECTRODES)]},
        time={"dt": 0.05, "steps": SAMPLES, "trace_interval": 0.05},
    )
    alone = c.calm(path)
    assert alone["rc"] == 0, alone
    took = now() - alone["t0"]
    id = submit_spread(c, path, NODES)
    got = c.result(id, limit=90)
    said = c.status(id) or {}
    logs = "".join(map(c.log, c.nodes))
    verdict(
        "tracks-4",
        got.get("bits") == alone["bits"] and "marked down" not in logs,
        f"one thread took {took:.1f} s. On {NODES} nodes it is {said.get('state')} after "
        f"{now() - got['t0']:.0f} s, in epoch {said.get('epoch')}, and a sound node was marked "
        f"down {logs.count('marked down')} times",
    )
