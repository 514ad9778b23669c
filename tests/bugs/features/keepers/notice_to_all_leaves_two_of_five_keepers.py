"""Eighteen machines in three zones have five keepers, and `status` shows no warning. All are
stopped with SIGTERM, as by `systemctl stop`, and started again. Two keepers' disks are empty by
then. The control stops them with SIGINT, which is no notice."""

import signal
import time

from cases.racks.kit import CONTROL, fleet, job, until, verdict

NODES = [f"n{i}" for i in range(18)]
with fleet(len(NODES)) as f:
    for number, node in enumerate(NODES):
        f.start(node, notice=20, zone=f"z{number % 3}")
    assert until(lambda: f.calm() and len(f.last["keepers"]) == 5, 60), f.last
    id = f.one("submit", job(f.root / "a.toml"))["id"]
    first = f.one("result", id, "--out", f.root / "first")
    assert first["saved"] and f.calm()
    keepers = f.last["keepers"]
    for node in NODES:
        f.running[node].send_signal(signal.SIGINT if CONTROL else signal.SIGTERM)
    while f.living():
        keepers = (f.status(timeout=1) or {"keepers": keepers})["keepers"]
        time.sleep(0.5)
    print("the keepers at the end:", {node: f.options[node]["zone"] for node in keepers})

    f.destroy(*keepers[:2])
    for node in NODES:
        f.start(node)
    code, lines = f("result", id, "--out", f.root / "again", "--timeout", 80, limit=100)
verdict(
    code != 0 or lines[-1]["digest"] != first["digest"],
    f"with two empty disks of 18, `result` exits with {code}: {lines and lines[-1].get('error')}",
)
