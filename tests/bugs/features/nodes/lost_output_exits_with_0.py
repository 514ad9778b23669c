"""A command whose stdout cannot be written must not exit with 0. With stdout and stderr closed,
`run` must still work."""

import subprocess

from cases.access.lab import verdict
from cases.harness.cluster import ADHEX, cluster, job

with cluster(2) as c:
    file = job(c.root / "job.toml")

    def code_of(line):
        return subprocess.run(
            ["bash", "-c", f'timeout 60 "$0" {line}', ADHEX, file, c.root / "out"],
            env=c.env,
            capture_output=True,
        ).returncode

    c.until(c.one("submit", file)["id"], lambda status: status["released"])
    lines = [
        'submit "$1" >/dev/full',
        "results --json >/dev/full",
        "status 1 --json >/dev/full",
        'verify "$1" --json >/dev/full',
    ]
    faults = [f"`{line}` exits with 0" for line in lines if code_of(line) == 0]
    code = code_of('run "$1" --out "$2" --threads 1 >&- 2>&-')
    if not (c.root / "out/result.json").exists():
        faults.append(f"`run >&- 2>&-` exits with {code}, and gives no result")
verdict(
    "lost_output_exits_with_0",
    "; ".join(faults).replace('"$1"', "JOB"),
    "failed writes are reported, and closed streams do no harm",
)
