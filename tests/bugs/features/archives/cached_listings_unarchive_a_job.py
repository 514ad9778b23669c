"""Three machines mount one sound archive with sshfs and its defaults, which cache a folder's
listing for 20 s. Once a job shows as archived, others follow. The first must stay archived, and no
mount may be blamed. In `control` the mounts cache no listings. Needs root, /dev/fuse, and Debian's
sshfs and openssh-sftp-server."""

import os
import shutil
import socket
import subprocess
import sys
import time

from cases.vault.kit import CONTROL, conclude, job, lab

if "inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "inside"])

SERVER = shutil.which("sftp-server") or "/usr/lib/openssh/sftp-server"


def mount(node):
    near, far = socket.socketpair()
    helpers.append(subprocess.Popen([SERVER], stdin=far, stdout=far))
    words = ["nsenter", "-m", "-t", str(c.running[node].pid), "sshfs", "-f", "-o"]
    words += ["passive" + ",dir_cache=no" * CONTROL, f":{c.server}", c.shared]
    helpers.append(subprocess.Popen(words, stdin=near, stdout=near))


helpers, behind, blamed = [], 0, set()
try:
    with lab(mounts=True) as c:
        for node in c.nodes:
            mount(node)
        c.result(first := c.submit(job(c.root / "first", steps=40)))
        assert c.catch_up(200)
        for second in range(90):
            if second % 10 == 0:
                c.submit(job(c.root / str(second), seed=1 + second, steps=40))
            time.sleep(1)
            behind += not c.one("status", first)["archive"]["has"]
            blamed |= {text for text in c.one("status")["warnings"] if "mount" in text}
finally:
    for helper in helpers:
        helper.kill()
        helper.wait()
seen = f"the first job was not archived at {behind} of 90 looks; warnings {sorted(blamed)[:1]}"
conclude((behind or blamed) and seen, seen)
