"""`run --cluster --archive` is suspended for 35 s, as by Ctrl-Z. Once it wakes, it must give its
result. In the control it is suspended for 5 s."""

import signal
import sys
import time

from cases.harness.cluster import cluster
from cases.outside.kit import CONTROL, evaluations, wait, write_fit


def archived():
    return evaluations((c.root / "archive").glob("*/*"))


with cluster(3) as c:
    places = "--out", c.root / "out", "--archive", c.root / "archive"
    job = write_fit(c.root, steps=12000)
    run = c.start("run", job, "--cluster", c.dir / "cluster.toml", *places)
    try:
        assert wait(lambda: archived() >= 2)
        run.send_signal(signal.SIGSTOP)
        time.sleep(5 if CONTROL else 35)
        before = archived()
        run.send_signal(signal.SIGCONT)
        wait(lambda: run.poll() is not None or archived() > before + 2)
        code = run.poll()
        holds = code == 0 or archived() > before + 2
    finally:
        run.kill()
        last = run.communicate()[1].splitlines()[-1]
print(f"plugs-8 {'holds: it goes on' if holds else f'FAILS: exit code {code}: {last}'}")
sys.exit(not holds)
