"""0.4.0 runs a fit with a movie and an archive. It is told to end after its search and its trust,
while it makes the frames. The new release must finish it, with the trust that 0.4.0 gives from a
copy of that archive. In `control` it is told to end during its search."""

import json
import os
import shutil
import subprocess

import numpy as np
from cases.known.kit import ADHEX, scratch
from cases.operator.ops import old_program
from cases.outside.kit import CONTROL, evaluations, wait, write_fit
from cases.vault.kit import conclude

OLD = old_program("829d7477")


def start(program, archive):
    words = [program, "run", job, f"--out={archive}-out", f"--archive={archive}"]
    with (folder / f"{archive}.log").open("w") as log:
        return subprocess.Popen(
            [*words, "--threads=1", "--nodes=2"], cwd=folder, stdout=log, stderr=log
        )


def finish(program, archive):
    run = start(program, archive)
    try:
        return run.wait(200)
    finally:
        run.kill()


def films():
    return any(folder.glob("tmp/**/*voltage_0_00*"))


with scratch() as folder:
    job = write_fit(folder, 3, steps=1600)
    keys = json.loads(job.read_text())
    keys["beat"][0]["snapshot_interval"] = 0.1
    job.write_text(json.dumps(keys))
    (folder / "tmp").mkdir()
    os.environ["TMPDIR"] = str(folder / "tmp")
    run = start(OLD, "a")
    has_come = wait(lambda: evaluations(folder.glob("a/*/*")) >= 2 if CONTROL else films(), 200)
    run.terminate()
    assert run.wait(60) == 1 and has_come, (folder / "a.log").read_text()
    print((folder / "a.log").read_text()[-300:])
    shutil.copytree(folder / "a", folder / "b")
    assert finish(OLD, "a") == 0
    codes = [finish(ADHEX, "b") for _ in range(2)]
    said = (folder / "b.log").read_text()[-500:].strip()
    wrong = codes[-1] != 0 and f"two runs of the new release exit with {codes}: {said}"
    if not wrong:
        old, new = (np.load(folder / f"{x}-out/trust.npy") for x in "ab")
        seen = f"the mean trust is {new.mean():.3f}, and 0.4.0's {old.mean():.3f}"
        wrong = not abs(new.mean() - old.mean()) < 0.2 and seen
conclude(wrong, not wrong and seen)
