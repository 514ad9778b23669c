"""`check` estimates the work that a job really does. Both sides are counts, so no time is taken."""

from pathlib import Path
from typing import Any

import pytest
from harness import adhex_json, read_result
from sheet import Keys, check, pace, run, sheet, write


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("duration", [100, 400])
def test_the_share_of_tiles_that_are_awake(duration: float) -> None:
    """In the longer run a plateau ends, so tiles no longer freeze."""
    grid = {"shape": (192, 32, 1), "spacing": 0.25}
    banded, dense = (
        sheet(grid=grid, time={"duration": duration, "dense": d}) for d in (False, True)
    )
    share = read_result(run(banded, "--threads=1"))["computed_share"]
    assert check(banded)["core_seconds"] / check(dense)["core_seconds"] == pytest.approx(
        share, rel=0.3
    )


def test_what_little_memory_costs() -> None:
    def work(job: Keys) -> Any:
        return read_result(run(job, "--threads=2"))["effort"]["cell_steps"]

    job = sheet(
        kind="gradient",
        grid={"shape": (32, 32, 16), "spacing": 0.25, "blocks": (2, 2, 1)},
        time={"dt": 0.05, "steps": 400, "dense": True},
        beat=[{"stimulus": [pace()], "observed": 10}],
    )
    ample = check(job)
    tight = job | {"resources": {"memory_per_node": int(1.15 * ample["least_memory"])}}
    # Of the ample job's three passes, the reverse one counts twice.
    slower = (3 * work(tight) / work(job) + 1) / 4
    assert slower > 2
    assert check(tight)["core_seconds"] / ample["core_seconds"] == pytest.approx(slower, rel=0.3)
    on_two = [adhex_json("check", write(each), "--threads", 2) for each in (tight, job)]
    ratio = on_two[0]["estimated_seconds"] / on_two[1]["estimated_seconds"]
    assert ratio == pytest.approx(slower, rel=0.3)
