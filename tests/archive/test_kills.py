"""The client and all its nodes are killed at seeded moments, and the same command goes on.

ADHEX_KILLS=0-49 gives other seeds. Each has four kills.
"""

import itertools
import os
import random
import shutil
import time
from pathlib import Path

import pytest
from archives import ArchivedRun, kill_all
from harness import read_result, wait_until

FIRST, LAST = map(int, os.environ.get("ADHEX_KILLS", "0-2").split("-"))
KILLS = 4


def kill_once(run: ArchivedRun, draw: random.Random, seconds: float) -> bool:
    """At a random time, or within a random write to the archive. False if it had finished."""
    in_write = draw.random() < 0.5
    run.set_fault(draw.randint(1, 40) if in_write else "none")
    process = run.start("--archive-every", 0, nodes=draw.randint(1, 4))
    end = time.monotonic() + draw.uniform(0, seconds / 2)
    wait_until(
        lambda: (
            process.poll() is not None
            or (run.has_stalled() if in_write else time.monotonic() > end)
        )
    )
    kill_all(process)
    assert process.returncode in {0, -9}
    print("finished" if process.returncode == 0 else f"killed, in a write: {in_write}")
    return process.returncode != 0


@pytest.mark.usefixtures("faulty")
@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_it_always_goes_on(request: pytest.FixtureRequest, tmp_path: Path, seed: int) -> None:
    job, undisturbed = request.getfixturevalue("gradient" if seed % 3 == 2 else "fit")
    draw = random.Random(seed)
    run = ArchivedRun(job, tmp_path)
    furthest = ()
    for _ in range(KILLS):
        while not kill_once(run, draw, undisturbed["seconds"]):
            assert run.finish()[0]["digest"] == undisturbed["digest"]
            for folder in run.archive, run.out:
                shutil.rmtree(folder)
            furthest = ()
        now = max((entry[:-1] for entry in run.entries()), default=())
        assert now >= furthest
        furthest = now

    run.set_fault("none")
    result, said = run.finish(nodes=draw.randint(1, 4))
    assert (result["digest"], result["receipt"]) == (undisturbed["digest"], undisturbed["receipt"])
    assert ("taken from the archive" in said) == bool(furthest)
    assert "warning" not in said
    if not furthest or not furthest[0]:
        assert len(run.entries()) <= 3
        assert not [file for file in run.files() if file.name.endswith("~unfinished")]


@pytest.mark.usefixtures("faulty")
def test_kills_while_an_empty_folder_is_filled_leave_nothing_in_the_way(job, tmp_path, monkeypatch):
    """Each run is killed one sync or rename later than the one before."""
    run = ArchivedRun(job, tmp_path)
    digest = run.finish(nodes=1)[0]["digest"]
    names = sorted(file.name for file in run.out.iterdir())
    shutil.rmtree(run.out)
    run.out.mkdir()
    monkeypatch.setenv("FAULTY_FOLDER", str(run.out))
    half_filled = 0
    for change in itertools.count(len(names) + 1):
        for suffix in "fault", "changes", "stalled":
            run.out.with_suffix(f".{suffix}").unlink(missing_ok=True)
        run.out.with_suffix(".fault").symlink_to(str(change))
        process = run.start(nodes=1)
        wait_until(lambda p=process: p.poll() is not None or (tmp_path / "out.stalled").exists())
        kill_all(process)
        if process.returncode != -9:
            break
        half_filled += any(run.out.glob("[a-z]*"))
    assert process.returncode == 0
    assert half_filled > 1
    assert sorted(file.name for file in run.out.glob("[a-z]*")) == names
    assert read_result(run.out)["digest"] == digest
