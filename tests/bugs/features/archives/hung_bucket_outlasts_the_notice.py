"""A fit runs on four nodes, and its bucket has answered no write for 25 s when SIGTERM comes. The
preview must be written within the 30 s that Slurm allows at a preemption. With `gateway`, each
write gets 504 after 5 s. In the control it gets 503 at once."""

import sys
import time

from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit


def failing(request):
    if request.command != "PUT":
        return request.forward()
    if CONTROL:
        return error(503, "ServiceUnavailable")
    time.sleep(5 if "gateway" in sys.argv else 60)
    return error(504, "GatewayTimeout")


with bucket() as s3:
    run = s3.start(write_fit(s3.folder), "--nodes=4")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 2), s3.said()
    s3.answer = failing
    time.sleep(25)
    assert run.poll() is None, s3.said()
    warned = "warning" in s3.said()
    run.terminate()
    told = time.time()
    wait(lambda: run.poll() is not None, 70)
    took = time.time() - told
    has = (s3.folder / "out-preview/result.json").exists()
    print(s3.said()[-600:])
    said = f"at iteration {last_shown(s3.said())}, {took:.0f} s after SIGTERM"
    said += f": exit code {run.poll()}, preview {has}; warned before the signal: {warned}"
holds = has and took < 30
print(f"retries-3 {'holds' if holds else 'FAILS'}: {said}")
raise SystemExit(not holds)
