"""A gradient that has run for 20 s gets SIGTERM, with minutes of notice. For one second from the
first write, the bucket answers writes with 503 SlowDown, which tells a client to back off and try
again. The archive must get the job's state. In the control the bucket is not throttled."""

import time

from cases.known.kit import end
from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, wait, write_fit

refused = []


def throttled(request):
    if request.command != "PUT" or (refused and time.time() > refused[0] + 1):
        return request.forward()
    refused.append(time.time())
    return error(503, "SlowDown")


with bucket() as s3:
    run = s3.start(write_fit(s3.folder, 0, steps=300_000), "--nodes=2")
    assert wait(lambda: any(name.endswith(".entry") for name in s3.minio.objects("lab")))
    time.sleep(20)
    assert run.poll() is None, s3.said()
    if not CONTROL:
        s3.answer = throttled
    told = time.time()
    run.terminate()
    code = run.wait(120)
    print(s3.said())
    kept = [name for name in s3.minio.objects("lab") if "progress" in name and ".entry" in name]
    fault = f"it gave up after {time.time() - told:.1f} s, with exit code {code} and no step kept"
end([fault] * (not kept), "the archive has the step")
