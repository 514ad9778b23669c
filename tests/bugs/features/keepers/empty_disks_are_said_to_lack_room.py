"""Three machines in three zones, all with empty disks. One is switched off. `status` must warn, but
not of the room on the disks. In the control, all stay up."""

import time

from cases.racks.kit import CONTROL, fleet, until

with fleet(3) as f:
    for node, zone in zip(("n0", "n1", "n2"), "abc", strict=True):
        f.start(node, zone=zone)
    assert f.calm(), f.last
    if not CONTROL:
        f.kill("n2")
    time.sleep(10)
    said = until(f.status, 30)
assert not any("full" in node["note"] for node in said["nodes"])
free = min(node["free_disk"] for node in said["nodes"] if node["state"] == "up")
false = [warning for warning in said["warnings"] if "room" in warning]
print(f"seats-1 {'FAILS' if false else 'holds'}: with {free >> 20} MiB free on each disk: {false}")
raise SystemExit(bool(false))
