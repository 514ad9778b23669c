"""Models that are built outside the engine: those that the manual prints, and an awkward one."""

import re
from pathlib import Path
from typing import Any

from harness import ROOT, adhex_json


def blocks(language: str) -> list[str]:
    text = (ROOT / "docs/own-models.md").read_text()
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)


def build(source: str, folder: Path, code: int = 0) -> Any:
    folder.mkdir()
    (folder / "model.hpp").write_text(source)
    return adhex_json("models", "build", folder / "model.hpp", "--out", folder, code=code)


SOURCES = {
    "fitzhugh": blocks("cpp")[0],
    "heat": blocks("cpp")[1],
    "lopsided": Path(__file__).with_name("lopsided.hpp").read_text(),
}
