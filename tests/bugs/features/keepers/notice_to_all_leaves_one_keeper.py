"""A cluster that was made with one machine has grown to six, with three keepers. All six are
stopped with SIGTERM, as by `systemctl stop`, and started again. One keeper's disk is empty by then.
The control stops them with SIGINT, which is no notice."""

import re
import signal
import time

from cases.racks.kit import CONTROL, fleet, job, until, verdict

NODES = [f"n{i}" for i in range(6)]
with fleet(1) as f:
    for node in NODES:
        f.start(node, notice=15)
    assert until(lambda: f.calm() and len(f.last["keepers"]) == 3, 60), f.last
    id = f.one("submit", job(f.root / "a.toml"))["id"]
    first = f.one("result", id, "--out", f.root / "first")
    assert first["saved"] and f.calm()
    keepers, everyone = f.last["keepers"], f.file_for(*NODES)
    for node in NODES:
        f.running[node].send_signal(signal.SIGINT if CONTROL else signal.SIGTERM)
    while f.living():
        keepers = (f.status(file=everyone, timeout=1) or {"keepers": keepers})["keepers"]
        time.sleep(0.5)
    print("the keepers at the end:", keepers)

    f.destroy(keepers[0])
    for node in sorted(NODES, key=lambda node: node == keepers[0]):  # the empty one is last
        f.start(node)
        time.sleep(0.5)
    code, lines = f(
        "result", id, "--out", f.root / "again", "--timeout", 70, limit=90, file=everyone
    )
    said = re.sub(r"\s+", " ", str(lines and lines[-1].get("error")))
verdict(
    code != 0 or lines[-1]["digest"] != first["digest"],
    f"with one empty disk of six, `result` exits with {code}: {said}",
)
