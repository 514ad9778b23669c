"""The manual's tutorials work as they stand, and its links and lists are true."""

import os
import re
import subprocess
import sys
from pathlib import Path

import adhex
import numpy as np
import pytest
from harness import PATIENCE, PROGRAM, ROOT, read_result

TUTORIALS = ["first-fit.md", "predicting.md", "commands.md", "python.md", "own-models.md"]
BLOCK = re.compile(r"(?:Save this as `(\S+)`[^\n]*\n\n)?^```(\w+)\n(.*?)^```", re.DOTALL | re.M)


def typed(page: str) -> str:
    """What a reader of the page types. Its Python blocks are one program."""
    blocks = BLOCK.findall((ROOT / "docs" / page).read_text())
    shell = [
        f"cat > {file} <<'FILE'\n{text}FILE\n" if file else text
        for file, language, text in blocks
        if file or language == "sh"
    ]
    if program := "".join(text for _, language, text in blocks if language == "python"):
        shell.append(f"cat > page.py <<'FILE'\n{program}FILE\npython3 page.py\n")
    assert shell
    return "".join(shell)


def follow(pages: list[str], folder: Path) -> str:
    """Types them into one shell, and returns what that prints."""
    environment = os.environ | {
        "PATH": f"{PROGRAM.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(Path(adhex.__file__).parents[1]),
    }
    command = ["bash", "-euc", "".join(map(typed, pages))]
    try:
        return subprocess.check_output(
            command, cwd=folder, env=environment, text=True, timeout=PATIENCE * len(TUTORIALS)
        )
    finally:
        for file in folder.rglob("cluster.toml"):
            subprocess.run([PROGRAM, "cluster", "down", "--dir", file.parent], check=False)


@pytest.mark.usefixtures("doubting")
def test_a_segmentation_and_an_ecg_give_a_prediction_with_intervals(tmp_path: Path) -> None:
    printed = follow(["ecg-to-prediction.md"], tmp_path)
    found = re.search(r"off by (\S+) ms; intervals of (\S+) ms hold (\d+)%", printed)
    assert found
    assert float(found[1]) < 4
    assert float(found[2]) < 16
    assert int(found[3]) >= 80
    assert "with a 90% band" in (tmp_path / "patient/paced/report.html").read_text()


@pytest.mark.usefixtures("doubting")
def test_the_tutorials_in_order_in_one_shell(tmp_path: Path) -> None:
    printed = follow(TUTORIALS, tmp_path)

    found = re.search(r"in the scar (\S+) S/m, elsewhere (\S+)", printed)
    assert found
    assert float(found[1]) == pytest.approx(0.09, rel=0.15)
    assert float(found[2]) == pytest.approx(0.3, rel=0.03)

    found = re.search(r"the map is off by (\S+) ms, and the ECG by (\S+)%", printed)
    assert found
    assert float(found[1]) < 1
    assert float(found[2]) < 10
    assert (tmp_path / "heart/movie/voltage_0.pvd").exists()

    assert read_result(tmp_path / "kept")["digest"] == read_result(tmp_path / "truth")["digest"]

    fitted = tmp_path / "fitzhugh/fitted"
    history = read_result(fitted)["history"]
    assert history[-1]["rms"] < history[0]["rms"] / 20
    assert np.median(np.load(fitted / "gain.npy")) == pytest.approx(4, rel=0.03)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_lead_somewhere() -> None:
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")]
    links = [
        (page.name, page.parent / (file or page.name), anchor)
        for page in pages
        for file, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", page.read_text())
    ]
    assert len(links) > 50
    assert [link for link in links if not link[1].exists()] == []
    assert [link for link in links if link[2] and link[2] not in anchors(link[1])] == []


def test_the_journal_lists_every_entry() -> None:
    listed = set(re.findall(r"\]\(([\w-]+\.md)\)", (ROOT / "journal/README.md").read_text()))
    assert listed == {entry.name for entry in ROOT.glob("journal/*.md")} - {"README.md"}


def test_the_pages_that_the_code_names_exist() -> None:
    named = {
        page
        for folder in ("bench", "examples", "python", "src", "tests", "tools")
        for file in (ROOT / folder).rglob("*")
        if file.suffix in {".cpp", ".hpp", ".py"}
        for page in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md", file.read_text())
    }
    assert len(named) > 5
    assert [page for page in named if not (ROOT / page).exists()] == []


def test_the_architecture_lists_the_folders_in_their_order() -> None:
    table = (ROOT / "docs/architecture.md").read_text().partition("| folder | job |")[2]
    layers = (ROOT / "cmake/Layers.cmake").read_text().partition("set(ADHEX_LAYERS")[2]
    assert re.findall(r"^\| `(\w+)` \|", table, re.MULTILINE) == layers.partition(")")[0].split()


def test_every_benchmark_is_named() -> None:
    pages = [ROOT / "bench/README.md", *ROOT.glob("docs/*.md"), *ROOT.glob("journal/*.md")]
    named = set(re.findall(r"\w+\.(?:py|cpp)\b", "\n".join(page.read_text() for page in pages)))
    scripts = {file.name for file in ROOT.glob("bench/*") if file.suffix in {".cpp", ".py"}}
    assert len(scripts) > 5
    assert scripts - named == set()
