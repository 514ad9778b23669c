"""A gradient of 64 beats loses its machine in the last forward pass, and a spare takes over. The
machine with the other copy of a checkpoint is paused, and the copies that were made since are lost.
So the job waits 30 s for it near the end of the reverse pass. That machine wakes just after the
wait has ended, while etcd is slow for about 2.5 s, which signals bring about. The job must give its
result. `control` leaves etcd alone. The pieces are on tmpfs, as on very fast disks, and the other
machines have too little memory for the job."""

import functools
import operator
import os
import re
import signal
import sys
import time

from cases.harness.hosts import lab, now, sh, until
from cases.leads.trail import files
from cases.records.keepers import conclude, file_that_reaches, said, settle

STOP, CONT, BEATS, FIRST, SPARE = signal.SIGSTOP, signal.SIGCONT, 64, "h5", "h6"


def send(pids, number):
    for pid in pids if "control" not in sys.argv else []:
        os.kill(pid, number)


def in_last_forward_pass(c, id):
    """Lets the job's machine run for a moment at a time, since a beat is short."""
    assert until(lambda: (c.status(id)["saved_beat"] or 0) >= BEATS - 2, 150, pause=0.01)
    pid = c.pids(FIRST)[0]
    while True:
        os.kill(pid, STOP)
        s = c.status(id, file=file_that_reaches(c, ["h0"]))
        if (s["saved_beat"] == BEATS - 1 and s["saved_step"] >= 800) or s["state"] != "running":
            return s["saved_phase"] == "forward"
        os.kill(pid, CONT)
        time.sleep(0.008)


def attempt(c, file):
    """The job's id, or None if the pieces did not lie as needed."""
    c.start(FIRST)
    keepers, id = settle(c, [*c.nodes[:5], FIRST])["keepers"], c.submit(file)
    caught = in_last_forward_pass(c, id)
    c.kill(FIRST)
    rounds = {
        h: sorted(
            {
                int(m[1])
                for p in files(c, [h])
                if (m := re.match(rf"checkpoint-{id}-.*-state\.(\d+)-", p))
            }
        )
        for h in c.nodes[:5]
    }
    choice = sorted(
        (
            h
            for h in rounds
            if h not in keepers
            and rounds[h]
            and rounds[h][-1] < max(functools.reduce(operator.iadd, rounds.values(), []))
        ),
        key=rounds.get,
    )
    print(caught, rounds, flush=True)
    if not caught or not choice:
        c.one("cancel", id)
        return None
    holder = choice[0]
    states = [p for p in files(c, [holder], f"checkpoint-{id}-1-") if "-state." in p]
    needed = min(states, key=lambda p: int(p.split("-state.")[1].split("-")[0]))
    c.start(SPARE)
    assert until(lambda: files(c, [SPARE], f"checkpoint-{id}-2-"), 30, pause=0.002)
    c.kill(holder, number=STOP)
    for host in set(c.nodes) - {holder, FIRST}:
        (c.data(host) / "pieces-1" / needed).unlink(missing_ok=True)
    s = until(
        lambda: (
            (s := c.status(id, file=file_that_reaches(c, ["h0"])))
            and "a piece of state" in s["note"]
            and s
        ),
        12,
        pause=0.02,
    )
    due = now() + 30
    if not s:
        c.kill(holder, number=CONT)
        c.one("cancel", id)
        return c.kill(SPARE)
    print(s["note"], s["phase"], s["step"], s["epoch"], s["nodes"], flush=True)
    time.sleep(25)
    etcds, leader = [p for h in keepers for p in c.pids(h)[1:]], c.pids(c.status()["leader"])[:1]

    def step():
        return (
            send(leader, STOP),
            send(etcds, CONT),
            time.sleep(0.08),
            send(etcds, STOP),
            send(leader, CONT),
            time.sleep(0.04),
        )

    log = max(c.data(keepers[0]).glob("records/member-*/**/*.wal"))

    def written():
        return log.open("rb").read(4 << 20).count(b"run/")

    time.sleep(due - 0.6 - now())
    send(etcds, STOP)
    time.sleep(1.2)
    before = written()
    for _ in range(8):  # etcd does one write at a time, until its log has the job's next record.
        step()
        if written() > before:
            break
    os.kill(c.pids(holder)[0], CONT)
    until(
        lambda: [p for p in files(c, [SPARE]) if p.startswith(f"precious-{id}-") and "-grad_" in p],
        2,
        pause=0.02,
    )
    time.sleep(0.2)
    step()
    time.sleep(0.2)
    send(etcds, CONT)
    return id


with lab(5) as c:
    for host in (FIRST, SPARE):
        c.nodes.append(c.add_host(host))
    sh("mount", "-t", "tmpfs", "-o", "size=2g", "st", fast := c.disk("cb"))
    for host in c.nodes:
        (fast / host).mkdir()
        c.data(host).mkdir()
        (c.data(host) / "pieces-1").symlink_to(fast / host)
    for host in c.nodes[:5]:
        c.start(host, memory="6MiB")
    settle(c, c.nodes[:5])
    file = c.root / "job.toml"
    file.write_text(
        'kind="gradient"\n[grid]\nshape=[32,32,8]\nspacing=0.25\nblocks=[1,1,1]\n[time]\n'
        "dt=0.03\nsteps=1152\ndense=true\n[tissue]\nsigma_l=0.3\nsigma_t=0.1\n"
        + BEATS
        * "[[beat]]\nobserved=10.0\noffset=0\n"
        "stimulus=[{center=[4,4,1],radius=1.2,duration=2,amplitude=0.5}]\n"
        + "[resources]\nsave_every=128\n"
    )
    id = next(id for _ in range(6) if (id := attempt(c, file)))
    until(lambda: (c.status(id) or {}).get("state") in ("done", "refused"), 60)
    c.start(FIRST)
    settle(c)
    reply, s = c.result(id), c.status(id)
    left = sorted(
        {p.split("-")[4] for h in c.nodes for p in files(c, [h]) if p.startswith(f"precious-{id}-")}
    )
    conclude(
        reply["rc"] != 0
        and f"with every machine and disk back, the job is {s['state']}: '{s['reason']}'. "
        f"`result` gives {said(reply)}. The disks have only {left}",
        f"the result came, after {reply.get('recoveries')}",
    )
