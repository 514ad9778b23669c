"""As cellars-4, on a quick line, but the bucket's gateway ends each hung write after 12 s with a
504. SIGTERM comes 2 s after the first pack has hung. The preview must be written within the 30 s
that Slurm allows at a preemption. In `control` the writes hang for good."""

import time

import numpy as np
from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit
from cases.vault.kit import conclude

hung = []


def hanging(request):
    if request.command != "PUT" or not (hung or ".pack" in request.path):
        return request.forward()
    hung.append(len(request.body))
    time.sleep(600 if CONTROL else 12)
    return error(504, "GatewayTimeout")


with bucket() as s3:
    x, y, z = 0.25 * np.indices((96, 64, 64))
    noise = np.random.default_rng(0).normal(0, 0.1, x.shape)
    np.save(s3.folder / "times.npy", np.hypot(x / 0.5, np.hypot(y, z) / 0.3) + noise)
    np.save(s3.folder / "guess.npy", 0.25 + noise / 100)
    tissue = {"sigma_l": "guess.npy", "sigma_t": 0.1}
    run = s3.start(write_fit(s3.folder, steps=240, tissue=tissue), "--nodes=3")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 4, 300), s3.said()
    s3.answer = hanging
    assert wait(lambda: hung), s3.said()
    time.sleep(2)
    run.terminate()
    told = time.time()
    preview = s3.folder / "out-preview/result.json"
    wait(lambda: preview.exists() or run.poll() is not None, 150)
    took = time.time() - told
    wait(lambda: run.poll() is not None, 150)
    has = preview.exists() and run.poll() == 3
    print(s3.said()[-700:])
    seen = (
        f"exit code {run.poll()} and preview {has}, {took:.0f} s after SIGTERM, at iteration "
        f"{last_shown(s3.said())}; {len(hung)} writes hung, the first of {hung[0]} bytes"
    )
conclude((not has or took >= 30) and seen, seen)
