"""The nodes run in a sandbox that binds the archive's folder at its own path, as a container's
volume or systemd's ReadWritePaths does. All machines are lost, and new nodes start. The operator
runs `restore --archive` on a keeper's machine, as the manual says, where the path leads to the very
same folder, with the mark. It must bring the job back, at the latest after the advice that it
gives. In the control the nodes have no sandbox."""

import subprocess
import time

from cases.rolls.kit import ADHEX, CONTROL, conclude, job, lab


def start(c):
    bind = f'mount --bind {c.archive} {c.archive} && exec "$@"'
    sandbox = [] if CONTROL else ["unshare", "-m", "sh", "-c", bind, "-"]
    for node in c.nodes:
        words = [ADHEX, "node", "--cluster", c.file, "--name", node, "--data", c.data(node)]
        with open(c.data(node).parent / "log", "a") as log:
            c.running[node] = subprocess.Popen(
                [*sandbox, *words, "--threads=1", "--memory=512MiB"],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
    c.whole()


with lab() as c:
    c.stop()
    start(c)
    id = c.submit(job(c.root / "job"))
    digest = c.result(id)
    assert "exit" not in digest and c.catch_up()
    c.destroy()
    start(c)
    time.sleep(5)
    code, first, _ = c.records("restore", "--archive", on="n0")
    said = first
    if code != 0:  # It says to delete this file.
        (c.data("n0") / "archive-mount").unlink()
        time.sleep(15)
        code, said, _ = c.records("restore", "--archive", on="n0")
    back = code == 0 and c.whole() and c.result(id, "--timeout", 30)

conclude(
    "rolls-1",
    back != digest
    and f"`restore --archive` exits with {code}, also after its advice: {said.get('error', back)}",
    f"the job came back{', after the advice' * ('error' in first)}",
)
