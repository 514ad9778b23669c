"""Four nodes share a sound link of 4 Mbit/s to their bucket, on which one job's arrays need about a
minute. The archive must catch up in three times that. `control` has a link of 40 Mbit/s.
With `restore`, the link is slow only after the loss of every machine, and the result must come."""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from cases.vault.kit import CONTROL, Lab, free_ports, job, until

sys.path.append("tests/support")
from s3_server import MINIO

RESTORE, SLOW, FAST = "restore" in sys.argv, 500_000, 5_000_000


class Link:
    """A proxy whose connections share `rate` bytes a second. It drops nothing, and never stalls."""

    def __init__(self, target):
        self.target, self.rate, self.free_at, self.bytes = target, FAST, 0, 0
        self.lock, self.port = threading.Lock(), free_ports()
        self.server = socket.create_server(("127.0.0.1", self.port))
        self.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near = self.server.accept()[0]
            far = socket.create_connection(("127.0.0.1", self.target))
            for ends in (near, far), (far, near):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                with self.lock:
                    self.bytes += len(data)
                    due = max(self.free_at, time.monotonic() - 0.1) + len(data) / self.rate
                    self.free_at = due
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def answers(port):
    url = f"http://127.0.0.1:{port}/minio/health/cluster"
    return subprocess.run(["curl", "-sf", "--noproxy", "*", url], check=False).returncode == 0


def story(c, link):
    c.start()
    c.whole()
    rate = FAST if CONTROL else SLOW
    link.rate = FAST if RESTORE else rate
    shape = (160, 160, 96)
    id = c.submit(job(c.root / "job", "forward", shape=shape, steps=20))
    size = 2 * 8 * shape[0] * shape[1] * shape[2]  # the recording, and the map
    limit = 3 * size / SLOW
    digest = c.result(id)
    assert not digest.startswith("exit"), digest
    if RESTORE:
        assert until(lambda: c.status(id)["archive"]["has"] == "the result")
        c.destroy()
        link.rate = rate
        c.start()
        link.bytes = 0
        assert c.records("restore", "--archive")[0] == 0
        got = c.result(id, limit=limit)
        held, seen = got == digest, f"`result` gave {got[-200:]!r}"
    else:
        held = until(lambda: (s := c.status(id)) and s["archive"]["has"] == "the result", limit, 2)
        seen = f"the archive has {c.status(id)['archive']['has'] or 'nothing'}"
    status = c.whole()
    print(*[x for x in c.log(status["leader"]).splitlines() if "archive" in x][:10], sep="\n")
    return held, (
        f"{seen} after the link carried {link.bytes / 1e6:.0f} MB for a job of "
        f"{size / 1e6:.0f} MB; {status['warnings']}"
    )


with tempfile.TemporaryDirectory(prefix="stewards-") as folder, contextlib.ExitStack() as stack:
    root, port = Path(folder), free_ports()
    (root / "s3/bucket").mkdir(parents=True)
    settings = {"ROOT_USER": "tester", "ROOT_PASSWORD": "not-a-secret"}
    settings |= {"UPDATE": "off", "BROWSER": "off"}
    minio = subprocess.Popen(
        [MINIO, "server", "--quiet", "--address", f"127.0.0.1:{port}", root / "s3"],
        env={"HOME": folder, "PATH": os.environ["PATH"]}
        | {f"MINIO_{key}": text for key, text in settings.items()},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    stack.enter_context(minio)
    stack.callback(minio.kill)
    assert until(lambda: answers(port))
    link = Link(port)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ |= {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.port}",
        "AWS_ACCESS_KEY_ID": settings["ROOT_USER"],
        "AWS_SECRET_ACCESS_KEY": settings["ROOT_PASSWORD"],
        "no_proxy": "*",
    }
    c = Lab(root, 4, False, os.environ["ADHEX"], False)
    c.file.write_text('archive = "s3://bucket/lab"\n' + c.file.read_text())
    stack.callback(c.kill)
    held, seen = story(c, link)
print(f"stewards-1 {'holds' if held else 'FAILS'}: {seen}")
sys.exit(not held)
