"""An input is saved again while `adhex run` reads it. The command is paused for that moment, so
that the outcome does not depend on the machine's speed."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from cases.files.probe import ADHEX, Run, control, main, sheet, with_beat

SHAPE = (192, 192, 96)


def pages_read(process):
    """kB of the input that the process has touched, or all that it has read if it maps none."""
    with contextlib.suppress(OSError):
        maps = Path(f"/proc/{process.pid}/smaps").read_text()
        if found := re.search(r"sigma\.npy\n(?:.*\n)*?Rss: +(\d+)", maps):
            return int(found[1])
        return int(re.search(r"rchar: (\d+)", Path(f"/proc/{process.pid}/io").read_text())[1]) >> 10
    return 0


def run_during(change):
    np.save("sigma.npy", np.full(SHAPE, 0.10))
    out = tempfile.mkdtemp(dir=".")
    words = [ADHEX, "run", "big.json", "--json", "--threads", "2", "--out", out]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None and pages_read(process) < 9000:
            time.sleep(0.0005)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        change()
        process.send_signal(signal.SIGCONT)
        lines = process.communicate(timeout=100)[0].splitlines()
    return process.returncode, json.loads((lines or ["{}"])[-1]).get("digest"), out


def findings():
    job = with_beat(sheet(SHAPE, kind="gradient", accept=["no-capture"]), cotangent=1)
    job |= {"time": {"dt": 0.02, "steps": 8}, "tissue": {"sigma_l": 0.3, "sigma_t": "sigma.npy"}}
    job["grid"]["blocks"] = [8, 8, 1]
    wide = {"lo": [0, 0, 0], "hi": [48, 24, 0.5], "duration": 2, "amplitude": 8}
    Path("big.json").write_text(json.dumps(with_beat(job, stimulus=[wide])))
    new, whole = np.full(SHAPE, 0.15), []
    for values in np.full(SHAPE, 0.10), new:
        np.save("sigma.npy", values)
        whole.append(control("big.json").summary["digest"])

    code, digest, _ = run_during(lambda: os.truncate("sigma.npy", 0))
    yield (
        code == 2 or (code == 0 and digest == whole[0]),
        f"cut to 0 bytes, as np.save does first: exit {code}",
    )
    code, digest, _ = run_during(lambda: np.save("sigma.npy", new))
    mixed = code == 0 and digest not in whole
    yield (
        code in (0, 2) and not mixed,
        f"np.save: exit {code}" + mixed * ", and the result is of neither file",
    )
    np.save("new.npy", new)
    code, digest, out = run_during(lambda: os.replace("new.npy", "sigma.npy"))
    again = Run(f"{out}/job.json") if code == 0 else None
    differs = bool(again) and again.code == 0 and again.summary["digest"] != digest
    yield (
        code in (0, 2) and not differs,
        f"os.replace: exit {code}" + differs * ", and job.json gives another digest",
    )


main("changed_input", findings())
