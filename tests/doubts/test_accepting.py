"""How a user goes on after a doubt, before the run and after it."""

from pathlib import Path

import pytest
from harness import LastingCluster, adhex, read_result
from sheet import check, pace, refusal, run, sheet, write

COARSE = sheet(
    grid={"shape": [48, 40, 1], "spacing": 0.5}, tissue={"sigma_l": 0.02, "sigma_t": 0.02}
)
# Enough for a lone cell, but too small to start a front.
TINY_SITE = sheet(beat=[{"stimulus": [pace(radius=0.3)]}])


def test_only_its_own_name_accepts_a_doubt() -> None:
    refusal(COARSE | {"accept": ["units"]}, "coarse-grid")
    (note,) = check(COARSE | {"accept": ["coarse-grid"]})["notes"]
    assert "too coarse" in note


@pytest.mark.parametrize("names", ["units, coarse-grid", "all"])
def test_the_environment_adds_names(monkeypatch: pytest.MonkeyPatch, names: str) -> None:
    monkeypatch.setenv("ADHEX_ACCEPT", names)
    assert check(COARSE)["speed_error"]["along"] < -0.25


def test_an_unknown_name_is_refused() -> None:
    assert "coarse-grid" in adhex("check", write(sheet(accept=["coarse"])), code=2).stderr


@pytest.mark.parametrize("how", ["--reference", "--threads=1"])
def test_a_site_that_does_not_capture_is_refused_after_the_run(how: str) -> None:
    check(TINY_SITE)
    assert "did not capture" in refusal(TINY_SITE, "no-capture", how)
    accepted = read_result(run(TINY_SITE | {"accept": ["no-capture"]}, how))
    assert accepted["unactivated"] > 1900
    kept = read_result(Path("refused-doubted"))
    assert kept["digest"] == accepted["digest"]
    assert "in doubt" in kept["notes"][-1]
    again = refusal(TINY_SITE, "no-capture", how).split("kept in ")[1].strip()
    assert "refused-doubted-" in again
    assert read_result(Path(again))["digest"] == accepted["digest"]


def test_a_cluster_keeps_a_doubted_result(
    shared_cluster: LastingCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = shared_cluster.run("submit", write(TINY_SITE)).stdout.strip()
    assert "no-capture" in shared_cluster.run("result", job, "--out", "out", code=2).stderr
    monkeypatch.setenv("ADHEX_ACCEPT", "no-capture")
    shared_cluster.run("result", job, "--out", "out")
