"""A check fails while the job's archive is away. The leader is killed, the archive returns, and
then all machines are lost. The next run must not resume from a step that was saved before the
check. Two bits of a table of cells are flipped, since a check that shows only one spares the saves.
The control spares the leader. It needs the right to trace its own nodes."""

import json
import re
import signal
import struct
import time

from cases.cellars.heap import places_of
from cases.harness import jobs
from cases.harness.cluster import cluster
from cases.harness.memory import flip, stopped
from cases.suspects.kit import CONTROL, archived_run, has_saved_beat, until, verdict

ROWS = b"".join(struct.pack("iiQ", 0, 32, row * 32) for row in range(500, 600))


def archived_steps():
    return max((int(f.name.split("-")[5]) for f in archive.glob("*/progress-*.entry")), default=0)


with cluster() as c:
    archive, job = c.root / "archive", c.root / "job.json"
    keys = {
        "kind": "forward",
        "accept": ["all"],
        "grid": {"shape": [96, 96, 32], "spacing": 0.25, "blocks": [3, 2, 1]},
        "time": {"dt": 0.01, "steps": 200_000, "dense": True},
        "tissue": {"sigma_l": 0.28, "sigma_t": 0.12},
        "beat": [{"stimulus": [jobs.ball([1, 1, 1])]}],
        "resources": {"save_every": 400},
    }
    job.write_text(json.dumps(keys))
    process, id = archived_run(c, job, "--archive-every=0")
    time.sleep(30)
    status, leader = c.one("status", id), c.one("status")["leader"]
    suspect = archived_steps()
    archive.rename(c.root / "away")
    archive.touch()
    pid = c.pids(next(node for node in status["nodes"] if node != leader))[0]
    with stopped(pid):
        # Byte 8 has the low bits of a row's offset. They differ by table, lest the flips cancel.
        for number, place in enumerate(places_of(pid, re.escape(ROWS))):
            flip(place + 3, pid, bits=3 << number % 4)
    status = c.until(id, lambda said: said["recoveries"], 30)
    print(status["recoveries"], status["archive"]["warnings"])
    if not CONTROL:
        c.kill(leader)
        assert c.up()[0] == 0
    archive.unlink()
    (c.root / "away").rename(archive)
    until(lambda: list(archive.glob("*/*.distrust")), 8)
    status = c.one("status", id)
    assert status["step"] < suspect, f"the job has passed step {suspect} again: {status}"
    process.kill()
    c.kill(*c.nodes)
    with cluster() as new:
        archive.rename(new.root / "archive")
        process, id = archived_run(new, job)
        status = new.until(id, has_saved_beat(0))
        process.send_signal(signal.SIGKILL)
verdict(
    bool(status["archive"]["taken_up"]) and status["saved_step"] >= suspect,
    f"step {suspect} was archived before the check failed; the next run has {status['archive']}",
)
