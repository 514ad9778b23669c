"""Under 0.4.0 all nodes but the keepers are down for a minute, so a running job goes back behind
its last save. Before it has caught up, the operator upgrades and starts all nodes. The cluster
must serve its earlier result. In the control no node is down before the upgrade."""

import time

from cases.harness.hosts import job, lab, until
from cases.operator.ops import NEW, begin, old_program, stop, use
from cases.tracks.kit import CONTROL, quick_disks, running, tissue, verdict

with lab(8) as c:
    quick_disks(c)
    use(old_program("829d7477"))
    keepers = c.up()["keepers"]
    first = c.submit(job(c.root / "first"))
    bits = c.result(first)["bits"]
    id = c.submit(tissue(c.root / "long.json", [128, 128, 32], [4, 4, 1], 1_000_000))
    assert len(running(c, id)["nodes"]) == 8
    time.sleep(20)
    reached = running(c, id)["step"]
    if not CONTROL:
        c.kill(*(node for node in c.nodes if node not in keepers))
        went_back = until(lambda: (s := c.status(id)) and 0 < (s["step"] or 0) < reached / 4, 70)
        assert went_back, "the other nodes had the whole save"
    stop(c)
    use(NEW)
    begin(c)
    served = c.result(first, limit=45).get("bits") == bits
    alarms = sum(c.log(node).count("has changed by itself") for node in c.nodes)
    verdict(
        "mends-1",
        served and not alarms,
        f"the earlier result is {'served' if served else 'not served'}, status "
        f"{'answers' if c.status() else 'does not answer'}, and leaders gave {alarms} alarms",
    )
