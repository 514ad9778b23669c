"""Fixtures for the Python package, which is imported from the build folder."""

from collections.abc import Iterator

import adhex
import pytest


@pytest.fixture(scope="session")
def local() -> Iterator[adhex.Cluster]:
    with adhex.Cluster(nodes=2, threads=1) as running:
        yield running
