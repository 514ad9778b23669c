"""Six machines. After a power cut two keepers' disks are empty, and `status` names the third for
`accept-loss`. The operator types it on another machine, which has never been a keeper, and
repeats it when it is refused. The third keeper is up all the while, and has every job. So the
command must be refused each time, or keep the jobs. `control` types it on the node that is
named."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, begin, records, wrong_ones
from cases.records.keepers import conclude, finish, said, settle, start, why

with lab(6) as c:
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2)]
    time.sleep(3)
    keepers = settle(c)["keepers"]
    others = [node for node in c.nodes if node not in keepers]
    c.kill(*c.nodes)
    for node in keepers[:2]:
        shutil.rmtree(c.data(node))
    begin(c)
    assert until(lambda: f"on {keepers[2]}" in why(c), 60), why(c)

    tries, reply = 0, {"rc": 1}
    while not CONTROL and tries < 40 and reply["rc"] != 0:
        tries, reply = tries + 1, records(c, others[-1], "accept-loss")
    if reply["rc"] != 0:
        reply = records(c, keepers[2], "accept-loss")
        assert reply["rc"] == 0, reply
    settle(c)
    wrong, said = wrong_ones(c, jobs), reply["out"][-1]
    conclude(
        wrong
        and f"try {tries} on {others[-1]} was accepted, listed {len(said['forgotten'])} "
        f"forgotten jobs and set aside {said['set_aside']}; {wrong[0]}",
        "the jobs are kept",
    )
