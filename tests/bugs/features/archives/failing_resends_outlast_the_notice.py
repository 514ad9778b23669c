"""A fit has a bucket behind a line on which a pack of its state takes 10 s. The bucket then fails
for good: its gateway takes each request, and answers 503. SIGTERM comes 2 s after the first pack
has been refused. The preview must be written within the 30 s that Slurm allows at a preemption.

In `control` the line is quick."""

import socket
import time

import numpy as np
from cases.outside.bucket import Relay, bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit
from cases.vault.kit import conclude

LARGE, SECONDS, refused = 5e6, 10, []


class SlowLine:
    def __init__(self, file):
        self.file = file

    def __getattr__(self, name):
        return getattr(self.file, name)

    def read(self, size):
        if size < LARGE or not fails or CONTROL:
            return self.file.read(size)
        body, began = bytearray(), time.time()
        while len(body) < size and (part := self.file.read(min(1 << 16, size - len(body)))):
            body += part
            time.sleep(max(0, began + SECONDS * len(body) / size - time.time()))
        return bytes(body)


class SlowRelay(Relay):
    def setup(self):
        super().setup()
        self.rfile = SlowLine(self.rfile)


def answer(request):
    if fails and len(request.body) >= LARGE:
        refused.append(time.time())
    return error(503, "ServiceUnavailable") if refused else request.forward()


fails = False
with bucket() as s3:
    s3.RequestHandlerClass, s3.answer = SlowRelay, answer
    s3.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)  # Or it hides the line.
    x, y, z = 0.25 * np.indices((96, 96, 64))
    noise = np.random.default_rng(0).normal(0, 0.1, x.shape)
    np.save(s3.folder / "times.npy", np.hypot(x / 0.5, np.hypot(y, z) / 0.3) + noise)
    np.save(s3.folder / "guess.npy", 0.25 + noise / 100)
    tissue = {"sigma_l": "guess.npy", "sigma_t": 0.1}
    run = s3.start(write_fit(s3.folder, steps=240, tissue=tissue), "--nodes=1")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 3, 200), s3.said()
    fails = True
    assert wait(lambda: refused, 100), s3.said()
    time.sleep(2)
    told = time.time()
    run.terminate()
    preview = s3.folder / "out-preview/result.json"
    wait(lambda: preview.exists() or run.poll() is not None, 150)
    took = time.time() - told
    wait(lambda: run.poll() is not None, 150)
    has = preview.exists() and run.poll() == 3
    print(s3.said()[-700:])
    seen = (
        f"exit code {run.poll()} and preview {has}, {took:.0f} s after SIGTERM, at iteration "
        f"{last_shown(s3.said())}; the archive has {evaluations(s3.minio.objects('lab'))} "
        f"evaluations; {len(refused)} packs were refused"
    )
conclude((not has or took >= 30) and seen, seen)
