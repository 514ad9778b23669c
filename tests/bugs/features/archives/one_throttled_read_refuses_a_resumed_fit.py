"""A fit is told to end, and the same command is given again. For one second the bucket answers
reads of packs with 503 SlowDown. The fit must go on. In the control the bucket is not throttled."""

import time

from cases.known.kit import end
from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, last_shown, wait, write_fit

refused = []


def throttled(request):
    is_read = request.command == "GET" and request.path.endswith(".pack")
    if not is_read or (refused and time.time() > refused[0] + 1):
        return request.forward()
    refused.append(time.time())
    return error(503, "SlowDown")


with bucket() as s3:
    job = write_fit(s3.folder, 20)
    first = s3.start(job, "--nodes=2")
    assert wait(lambda: last_shown(s3.said()) >= 3)
    first.terminate()
    assert first.wait(60) == 1, s3.said()
    if not CONTROL:
        s3.answer = throttled
    code = s3.start(job, "--nodes=2").wait(120)
    went_on = code == 0 and "taken from the archive: iteration" in s3.said()
    faults = [f"exit code {code}: {s3.said().splitlines()[-1]}"] * (not went_on)
end(faults, "it went on from the archive")
