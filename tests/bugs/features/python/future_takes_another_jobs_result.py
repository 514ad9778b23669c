"""After the nodes start on empty folders, ids begin again at 1. A caller from before must get
its own result or an error, and remove nothing else."""

import shutil
import signal
import subprocess
import sys
import time

from cases.access.lab import user, verdict
from cases.harness.cluster import cluster, job

CALLER = "import adhex, sys; print(adhex.Cluster(sys.argv[1]).run(sys.argv[2]).info['name'])"


def named(file, name, **keys):
    file.write_text(f'name="{name}"\n' + job(file, **keys).read_text())
    return file


with cluster(3) as c:
    ana = user(c, "ana")
    caller = subprocess.Popen(
        [sys.executable, "-c", CALLER, ana[1], named(c.root / "old.toml", "old", steps=400_000)],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    try:
        while not any(one["state"] == "running" for one in c.one("status")["jobs"]):
            assert caller.poll() is None, caller.communicate()
            time.sleep(0.05)
        caller.send_signal(signal.SIGSTOP)  # Ctrl-Z, or a closed laptop.
        c.one("cluster", "down", "--dir", c.dir)
        for node in c.nodes:
            shutil.rmtree(c.data(node))  # As a power cut does to data folders on tmpfs.
        assert c.up()[0] == 0
        new = c.one("submit", named(c.root / "new.toml", "new", sigma=0.2), *ana)["id"]
        c.until(new, lambda status: status["released"])
        caller.send_signal(signal.SIGCONT)
        out = caller.communicate(timeout=120)[0].strip()
    finally:
        caller.kill()
    kept = c("result", new, "--out", c.root / "result", *ana)[0]
    why = c.stderr.strip()
faults = [f"run(old) returns the result of the job '{out}', with exit code 0"] * (
    caller.returncode == 0 and out != "old"
)
faults += [f"the new job's result is gone: {why}"] * (kept != 0)
verdict(
    "future_takes_another_jobs_result",
    "; ".join(faults),
    "the caller takes no other job for its own",
)
