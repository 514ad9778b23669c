from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import LastingCluster, lasting_cluster
from strips import SMALL


@pytest.fixture(scope="session")
def cache(tmp_path_factory: pytest.TempPathFactory, worker_id: str) -> Path:
    """A folder that all processes of this run of pytest share."""
    own = tmp_path_factory.getbasetemp()
    return own if worker_id == "master" else own.parent


@pytest.fixture
def clean(cache: Path) -> Path:
    """The small strip's result with no fault."""
    return SMALL.undisturbed(cache)


@pytest.fixture
def five(tmp_path: Path) -> Iterator[LastingCluster]:
    """Five nodes that one test may harm. The first three keep the records."""
    with lasting_cluster(tmp_path / "cluster", nodes=5) as running:
        yield running
