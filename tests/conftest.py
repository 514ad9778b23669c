"""Fixtures that drive the real program. Their helpers are in support/harness.py."""

import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import LastingCluster, lasting_cluster, write_job


@pytest.fixture(scope="session", autouse=True)
def heed_signals() -> None:
    """A shell's background jobs ignore SIGINT, and nohup's SIGHUP, which the tests send."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGHUP, signal.SIG_DFL)


@pytest.fixture(scope="session", autouse=True)
def own_ports() -> None:
    """Keeps one process's tests from taking the ports of a node that another's has killed."""
    low, high = map(int, os.environ.get("ADHEX_PORTS", "16384-32767").split("-"))
    count = (high + 1 - low) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    first = low + count * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    os.environ["ADHEX_PORTS"] = f"{first}-{first + count - 1}"


@pytest.fixture(scope="session", autouse=True)
def accept_toys() -> None:
    """Toy jobs are too coarse and too small to be sound."""
    os.environ["ADHEX_ACCEPT"] = "all"


@pytest.fixture
def doubting(monkeypatch: pytest.MonkeyPatch) -> None:
    """No doubt is accepted but those that a job names, as for a user."""
    monkeypatch.delenv("ADHEX_ACCEPT")


@pytest.fixture
def job(tmp_path: Path) -> Path:
    """A small gradient job."""
    return write_job(tmp_path / "job")


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LastingCluster]:
    """Three nodes for all of a file's tests, which must leave them running."""
    with lasting_cluster(tmp_path_factory.mktemp("cluster"), nodes=3) as running:
        yield running


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LastingCluster]:
    """Three nodes that one test may harm."""
    with lasting_cluster(tmp_path / "cluster", nodes=3) as running:
        yield running
