"""Runs one seed of the keepers' model."""

import os
import subprocess
from pathlib import Path

from cases.bounds.kit import CONTROL
from cases.harness.cluster import ADHEX


def shows(fault, test, seed):
    """Whether the test fails with these words. The control takes the next seed."""
    seeds = {"ADHEX_GUARD_FIRST_SEED": str(seed + CONTROL), "ADHEX_GUARD_SEEDS": "1"}
    ran = subprocess.run(
        [Path(ADHEX).with_name("test_etcd"), f"--gtest_filter={test}"],
        env=os.environ | seeds,
        capture_output=True,
        text=True,
    )
    said = any("Which is" in line and fault in line for line in ran.stdout.splitlines())
    assert said or "PASSED  ] 1 test" in ran.stdout, ran.stdout
    return said
