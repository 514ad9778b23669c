"""0.4.0 archived 25 evaluations of a fit in a bucket. When this release takes it up, one
read is throttled with 400. The command may refuse, but neither it nor the next, with a sound
bucket, may start the fit afresh. In the control no read fails."""

import subprocess

from cases.operator.ops import old_program
from cases.outside.bucket import bucket, error
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit

faults = [] if CONTROL else [error(400, "ThrottlingException")]


def failing_once(request):
    if request.command == "GET" and request.path.endswith(".entry") and faults:
        return faults.pop()
    return request.forward()


def run_a_little():
    run = s3.start(job)
    wait(lambda: last_shown(s3.said()) >= 2 or run.poll() is not None)
    run.terminate()
    run.wait(60)
    print(s3.said())
    return last_shown(s3.said())


with bucket() as s3:
    job = write_fit(s3.folder, steps=600)
    words = ["run", job, "--out=out", "--archive=s3://lab/archive", "--threads=1"]
    s3.runs.append(old := subprocess.Popen([old_program("829d7477"), *words], cwd=s3.folder))
    assert wait(lambda: evaluations(s3.minio.objects("lab")) >= 25)
    old.terminate()
    old.wait(60)
    had = evaluations(s3.minio.objects("lab"))
    s3.answer = failing_once
    first, second = run_a_little(), run_a_little()
holds = second >= 20
print(
    f"retries-4 {'holds' if holds else 'FAILS'}: the archive had {had} evaluations; the next two "
    f"runs reached iterations {first} and {second}"
)
raise SystemExit(not holds)
