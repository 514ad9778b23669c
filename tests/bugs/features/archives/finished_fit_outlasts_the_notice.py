"""A fit's bucket stops answering writes. The fit goes on, and finishes. Then SIGTERM comes. Its
result or preview must be written within the 30 s that Slurm allows at a preemption. In the control
the fit has not finished."""

import time

from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit


def hanging(request):
    if request.command != "PUT":
        return request.forward()
    time.sleep(5 if "gateway" in __import__("sys").argv else 60)
    return error(504, "GatewayTimeout")


with bucket() as s3:
    run = s3.start(write_fit(s3.folder, 2000 if CONTROL else 12, steps=600), "--nodes=4")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 1), s3.said()
    s3.answer = hanging
    began = time.time()
    assert wait(lambda: last_shown(s3.said()) >= 12), s3.said()
    time.sleep(8)
    assert run.poll() is None, s3.said()
    run.terminate()
    told = time.time()
    wait(lambda: run.poll() is not None or list(s3.folder.glob("out*/result.json")), 150)
    took, has = time.time() - told, [p.parent.name for p in s3.folder.glob("out*/result.json")]
    print(s3.said()[-900:])
    archived = evaluations(s3.minio.objects("lab"))
holds = bool(has) and took < 30
print(
    f"wardens-2 {'holds' if holds else 'FAILS'}: SIGTERM came {told - began:.0f} s into the "
    "outage; "
    f"{has} was written {took:.0f} s later; the archive has {archived} evaluations"
)
raise SystemExit(not holds)
