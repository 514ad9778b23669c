"""While a node carries out one `restore`, a second is typed there with another cluster's backup.
That must be refused, and the cluster must then have the records of the first. `control` types
the second once the first has ended."""

import shutil
import time

from cases.harness.hosts import lab, until
from cases.operator.ops import CONTROL, back_up, records, stop, wrong_ones
from cases.records.keepers import conclude, finish, settle, sound, start

with lab(3) as c:
    ours, c.file = c.file, c.root / "other/cluster.toml"
    c.init(c.file.parent)
    start(c)
    finish(c, 31)
    theirs = back_up(c, "theirs.bak")
    stop(c)
    for node in c.nodes:
        shutil.rmtree(c.data(node))

    c.file = ours
    start(c)
    jobs = [finish(c, seed) for seed in (1, 2, 3)]
    backup, wrong = back_up(c), []
    tries = 0
    while tries < 4:
        tries += 1
        keeper = settle(c)["keepers"][0]
        lines = len(c.log(keeper))
        first = c.spawn("records", "restore", backup, "--data", c.data(keeper), at=keeper)
        until(
            lambda first=first, keeper=keeper, lines=lines: (
                first.poll() is not None or (not CONTROL and "records:" in c.log(keeper)[lines:])
            ),
            30,
            pause=0.002,
        )
        second = records(c, keeper, "restore", theirs)
        first.communicate(timeout=90)
        time.sleep(3)
        until(lambda: sound(c), 20)
        if wrong := wrong_ones(c, jobs) or ["another cluster's backup was not refused"] * (
            second["rc"] == 0
        ):
            break
    conclude(
        wrong
        and f"in try {tries} the first exited with {first.returncode}, and the second with "
        f"{second['rc']}. Now "
        + "; ".join(wrong[:2]),
        "the refused backup changed nothing",
    )
