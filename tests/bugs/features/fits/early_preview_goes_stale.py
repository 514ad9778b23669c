"""A fit with `save_every = 0` has a bucket whose gateway ends each write after 12 s with a 504. It
is told to end. `run` must exit with 3, and leave the fit's last iteration in `out-preview`. In
`control` the bucket fails at once, so no preview is written early."""

import json
import re
import time

from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, wait, write_fit
from cases.vault.kit import conclude

hung = []


def failing(request):
    if request.command != "PUT" or not (hung or ".pack" in request.path):
        return request.forward()
    hung.append(request.path)
    time.sleep(0 if CONTROL else 12)
    return error(403, "AccessDenied") if CONTROL else error(504, "GatewayTimeout")


with bucket() as s3:
    run = s3.start(write_fit(s3.folder, resources={"save_every": 0}), "--nodes=2")
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 4, 200), s3.said()
    s3.answer = failing
    assert wait(lambda: hung), s3.said()
    time.sleep(2)
    run.terminate()
    assert run.wait(150) == 3, s3.said()
    last = int(re.search(r"go on from iteration (\d+)", s3.said())[1])
    has = {
        file.parent.name: len(json.loads(file.read_text())["history"]) - 1
        for file in sorted(s3.folder.glob("out-preview*/result.json"))
    }
seen = f"the last iteration is {last}, and the folders have {has}"
conclude(has != {"out-preview": last} and seen, seen)
