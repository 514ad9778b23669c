"""The keepers' seeded model, on a seed where the second keeper and the first stop just as the
second gets its vote. No fork may be reported. Real nodes have not shown it. The control takes the
next seed."""

import os
import subprocess
from pathlib import Path

from cases.bounds.kit import CONTROL
from cases.harness.cluster import ADHEX
from cases.known.kit import end

seeds = {"ADHEX_GUARD_FIRST_SEED": str(2759 + CONTROL), "ADHEX_GUARD_SEEDS": "1"}
ran = subprocess.run(
    [Path(ADHEX).with_name("test_etcd"), "--gtest_filter=ForkFaults.WhatAnOrderDropsIsSetAside"],
    env=os.environ | seeds,
    capture_output=True,
    text=True,
)
forked = "the records have forked" in ran.stdout
assert forked or "PASSED  ] 1 test" in ran.stdout, ran.stdout
end(["the keepers warn of a fork"] * forked, "no fork is reported")
