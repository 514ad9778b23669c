"""Opens the archives that make.py wrote."""

import json
import subprocess
import tomllib
from pathlib import Path

import pytest
from harness import lasting_cluster


@pytest.fixture
def archive() -> str:
    return "format-1.tar.xz"


@pytest.fixture
def stored(archive: str, tmp_path: Path) -> Path:
    """The archive's folder. It has no keys, so its cluster gets new ones, and ports."""
    folder = tmp_path / "stored"
    folder.mkdir()
    subprocess.run(["tar", "-xf", Path(__file__).with_name(archive)], cwd=folder, check=True)
    with lasting_cluster(tmp_path / "new", nodes=3) as new:
        text = new.file.read_text()
    old_id = json.loads((folder / "about.json").read_text())["id"]
    (folder / "cluster/cluster.toml").write_text(text.replace(tomllib.loads(text)["id"], old_id))
    return folder
