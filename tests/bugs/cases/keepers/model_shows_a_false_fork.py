"""The keepers' seeded model, on a seed where a `restore` that no keeper notes is given on the only
disk that has a last, unconfirmed write. That side saves nothing, so it must give way. Real nodes
have not shown it. The control takes the next seed."""

import os
import subprocess
from pathlib import Path

from cases.bounds.kit import CONTROL
from cases.harness.cluster import ADHEX
from cases.known.kit import end

seeds = {"ADHEX_GUARD_FIRST_SEED": str(1228 + CONTROL), "ADHEX_GUARD_SEEDS": "1"}
ran = subprocess.run(
    [
        Path(ADHEX).with_name("test_etcd"),
        "--gtest_filter=ForkFaults.AnUnnotedRestoreErasesNoLaterSave",
    ],
    env=os.environ | seeds,
    capture_output=True,
    text=True,
)
forked = "has saved nothing stays apart" in ran.stdout
assert forked or "PASSED  ] 1 test" in ran.stdout, ran.stdout
end(["the keepers warn of a fork"] * forked, "no fork is reported")
