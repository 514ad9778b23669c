"""As retries-3, but the fit has 400,000 cells, so its packs have megabytes. Its bucket stops
answering writes of packs, and SIGTERM comes 2 s after the first has hung. The preview must be
written within the 30 s that Slurm allows at a preemption. In the control the grid is small."""

import time

import numpy as np
from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit

hung = []


def hanging(request):
    if request.command != "PUT" or not (hung or ".pack" in request.path):
        return request.forward()
    hung.append((time.time(), len(request.body)))
    time.sleep(600)
    return error(504, "GatewayTimeout")


with bucket() as s3:
    shape = (48, 24, 8) if CONTROL else (96, 64, 64)
    x, y, z = 0.25 * np.indices(shape)
    noise = np.random.default_rng(0).normal(0, 0.1, shape)
    np.save(s3.folder / "times.npy", np.hypot(x / 0.5, np.hypot(y, z) / 0.3) + noise)
    np.save(s3.folder / "guess.npy", 0.25 + noise / 100)
    tissue = {"sigma_l": "guess.npy", "sigma_t": 0.1}
    run = s3.start(write_fit(s3.folder, steps=1200 if CONTROL else 240, tissue=tissue), "--nodes=3")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 4, 200), s3.said()
    s3.answer = hanging
    assert wait(lambda: hung), s3.said()
    time.sleep(2)
    assert run.poll() is None, s3.said()
    run.terminate()
    told = time.time()
    wait(lambda: run.poll() is not None, 120)
    took, has = time.time() - told, (s3.folder / "out-preview/result.json").exists()
    print(s3.said()[-900:], [(round(at - told), size) for at, size in hung])
    said = f"at iteration {last_shown(s3.said())}, {took:.0f} s after SIGTERM: exit code "
    said += f"{run.poll()}, preview {has}; the first hung write had {hung[0][1]} bytes"
holds = has and took < 30
print(f"cellars-4 {'holds' if holds else 'FAILS'}: {said}")
raise SystemExit(not holds)
