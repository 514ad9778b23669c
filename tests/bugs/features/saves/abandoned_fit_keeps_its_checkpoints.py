"""A Python caller is killed while `cluster.run` fits. The cluster cancels the fit, and keeps its
preview. No checkpoint may outlast the job.

With `control` the fit is stopped instead. Needs the package adhex."""

import contextlib
import signal
import subprocess
import sys

from cases.core.kit import CONTROL, until
from cases.harness.cluster import cluster
from cases.recovery.tools import fit, job, result, verdict, wait

with cluster(3) as c:
    path = job(
        c.root / "job.toml",
        "fit",
        (48, 48, 24),
        2400,
        more=fit(500) + "[resources]\nsave_every=200\n",
    )
    path.write_text(
        path.read_text()
        .replace('"coarse-grid","unreached-tissue"', '"all"')
        .replace("[time]", "[time]\ndense=true")
    )

    def sizes(kind):
        return [f.stat().st_size for f in c.dir.glob(f"nodes/*/data/pieces-1/{kind}-*")]

    caller = subprocess.Popen(
        [
            sys.executable,
            "-c",
            "import adhex, sys; adhex.Cluster(sys.argv[1]).run(sys.argv[2])",
            c.dir / "cluster.toml",
            path,
        ],
        stderr=subprocess.DEVNULL,
    )
    try:
        assert len(wait(c, 1, lambda s: len(s["history"]) > 1, 90)["history"]) > 1
        if CONTROL:
            caller.send_signal(signal.SIGINT)
        else:
            caller.kill()
        s = wait(c, 1, lambda s: False, 120)
    finally:
        caller.kill()
    assert s["state"] == ("done" if CONTROL else "cancelled"), s
    assert CONTROL or isinstance(result(c, 1, "--preview"), dict)

    def freed():
        with contextlib.suppress(FileNotFoundError):
            return not sizes("checkpoint")

    until(freed, 45)
    left, kept = sizes("checkpoint"), sizes("precious")
verdict(
    not left,
    f"the fit is {s['state']}, and {len(left)} checkpoint files of {sum(left) >> 20} MiB are "
    f"left, beside {sum(kept) >> 20} MiB of its fields",
)
