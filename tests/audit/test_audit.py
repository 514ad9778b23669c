"""A local cluster keeps every promise under faults, and the checker notices when one is broken."""

import copy
import fcntl
import importlib.util
import os
import pickle
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import load
import pytest
from check import expectations, extent, violations
from doctors import DOCTORS
from harness import PROGRAM, lasting_cluster
from history import History
from local_faults import crashed_logs, torment
from recorder import read_record
from registry import PROMISES

SEED = int(os.environ.get("ADHEX_AUDIT_SEED", "1"))
SECONDS = float(os.environ.get("ADHEX_AUDIT_SECONDS", "25"))
SIZES = os.environ.get("ADHEX_AUDIT_SIZES", "tiny small sheet rod strip").split()


@pytest.fixture(scope="module")
def callers() -> Iterator[int]:
    """A build with a sanitizer has no Python package."""
    package = importlib.util.find_spec("adhex")
    with pytest.MonkeyPatch.context() as patch:
        if package and package.origin:
            patch.setenv("PYTHONPATH", str(Path(package.origin).parents[1]))
        yield 1 if package else 0


def record_under_faults(folder: Path, callers: int) -> History:
    record = folder / "record.jsonl"
    users = [folder / f"{name}.toml" for name in ("ana", "ben", "cy")]
    with lasting_cluster(folder / "cluster", nodes=5) as cluster, ThreadPoolExecutor(1) as pool:
        for file in users:
            cluster.run("user", "add", file.stem, "--out", file)
        faults = pool.submit(torment, cluster, SEED, time.monotonic() + SECONDS)
        options = ["--program", PROGRAM, "--cluster", cluster.file, "--users", *users]
        options += ["--seconds", SECONDS, "--seed", SEED, "--record", record]
        load.main([*map(str, options), "--callers", str(callers), "--sizes", *SIZES])
        (folder / "faults.txt").write_text("\n".join(faults.result()))
    assert not crashed_logs(cluster.folder)
    calls = read_record(record)
    return History(calls, expectations([str(PROGRAM)], calls, {}))


@pytest.fixture(scope="module")
def history(tmp_path_factory: pytest.TempPathFactory, callers: int) -> History:
    """One record for all of pytest's processes, so the one that is judged is the one doctored."""
    own = tmp_path_factory.getbasetemp()
    file = (own.parent if "PYTEST_XDIST_WORKER" in os.environ else own) / "history.pickle"
    with file.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not file.exists():
            made = record_under_faults(tmp_path_factory.mktemp("audit"), callers)
            file.write_bytes(pickle.dumps((made.calls, made.expected)))
    return History(*pickle.loads(file.read_bytes()))


def test_every_promise_is_kept_under_faults(history: History) -> None:
    assert violations(history) == {}
    assert extent(history)["downloads"] > 0


def test_every_promise_has_a_doctor() -> None:
    assert {promise for promise, _ in DOCTORS.values()} == set(PROMISES)


@pytest.mark.parametrize("name", DOCTORS)
def test_a_doctored_record_fails(history: History, name: str) -> None:
    promise, doctor = DOCTORS[name]
    doctored = copy.deepcopy(history)
    doctor(doctored)
    found = set(PROMISES[promise](History(doctored.calls, doctored.expected)))
    assert found - set(PROMISES[promise](history))
