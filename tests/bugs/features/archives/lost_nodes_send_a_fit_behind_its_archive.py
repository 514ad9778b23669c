"""A fit with an archive runs on eight nodes. After iteration 15, six die at once, as with a rack of
an allocation. The archive has nearly all the work, so the fit must not compute it again. In the
control the command dies too, and is given again."""

import json
import os
import signal
import subprocess
from pathlib import Path

from cases.known.kit import ADHEX, end, scratch
from cases.outside.kit import CONTROL, evaluations, last_shown, wait, write_fit


def start(nodes):
    words = [ADHEX, "run", job, "--out=out", "--archive=archive", f"--nodes={nodes}", "--threads=1"]
    with log.open("a") as to:
        return subprocess.Popen(words, cwd=folder, stdout=to, stderr=to)


with scratch() as folder:
    log = folder / "log"
    job = write_fit(folder, 25, steps=600, grid={"spacing": 0.25, "blocks": [8, 2, 1]})
    run = start(8)
    try:
        assert wait(lambda: last_shown(log.read_text()) >= 15, 120), log.read_text()
        nodes = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
        assert len(nodes) == 8
        for pid in [run.pid] * CONTROL + nodes[2:]:
            os.kill(int(pid), signal.SIGKILL)
        has = evaluations(folder.glob("archive/*/*"))
        if CONTROL:
            run = start(2)
        code = run.wait(120)
    finally:
        run.kill()
    print(log.read_text())
    if code:
        end([f"exit code {code}: {log.read_text().splitlines()[-1]}"], "")
    recoveries = json.loads((folder / "out/result.json").read_text())["recoveries"]
    back = min(recovery["saved_evaluation"] for recovery in recoveries)
fault = f"it went back to evaluation {back}, though the archive had {has}"
end([fault] * (back < has - 2), f"it went on from evaluation {back}")
