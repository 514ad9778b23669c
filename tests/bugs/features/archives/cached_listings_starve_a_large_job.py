"""Three machines mount one sound archive with sshfs and its defaults, which cache a folder's
listing for 20 s. The file server takes 0.4 MB a second from each. A job with 34 MB of inputs and
results ends, and the cluster is then idle. The archive must catch up. In `control` the mounts cache
no listings. Needs root, /dev/fuse, and Debian's sshfs and openssh-sftp-server."""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import threading
import time

from cases.vault.kit import CONTROL, conclude, job, lab

if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "inside"])

SERVER = shutil.which("sftp-server") or "/usr/lib/openssh/sftp-server"


def relay(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.write(data)
            sink.flush()
            time.sleep(len(data) / 4e5)


def mount(node):
    near, far = socket.socketpair()
    server = subprocess.Popen([SERVER], stdin=subprocess.PIPE, stdout=far)
    threading.Thread(target=relay, args=(far, server.stdin), daemon=True).start()
    words = ["nsenter", "-m", "-t", str(c.running[node].pid), "sshfs", "-f", "-o"]
    words += ["passive" + ",dir_cache=no" * CONTROL, f":{c.server}", c.shared]
    helpers.extend([server, subprocess.Popen(words, stdin=near, stdout=near)])


helpers = []
try:
    with lab(mounts=True) as c:
        for node in c.nodes:
            mount(node)
        for seed in range(10):
            c.result(c.submit(job(c.root / str(seed), seed=seed, steps=40)))
        id = c.submit(job(c.root / "large", shape=(128, 128, 64), steps=40))
        c.result(id)
        began = time.monotonic()
        c.catch_up(200)
        took, status = time.monotonic() - began, c.status()
        size = sum(p.stat().st_size for p in c.server.glob("archive/cluster/*/*/*.pack"))
        seen = f"{status['archive']['jobs_behind']} jobs were behind after {took:.0f} s"
        print(f"{size / 1e6:.0f} MB of packs;", c.entries(id), status["warnings"])
finally:
    for helper in helpers:
        helper.kill()
        helper.wait()
conclude(status["archive"]["jobs_behind"] and seen, seen)
