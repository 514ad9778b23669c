"""The examples of the manual work as they stand."""

import os
import re
import subprocess
import sys
from pathlib import Path

import adhex
import pytest
from harness import PATIENCE, PROGRAM, ROOT, LastingCluster


def examples(page: str, language: str) -> str:
    text = (ROOT / "docs" / page).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    assert len(blocks) > 3
    return "\n".join(blocks)


def run_shell(page: str, folder: Path, **environment: str) -> str:
    """What the page's commands print."""
    path = f"{PROGRAM.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    command = ["bash", "-ec", examples(page, "sh")]
    return subprocess.check_output(
        command,
        cwd=folder,
        env=os.environ | {"PATH": path, **environment},
        text=True,
        timeout=PATIENCE,
    )


@pytest.mark.usefixtures("doubting")
def test_the_python_page(tmp_path: Path) -> None:
    environment = os.environ | {"PYTHONPATH": str(Path(adhex.__file__).parents[1])}
    command = [sys.executable, "-c", examples("python.md", "python")]
    subprocess.run(command, check=True, cwd=tmp_path, env=environment, timeout=PATIENCE)


def test_the_commands_page(cluster: LastingCluster, job: Path) -> None:
    run_shell("commands.md", job.parent, ADHEX_CLUSTER=str(cluster.file))
    assert (job.parent / "kept" / "result.json").exists()


@pytest.mark.usefixtures("doubting")
def test_the_first_fit(tmp_path: Path) -> None:
    try:
        printed = run_shell("first-fit.md", tmp_path)
    finally:
        subprocess.run([PROGRAM, "cluster", "down", "--dir", tmp_path / "lab"], check=False)
    found = re.search(r"in the scar (\S+) S/m, elsewhere (\S+)", printed)
    assert found
    assert float(found[1]) == pytest.approx(0.09, rel=0.15)
    assert float(found[2]) == pytest.approx(0.3, rel=0.03)


def test_links_lead_somewhere() -> None:
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/*.md")]
    links = [
        (page, to) for page in pages for to in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())
    ]
    assert len(links) > 50
    assert [(page.name, to) for page, to in links if not (page.parent / to).exists()] == []
