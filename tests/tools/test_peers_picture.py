"""The plotted table's ratios follow from its runs."""

import runpy
from pathlib import Path

import pytest
from harness import ROOT


def test_each_stated_ratio_is_that_of_the_medians(tmp_path: Path) -> None:
    tool = runpy.run_path(str(ROOT / "tools/peers_picture.py"))
    rows = tool["read_table"](ROOT / "docs/performance.md")
    assert len(rows) >= 9
    assert [row.stated for row in rows] == pytest.approx([row.ratio for row in rows], abs=0.0501)
    tool["draw"](rows, tmp_path / "peers.png")
    assert (tmp_path / "peers.png").read_bytes().startswith(b"\x89PNG")
