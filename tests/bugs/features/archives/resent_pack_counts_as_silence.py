"""A large fit has a bucket behind a slow line, so a pack of its state takes 25 s. SIGTERM comes,
with the manual's long notice of 120 s. The bucket answers one pack with a single 503, as S3 may,
and all else succeeds. `run` must archive the state, and exit with 1. The control has no 503."""

import itertools
import socket
import sys
import time

import numpy as np
from cases.outside.bucket import Relay, bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit
from cases.vault.kit import conclude

LARGE, sizes, answered = 10e6, [], itertools.count()


class SlowLine:
    def __init__(self, file):
        self.file = file

    def __getattr__(self, name):
        return getattr(self.file, name)

    def read(self, size):
        if size < LARGE or not is_slow:
            return self.file.read(size)
        sizes.append(round(size / 1e6))
        body, began = bytearray(), time.time()
        while len(body) < size and (part := self.file.read(min(1 << 16, size - len(body)))):
            body += part
            time.sleep(max(0, began + 25 * len(body) / size - time.time()))
        return bytes(body)


class SlowRelay(Relay):
    def setup(self):
        super().setup()
        self.rfile = SlowLine(self.rfile)


def answer(request):
    if is_slow and len(request.body) >= LARGE and next(answered) == 0 and not CONTROL:
        return error(503, "SlowDown")
    return request.forward()


is_slow = False
with bucket() as s3:
    s3.RequestHandlerClass, s3.answer = SlowRelay, answer
    if CONTROL or "buffered" not in sys.argv:
        s3.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)  # Or it hides the line.
    x, y, z = 0.25 * np.indices((96, 96, 64))
    noise = np.random.default_rng(0).normal(0, 0.1, x.shape)
    np.save(s3.folder / "times.npy", np.hypot(x / 0.5, np.hypot(y, z) / 0.3) + noise)
    np.save(s3.folder / "guess.npy", 0.25 + noise / 100)
    tissue = {"sigma_l": "guess.npy", "sigma_t": 0.1}
    run = s3.start(write_fit(s3.folder, steps=240, tissue=tissue), "--nodes=1")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 3, 200), s3.said()
    is_slow = True
    assert wait(lambda: sizes, 100), s3.said()
    time.sleep(10)
    told = time.time()
    run.terminate()
    wait(lambda: run.poll() is not None, 120)
    print(s3.said()[-700:])
    code, shown, has = run.poll(), last_shown(s3.said()), evaluations(s3.minio.objects("lab"))
    seen = (
        f"exit code {code}, {time.time() - told:.0f} s after SIGTERM, at iteration {shown}; "
        f"the archive has {has} evaluations; packs of {sizes} MB were sent"
    )
conclude((code != 1 or has < shown) and seen, seen)
