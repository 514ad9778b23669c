"""These tests meet every doubt, as a user does."""

from pathlib import Path

import pytest


@pytest.fixture(autouse=True)
def in_own_folder(doubting: None, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
