"""Compares what this release gives with what an earlier one stored."""

from pathlib import Path

import numpy as np
import pytest
from harness import read_result

DOUBTED = 0.49  # The most trust of a cell that a check doubts.


def assert_same_result(old: Path, new: Path) -> None:
    before, after = read_result(old), read_result(new)
    if not any("predicted" in beat for beat in before["beats"]):  # Releases before 0.6.0 had none.
        after["outputs"] = [name for name in after["outputs"] if not name.startswith("predicted_")]
        for beat in after["beats"]:
            beat.pop("predicted", None)
    for key in ("id", "sequence", "digest", "loss", "receipt", "beats", "outputs"):
        assert after[key] == before[key]
    for name in before["outputs"]:
        np.testing.assert_array_equal(np.load(new / f"{name}.npy"), np.load(old / f"{name}.npy"))


def assert_close_result(old: Path, new: Path, within: float = 1e-12) -> None:
    """Other numerics round differently, and today's checks may doubt cells that were trusted."""
    before, after = read_result(old), read_result(new)
    assert after["loss"] == pytest.approx(before["loss"], rel=within, abs=0)
    assert before["outputs"]
    for name in before["outputs"]:
        was, now = np.load(old / f"{name}.npy"), np.load(new / f"{name}.npy")
        assert np.nanmax(np.abs(was)) > 0
        if name == "trust":
            was = np.where(now == DOUBTED, np.minimum(was, DOUBTED), was)
        np.testing.assert_allclose(now, was, rtol=0, atol=within * np.nanmax(np.abs(was)))


def with_first_defaults(folder: Path) -> Path:
    """A stored fit's file, with the keys that say what its release did by default."""
    text = (folder / "job.toml").read_text().replace("[[beat]]", "[[beat]]\noffset = 0")
    keys = '[fit]\nregulariser = "smoothness"\nscreen = false\npinned = true'
    (folder / "first.toml").write_text(text.replace("[fit]", keys))
    return folder / "first.toml"
