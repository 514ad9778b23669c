"""A search that climbs towards larger errors finds none near the bound.

ADHEX_CLIMBS=FIRST-LAST asks for other seeds. Each compares about 30 jobs with their dense runs.
"""

import os

import adhex
import pytest
from climbing import climb

FIRST, LAST = map(int, os.environ.get("ADHEX_CLIMBS", "0-3").split("-"))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_no_result_passes_half_its_bound_and_equal_bits_are_true(seed):
    with adhex.Cluster(nodes=1, threads=1) as cluster:
        for trial in climb(cluster, seed, 16):
            assert trial.share <= 0.5, (trial.array, trial.job)
            assert not trial.claims_equal_bits_falsely(), trial.job
