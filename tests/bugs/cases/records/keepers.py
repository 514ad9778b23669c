"""What the cases of the records share. It builds on harness/hosts.py, and needs what that
needs."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from cases.harness.hosts import job, sh, until


def conclude(wrong, right):
    """Prints the last line. `wrong` is false if the product was right."""
    print(f"{Path(sys.argv[0]).stem} " + (f"FAILS: {wrong}" if wrong else f"holds: {right}"))
    sys.exit(bool(wrong))


def grow(c, *hosts):
    """Adds machines as operating.md says: the same cluster.toml, a new name and --address."""
    for host in hosts:
        c.start(c.add_host(host))
        c.nodes.append(host)


def sound(c, nodes=None):
    """The status, if these nodes are up and all keepers serve. There may be more keepers than
    operating.md lists today."""
    nodes, s = nodes or c.nodes, c.status()
    if not s or not set(nodes) <= {n["name"] for n in s["nodes"] if n["state"] == "up"}:
        return None
    if len(nodes) < 3:
        return None if [w for w in s["warnings"] if "yet" in w or "until" in w] else s
    calm = all("false suspicions" in w for w in s["warnings"])
    return s if calm and len(s["keepers"]) >= (5 if len(nodes) >= 16 else 3) else None


def start(c):
    for node in c.nodes:
        c.start(node)
    return settle(c)


def settle(c, nodes=None, limit=60):
    assert until(lambda: sound(c, nodes), limit), ("the cluster did not settle", c.status())
    time.sleep(2)
    return until(lambda: sound(c, nodes), limit)


def finish(c, seed):
    """A job that is done and saved: its id and its bits."""
    id = c.submit(job(c.root / f"job{seed}", seed=seed))
    result = c.result(id)
    assert result["rc"] == 0 and result["saved"], result
    return id, result["bits"]


def said(reply):
    text = (
        reply["out"][-1].get("error", "")
        if reply["out"]
        else reply["err"].strip().splitlines()[-1:]
    )
    return f"exit code {reply['rc']}, {text}"


def why(c):
    """What `adhex status` says while it fails."""
    return said(c("status", "--timeout", 12, limit=30))


def missing(c, jobs, limit=30):
    """What is wrong with the first of these (id, bits) that does not come back."""
    for id, bits in jobs:
        reply = c.result(id, limit=limit)
        if reply.get("bits") != bits:
            return f"job {id} " + ("has other bits" if reply["rc"] == 0 else "gives " + said(reply))


def etcd(c, host, method, body="{}"):
    """A call to the etcd member of a node, with that node's own certificate. Empty if it fails."""
    folder = c.data(host) / "records"
    done = subprocess.run(
        [
            *c.enter(host),
            "curl",
            "-s",
            "-m",
            "2",
            "--noproxy",
            "*",
            "--http1.1",
            "--cacert",
            folder / "trusted-ca.pem",
            "--cert",
            folder / "cert.pem",
            "--key",
            folder / "key.pem",
            "-d",
            body,
            f"https://127.0.0.1:7462/v3/{method}",
        ],
        capture_output=True,
        text=True,
    )
    return json.loads(done.stdout) if done.stdout.startswith("{") else {}


def raft_leader(c, hosts):
    for host in hosts:
        status = etcd(c, host, "maintenance/status")
        if status.get("leader", 0) == status.get("header", {}).get("member_id"):
            return host


def snapshot(c, host):
    c.kill(host, number=signal.SIGSTOP)
    sh("cp", "-a", "--sparse=always", c.data(host), c.root / f"{host}.snapshot")
    c.kill(host, number=signal.SIGCONT)


def roll_back(c, host):
    shutil.rmtree(c.data(host))
    sh("mv", c.root / f"{host}.snapshot", c.data(host))


def stop_with_best_copy_on(c, host):
    """A power cut in which `host` stops last. If it is also the first by name, the restart takes
    its copy."""
    c.kill(*[n for n in c.nodes if n != host], number=signal.SIGSTOP)
    time.sleep(0.5)
    c.kill(*c.nodes)


def flip(c, host, pattern, at=0):
    """Flips one bit of an entry of etcd's database. Its stale copies in free pages get the same
    flip; etcd never reads those."""
    file = max(c.data(host).glob("records/**/snap/db"), key=os.path.getmtime)
    data = bytearray(file.read_bytes())
    places = [found.start() + at for found in re.finditer(pattern, bytes(data))]
    assert places, "the entry was not found"
    for place in places:
        data[place] ^= 1
    file.write_bytes(data)


def drain_until_removed(c):
    """Drains the keeper that is etcd's leader, and returns another keeper just as etcd has
    removed the first. An election follows, so the roster is not changed for up to a second."""
    keepers = settle(c)["keepers"]
    leaver = until(lambda: raft_leader(c, keepers), 10)
    other = next(k for k in keepers if k != leaver)
    member = etcd(c, leaver, "maintenance/status")["header"]["member_id"]
    c.spawn("cluster", "drain", leaver)

    def members():
        return [
            m["ID"] for m in etcd(c, other, "cluster/member/list").get("members", [{"ID": member}])
        ]

    assert until(lambda: member not in members(), 30, pause=0), "the drained keeper was not removed"
    return leaver, other


def file_that_reaches(c, hosts):
    """A cluster file for a client, in which the other nodes have a closed port. Otherwise chance
    picks the node that is asked."""
    text, file = c.file.read_text(), c.root / f"{'-'.join(hosts)}.toml"
    for node in set(c.nodes) - set(hosts):
        text = text.replace(f"{c.ip[node]}:7460", f"{c.ip[node]}:7470")
    file.write_text(text)
    return file
