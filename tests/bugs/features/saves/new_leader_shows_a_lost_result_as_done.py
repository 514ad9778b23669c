"""Every copy of one piece of a result is gone, and `status` shows the job as `refused`. Then one
node stands still, and the leader restarts. The job is shown as `done` again, with its loss.

It must show as `refused` until a copy returns. With `control`, no node stands still."""

import signal

from cases.checker.kit import CONTROL, end, nodes, until

with nodes(4) as c:
    status = c.up()
    id = c.submit(c.job("job", [12, 10, 8], [2, 1, 1], 100))
    assert c.result(id)["rc"] == 0

    def copies():
        files = [c.data(n) / "pieces-1" / p for n in c.nodes for p in c.pieces(n)]
        name = min(f.name for f in files if f.name.startswith(f"precious-{id}-"))
        return [f for f in files if f.name == name]

    assert until(lambda: len(copies()) >= 3, 20)
    for file in copies():
        file.unlink()
    assert c.result(id)["rc"] == 3
    c.wait(id, lambda s: s["state"] == "refused", 20)
    status = c.status()
    if not CONTROL:
        c.kill(next(n for n in c.nodes if n not in status["keepers"]), number=signal.SIGSTOP)
    c.kill(status["leader"])
    c.start(status["leader"])
    assert until(lambda: (s := c.status()) and s["term"] > status["term"], 40)
    until(lambda: (s := c.status(id)) and s["state"] == "refused", 25)
    shown = c.wait(id, bool)
end("checker-4", shown["state"] != "refused", f"under the new leader it shows as {shown['state']}")
