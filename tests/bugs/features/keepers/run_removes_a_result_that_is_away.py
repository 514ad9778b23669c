"""`cluster.run(job, queue=...)` waits behind another job, and its own is done and saved. After a
power cut, two machines that are no keepers start before their disks are mounted. The job ahead
ends, and `run` raises, since it can't fetch the result. The operator then mounts the disks. The
manual says that `run` keeps a result that can't be delivered, and that a job is refused only
until a copy returns. So the result must come back. `control` waits with
`cluster.submit(...).result()` instead."""

import contextlib
import shutil
import signal
import subprocess
import sys
import time

from cases.harness.hosts import job, lab, until
from cases.leads.trail import files
from cases.records.keepers import conclude, said, settle, start

CALL = (
    "cluster.submit(sys.argv[2], queue='q').result()"
    if "control" in sys.argv
    else "cluster.run(sys.argv[2], queue='q')"
)

with lab(7) as c:
    keepers = start(c)["keepers"]
    slow = c.root / "slow.toml"
    slow.write_text(
        'kind="forward"\n[grid]\nshape=[48,48,48]\nspacing=0.25\nblocks=[1,1,1]\n[time]\n'
        "dt=0.03\nsteps=900000\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
        "[[beat]]\nstimulus=[{center=[6,6,2],radius=1.2,duration=2,amplitude=0.5}]\n"
        "[resources]\nsave_every=0\n"
    )
    ahead = c.submit(slow, "--queue", "q")
    id, file = int(ahead) + 1, job(c.root / "job", shape=(64, 64, 16), blocks=(4, 4, 1), steps=2000)
    caller = subprocess.Popen(
        [
            *c.enter("ca"),
            sys.executable,
            "-c",
            f"import adhex, sys\ncluster = adhex.Cluster(sys.argv[1])\n{CALL}",
            c.file,
            file,
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    assert until(lambda: (c.status(id) or {}).get("state") == "done", 90, pause=0.05), c.status()
    c.kill(*c.nodes)

    def result(hosts):
        return files(c, hosts, f"precious-{id}-")

    before = result(c.nodes)
    LATE = min(
        ([h for h in c.nodes if name in result([h])] for name in before - result(keepers)), key=len
    )
    print(f"a piece of the result is only on {LATE}")
    for host in LATE:
        c.data(host).rename(c.root / f"{host}.unmounted")
    for host in c.nodes:
        c.start(host)
    # The cluster now warns of that result, so it does not settle.
    assert until(lambda: (c.status(id) or {}).get("state") == "refused", 60), c.status()
    c.one("cancel", ahead)
    with contextlib.suppress(subprocess.TimeoutExpired):
        caller.wait(30)
    c.kill(*LATE, number=signal.SIGTERM)
    for host in LATE:
        shutil.rmtree(c.data(host))
        (c.root / f"{host}.unmounted").rename(c.data(host))
        c.start(host)
    settle(c)
    time.sleep(5)
    words = caller.communicate(timeout=60)[0].strip().splitlines()
    print(words[-3:])
    reply = c.result(id)
    conclude(
        caller.returncode
        and reply["rc"] != 0
        and f"run raised '{words[-1]}'. With every disk back, `result {id}` gives {said(reply)}, "
        f"and {len(result(c.nodes))} of its {len(before)} pieces are left",
        "the result came back with the disks",
    )
