"""Within an allocation, TMPDIR is the user's lasting scratch, and the working folder is below it.
`--out` gets taken while the fit runs. The command must put the result in the working folder, and
end. In the control TMPDIR is another folder."""

import os
import subprocess

from cases.known.kit import ADHEX, scratch
from cases.outside.kit import CONTROL, last_shown, wait, write_fit

with scratch() as folder, scratch() as other:
    home, log = folder / "project", folder / "log"
    home.mkdir()
    words = [
        ADHEX,
        "run",
        write_fit(home, 12),
        "--out=out",
        "--archive=archive",
        "--threads=1",
    ]
    variables = os.environ | {
        "SLURM_JOB_ID": "7",
        "TMPDIR": str(other if CONTROL else folder),
    }
    with log.open("w") as to:
        run = subprocess.Popen(words, cwd=home, env=variables, stdout=to, stderr=to)
    try:
        assert wait(lambda: last_shown(log.read_text()) >= 1)
        (home / "out").mkdir(exist_ok=True)
        (home / "out/notes.txt").write_text("mine")
        assert wait(lambda: "Make room" in log.read_text() or run.poll() is not None)
        holds = wait(lambda: run.poll() is not None, 35)
    finally:
        run.kill()
    said = f"exit code {run.returncode}: {log.read_text().splitlines()[-1]}"
print(f"errands-4 {'holds' if holds else 'FAILS'}: {said}")
raise SystemExit(not holds)
