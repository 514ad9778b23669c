"""Within an allocation, a program whose working folder takes no files saves its result to a place
that fails for a moment. It is told to make room, and the place is mended. The result must then
leave TMPDIR, or the program end. In the control the working folder can be written."""

import os
import subprocess
import sys

from cases.known.kit import scratch
from cases.outside.kit import CONTROL, wait, write_fit

with scratch() as folder:
    job, log, out = write_fit(folder, 2, steps=600), folder / "log", folder / "out"
    (folder / "tmp").mkdir()
    out.write_text("in the way")
    code = f"import adhex; adhex.run('{job}', threads=1).save('{out}')"
    variables = os.environ | {"SLURM_JOB_ID": "7", "TMPDIR": str(folder / "tmp")}
    home = folder if CONTROL else "/proc"  # Not even root can make a folder there.
    with log.open("w") as to:
        run = subprocess.Popen([sys.executable, "-c", code], cwd=home, env=variables, stderr=to)
    try:
        assert wait(lambda: "Make room" in log.read_text() or run.poll() is not None)
        out.unlink()
        holds = wait(lambda: run.poll() is not None, 35)
    finally:
        run.kill()
    said = f"exit code {run.returncode}, saved {out.exists()}: {log.read_text().splitlines()[-1]}"
print(f"errands-3 {'holds' if holds else 'FAILS'}: {said}")
sys.exit(not holds)
