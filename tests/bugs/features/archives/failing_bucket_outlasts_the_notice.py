"""A fit runs on four nodes, and its bucket has answered 503 for 40 s when SIGTERM comes. The
preview must be written within the 30 s that Slurm allows at a preemption. In the control the
bucket answers 403, which is not repeated."""

import time

from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit


def failing(request):
    if request.command != "PUT":
        return request.forward()
    return error(403, "AccessDenied") if CONTROL else error(503, "ServiceUnavailable")


with bucket() as s3:
    run = s3.start(write_fit(s3.folder), "--nodes=4")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 2), s3.said()
    s3.answer = failing
    time.sleep(40)
    assert run.poll() is None, s3.said()
    run.terminate()
    told = time.time()
    wait(lambda: run.poll() is not None, 240)
    took = time.time() - told
    has = (s3.folder / "out-preview/result.json").exists()
    print(s3.said()[-900:])
    said = f"at iteration {last_shown(s3.said())}, {took:.0f} s after SIGTERM"
    said += f": exit code {run.poll()}, preview {has}"
holds = has and took < 30
print(f"errands-1 {'holds' if holds else 'FAILS'}: {said}")
raise SystemExit(not holds)
