"""The leader is paused while researchers submit. They get their ids from the next leader, and
remove their jobs. Over 10 minutes later another job is removed, and the paused machine wakes. No
job may appear that nobody submitted. It takes 11 minutes. `control` wakes the machine after 30
s."""

import contextlib
import logging
import os
import signal
import sys
import threading
import time
from pathlib import Path

import adhex
from cases.harness.cluster import cluster, job

os.environ["ADHEX_ACCEPT"] = "all"
logging.getLogger("adhex").setLevel(logging.ERROR)


def unread_submissions():
    """The sizes of this program's requests that lie unread in a node's socket, and are too long
    for any other call."""
    mine = set()
    for fd in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            mine.add(os.readlink(f"/proc/self/fd/{fd}"))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()][1:]
    ends = {(row[2], row[1]) for row in rows if f"socket:[{row[9]}]" in mine}
    return [
        size
        for row in rows
        if (row[1], row[2]) in ends and (size := int(row[4].split(":")[1], 16)) > 300
    ]


with cluster(3) as c:
    file, client, ids, stop = (
        job(c.root / "job.toml", steps=20),
        adhex.Cluster(c.dir / "cluster.toml"),
        [],
        threading.Event(),
    )
    leader = c.one("status")["leader"]

    def submit():
        while not stop.is_set():
            ids.append(client.submit(file).id)

    threads = [threading.Thread(target=submit) for _ in range(12)]
    for thread in threads:
        thread.start()
    pid = c.pids(leader)[0]
    while True:  # Until a pause falls between a client's first call and its submission.
        time.sleep(0.013)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.03)
        if unread := unread_submissions():
            break
        os.kill(pid, signal.SIGCONT)
    c.kill(leader, number=signal.SIGSTOP)
    stop.set()
    for thread in threads:
        thread.join()
    for id in sorted(ids):
        client.future(id).wait()
        client.future(id).remove()
    assert not client.results() and not client.status()["jobs"]
    print(f"{len(ids)} jobs were submitted, and removed. Unread: {unread}", flush=True)
    time.sleep(30 if "control" in sys.argv else 610)
    for _ in range(3):
        (last := client.submit(file)).wait()
        last.remove()
    c.kill(leader, number=signal.SIGCONT)
    time.sleep(15)
    back = sorted({j["id"] for j in client.results() + client.status()["jobs"]})
name = Path(sys.argv[0]).stem
print(
    f"{name} FAILS: all {last.id} jobs were removed, and when the old leader woke, the jobs "
    f"{back} appeared"
    if back
    else f"{name} holds: no job came back"
)
sys.exit(bool(back))
