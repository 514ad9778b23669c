"""A fit's bucket throttles writes with 503 until one warning is shown. From then on every request
succeeds, but a write takes 12 s. Then SIGTERM comes, with the manual's long notice of 120 s. `run`
must archive the fit's state, and exit with 1. In the control there is no 503."""

import time

from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit

served = []


def slow(request):
    if request.command != "PUT":
        return request.forward()
    if throttles:
        return error(503, "SlowDown")
    time.sleep(12)
    served.append(time.time())
    return request.forward()


with bucket() as s3:
    run = s3.start(write_fit(s3.folder), "--nodes=3")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 2), s3.said()
    throttles, began = not CONTROL, time.time()
    s3.answer = slow
    assert wait(lambda: "warning" in s3.said(), 5 if CONTROL else 60) or CONTROL
    throttles, lasted = False, time.time() - began
    time.sleep(1)
    run.terminate()
    told = time.time()
    wait(lambda: run.poll() is not None, 120)
    took = time.time() - told
    print(s3.said()[-900:])
    code, shown, has = run.poll(), last_shown(s3.said()), evaluations(s3.minio.objects("lab"))
holds = code == 1 and has >= shown
print(
    f"wardens-1 {'holds' if holds else 'FAILS'}: exit code {code}, {took:.0f} s after SIGTERM, at "
    f"iteration {shown}; the archive has {has} evaluations; "
    f"{0 if CONTROL else lasted:.0f} s of 503 ended before the signal, and writes succeeded "
    f"{[round(at - told) for at in served]} s after it"
)
raise SystemExit(not holds)
