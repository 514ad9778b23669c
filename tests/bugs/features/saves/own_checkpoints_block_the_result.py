"""Three disks have room for a job's inputs and result twice over, but not for all its
checkpoints. "When too few have room, checkpoints are skipped", so the job must end, as it does
with save_every = 0. Needs what harness/hosts.py needs."""

import sys
import time

from cases.harness.hosts import job, lab, until

with lab(3, disk_mib=512) as c:
    c.up()
    for node in c.nodes:
        c.fill(node, 32)
    path = job(
        c.root / "job", shape=(96, 96, 48), steps=1000, blocks=(3, 2, 1), resources="save_every=128"
    )
    path.write_text(
        'accept=["coarse-grid","unreached-tissue"]\n'
        + path.read_text().replace("dt=0.03", "dt=0.03\ndense=true")
    )
    time.sleep(2)
    id = c.submit(path)
    computed = until(
        lambda: (
            (s := c.status(id))
            and (
                (s["state"] != "queued" and s["state"] != "running")
                or (s["phase"] == "reverse" and s["step"] == 0)
            )
        ),
        400,
    )
    assert computed or c.status(id)["state"] == "queued", "it was too slow to tell"
    until(lambda: (s := c.status(id)) and s["state"] != "running", 45)
    s = until(lambda: c.status(id), 20)
    held = [
        sum(f.stat().st_size for f in c.data(n).glob("pieces-1/checkpoint-*")) >> 20
        for n in c.nodes
    ]
done = s["state"] == "done"
print(
    f"own_checkpoints_block_the_result {'holds' if done else 'FAILS'}: the job is {s['state']} "
    f"at {s['phase']} step {s['step']}; "
    f"its own checkpoints take {held} MiB of 32. {s['note'][:110]}"
)
sys.exit(not done)
