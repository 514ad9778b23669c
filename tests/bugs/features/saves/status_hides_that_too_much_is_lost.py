"""A keeper is drained, its etcd ends, and it is resumed. Later two keepers lose their disks,
which is more than the manual allows."""

import contextlib
import os
import shutil
import signal
import time

from cases.harness.hosts import until
from cases.harness.machines import machines
from cases.promises.common import CONTROL, conclude

with machines(4, threads=1) as c:
    c.up()
    if not CONTROL:
        draining = c.spawn("cluster", "drain", "h2")
        for _ in range(
            30
        ):  # so its etcd ends before it has heard that it has no seat, as it often does by itself
            for pid in c.pids("h2")[1:]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            time.sleep(0.1)
        draining.wait()
        until(lambda: "h3" in (c.status() or {"keepers": []})["keepers"], 30)
        time.sleep(3)
        c.one("cluster", "resume", "h2")
    assert until(c.whole, 30)
    c.kill("h0", "h1")
    for node in ("h0", "h1"):
        shutil.rmtree(c.data(node))
        c.start(node)
    time.sleep(20)
    said = [
        process.communicate()[0]
        for process in [c.spawn("status", "--timeout", seconds) for seconds in range(24, 37, 2)]
    ]
    silent = [text for text in said if "too much is lost" not in text]
    conclude(
        not silent,
        f"{len(silent)} of {len(said)} calls of `status` did not say `too much is lost` "
        f"{[text[:130] for text in silent[:1]]}",
    )
