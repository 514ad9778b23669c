"""Half-done fits and keys of 0.5.0 and 0.6.0 outlast the upgrade. See fits_to_signals.py."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from fits_to_signals import KEYS, write_fit
from harness import adhex, lasting_cluster, read_result


@pytest.fixture(params=["signals-6.tar.xz", "signals-7.tar.xz"])
def archive(request):
    return request.param


def reworded(stored: Path) -> Path:
    """Another name, other resources, and the same points in another file, which is described."""

    def change(keys):
        keys |= {"name": "again", "resources": {"save_every": 4000}}
        described = {"data": "titled.csv", "frame": "grid", "time_unit": "ms", "unit": "mm"}
        keys["beat"][0]["observed"] = described

    points = (stored / "points.csv").read_text()
    (stored / "titled.csv").write_text(f"# Study 12, map 3, pacing at 600 ms\n{points}")
    return write_fit(stored, "reworded.json", change)


def assert_went_on(result, stored: Path) -> None:
    assert result["recoveries"][0]["saved_evaluation"] >= 2
    before = json.loads((stored / "history.json").read_text())
    assert result["history"][-1]["loss"] == pytest.approx(before[-1]["loss"], rel=0.05)


@pytest.mark.parametrize("place", ["archive", "out.adhex-progress"])
def test_a_reworded_fit_goes_on_from_its_own_archive(stored, place):
    (stored / "archive").rename(stored / place)
    more = ["--archive", stored / place] * (place == "archive")
    said = adhex("run", reworded(stored), "--out", stored / "out", "--threads", 1, *more).stderr
    assert "taken from the archive: iteration" in said
    assert_went_on(read_result(stored / "out"), stored)


def test_another_job_starts_afresh_and_one_in_doubt_stops(stored):
    def run(change, code):
        job = write_fit(stored, "changed.json", change)
        more = "--archive", stored / "archive", "--threads", 1
        return adhex("run", job, "--out", stored / "out", *more, code=code).stderr

    (folder,) = (stored / "archive").iterdir()
    doubled = {"data": "signals.npy", "gain": 2}
    assert str(folder) in run(lambda keys: keys["beat"][0].update(observed_signals=doubled), 2)
    assert str(folder) in run(lambda keys: keys["time"].pop("dt"), 2)
    assert "starts afresh" in run(lambda keys: keys["fit"].update(iterations=0), 0)


@pytest.mark.parametrize("source", ["disks", "the cluster's archive"])
def test_a_clusters_fit_goes_on_and_its_keys_give_their_jobs(stored, source):
    if source != "disks":
        shutil.rmtree(stored / "cluster")
    more = ("--archive", stored / "vault") * (source != "disks")
    with lasting_cluster(stored / "cluster", 3 if source == "disks" else 1, more=more) as cluster:
        if more:
            cluster.run("records", "restore", "--archive", "--data", cluster.data("n0"))
        for job in stored / "fit.json", reworded(stored):
            assert [cluster.submit(job, "--key", key) for key in KEYS] == ["1", "2", "3"]
        done = cluster.result(1, stored / "done")
        assert (
            done["history"][-1]["loss"]
            == json.loads((stored / "history.json").read_text())[-1]["loss"]
        )
        assert_went_on(cluster.result(3, stored / "resumed"), stored)


def test_a_fit_that_thinned_before_its_low_pass_starts_afresh(tmp_path):
    packed = Path(__file__).with_name("thinned-7.tar.xz")
    subprocess.run(["tar", "-xf", packed], cwd=tmp_path, check=True)
    more = "--archive", tmp_path / "archive", "--threads", 1
    said = adhex("run", tmp_path / "fit.json", "--out", tmp_path / "out", *more).stderr
    assert "thins the signals before the low-pass" in said
    assert "upgraded" not in read_result(tmp_path / "out")["job"]
