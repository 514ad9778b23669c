"""The examples of docs/python.md and docs/commands.md work as they stand."""

import os
import re
import subprocess
import sys
from pathlib import Path

import adhex
from harness import PATIENCE, PROGRAM, ROOT, LastingCluster


def examples(page: str, language: str) -> str:
    text = (ROOT / "docs" / page).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    assert len(blocks) > 3
    return "\n".join(blocks)


def test_the_python_page(tmp_path: Path) -> None:
    environment = os.environ | {"PYTHONPATH": str(Path(adhex.__file__).parents[1])}
    command = [sys.executable, "-c", examples("python.md", "python")]
    subprocess.run(command, check=True, cwd=tmp_path, env=environment, timeout=PATIENCE)


def test_the_commands_page(cluster: LastingCluster, job: Path) -> None:
    path = f"{PROGRAM.parent}{os.pathsep}{os.environ['PATH']}"
    environment = os.environ | {"PATH": path, "ADHEX_CLUSTER": str(cluster.file)}
    command = ["bash", "-ec", examples("commands.md", "sh")]
    subprocess.run(command, check=True, cwd=job.parent, env=environment, timeout=PATIENCE)
    assert (job.parent / "kept" / "result.json").exists()
