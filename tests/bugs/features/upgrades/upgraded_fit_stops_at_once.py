"""0.4.0 archives the first iterations of a fit in which the front does not reach all points. From
copies of that archive, both releases finish it, and must agree but for the last bits. In the
control the run is long enough for the front to reach every point."""

import json
import shutil
import subprocess

from cases.known.kit import ADHEX, scratch
from cases.operator.ops import old_program
from cases.outside.kit import CONTROL, evaluations, wait, write_fit

OLD = old_program("829d7477")


def start(program, archive):
    words = [
        program,
        "run",
        job,
        f"--out={archive}-out",
        f"--archive={archive}",
        "--threads=1",
    ]
    return subprocess.Popen(words, cwd=folder, stdout=subprocess.DEVNULL)


def finish(program, archive):
    assert start(program, archive).wait(200) == 0
    return json.loads((folder / f"{archive}-out/result.json").read_text())


def told(result):
    return f"{len(result['history']) - 1} iterations and loss {result['loss']:.6f}"


with scratch() as folder:
    job = write_fit(folder, 15, steps=1600 if CONTROL else 600)
    run = start(OLD, "a")
    has_begun = wait(lambda: evaluations(folder.glob("a/*/*")) >= 3)
    run.terminate()
    assert run.wait(60) == 1 and has_begun
    shutil.copytree(folder / "a", folder / "b")
    old, new = finish(OLD, "a"), finish(ADHEX, "b")
holds = len(old["history"]) == len(new["history"]) and abs(new["loss"] / old["loss"] - 1) < 1e-4
print(f"errands-5 {'holds' if holds else 'FAILS'}: {told(new)}; 0.4.0 ends with {told(old)}")
raise SystemExit(not holds)
