"""The first request to a sound bucket gets no answer, and every other is answered at once. The
request must be repeated, as 0.4.0 did. In the control it is answered."""

import time

from cases.outside.bucket import bucket
from cases.outside.kit import CONTROL, write_fit

stalls = [] if CONTROL else [60]


def stalling_once(request):
    if stalls:
        time.sleep(stalls.pop())
    return request.forward()


with bucket() as s3:
    s3.answer = stalling_once
    code = s3.start(write_fit(s3.folder, 2, steps=600)).wait(120)
    said = s3.said().splitlines()[-1]
print(f"errands-7 {'FAILS' if code else 'holds'}: exit code {code}: {said}")
raise SystemExit(code != 0)
