"""A cluster of commit dd6227b has three results, and is backed up and upgraded. Its
machines are then replaced, one at a time, each once the last has all its copies again. The
operator goes back as operating.md says, and later upgrades once more. The three results are in
the backup, so both releases must give them. `control` restarts the machines and does not replace
them."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import (
    CONTROL,
    NEW,
    back_up,
    begin,
    old_program,
    records,
    stop,
    use,
    wrong_ones,
)
from cases.records.keepers import conclude, finish, settle, start

OLD = old_program()
with lab(3) as c:
    use(OLD)
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2, 3)]
    backup = back_up(c)
    time.sleep(4)
    stop(c)

    use(NEW)
    start(c)
    for node in c.nodes:
        files = len(c.pieces(node))
        stop(c, node)
        if not CONTROL:
            shutil.rmtree(c.data(node))
        begin(c, node)
        time.sleep(2)
        settle(c)
        assert until(lambda node=node, files=files: len(c.pieces(node)) >= files, 70), (
            "the copies were not made again"
        )
    assert not wrong_ones(c, jobs)
    keeper = settle(c)["keepers"][0]
    stop(c)

    use(OLD)
    begin(c)
    time.sleep(6)
    assert records(c, keeper, "restore", backup)["rc"] == 0
    time.sleep(8)
    back = wrong_ones(c, jobs)
    stop(c)

    use(NEW)
    start(c)
    again = wrong_ones(c, jobs)
    conclude(
        (back or again)
        and f"{len(back)} of 3 results are gone after going back, and {len(again)} after the "
        f"next upgrade: {(back + again)[0]}",
        "both releases give all three results",
    )
