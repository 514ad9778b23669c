"""A job needs all three nodes. One of them gets its notice of 20 s, and 5 s later the job's code
crashes on it. It must be gone when its notice ends. With `control` nothing crashes."""

import signal
import time

from cases.harness.hosts import lab, until
from cases.network.net import CONTROL, verdict
from cases.nurses.kit import BAD_DT, use_crashing_plugin
from cases.tracks.kit import quick_disks, running, said_of, submit_spread, tissue

with lab(3) as c:
    use_crashing_plugin(c.root, c.root / "never")
    quick_disks(c)
    for node in c.nodes:
        with_notice = ["sh", "-c", 'exec "$@" --notice 20', "sh"]
        c.start(node, before=with_notice, env={"CRASH_FLAG": c.root / f"{node}.flag"})
    whole = until(c.whole, 60)
    node = next(n for n in c.nodes if n != whole["leader"])
    steps = {"dt": BAD_DT, "steps": 3_000_000, "dense": True}
    path = tissue(
        c.root / "job.json", [96, 32, 8], [3, 1, 1], 0, model={"name": "fitzhugh"}, time=steps
    )
    assert node in running(c, id := submit_spread(c, path, 3))["nodes"]
    c.running[node].send_signal(signal.SIGTERM)
    time.sleep(5)
    assert "it has notice" in c.log(node)
    if not CONTROL:
        assert node in c.status(id)["nodes"], "the job has left"
        (c.root / f"{node}.flag").touch()
    gone = until(lambda: not c.alive(node), 40)
    verdict(
        gone,
        f"45 s after SIGTERM, {node} {'has ended' if gone else 'still runs'}; {said_of(c, node)}",
    )
