"""What an earlier adhex stored still opens, and what a later one stored is refused by name."""

import shutil
import subprocess
from pathlib import Path

import pytest
from harness import adhex, lasting_cluster, read_result
from old_results import assert_close_result, assert_same_result, with_first_defaults


def replace_in(file: Path, old: bytes, new: bytes) -> None:
    content = file.read_bytes()
    assert old in content
    file.write_bytes(content.replace(old, new, 1))


@pytest.mark.parametrize("archive", [f"format-{number}.tar.xz" for number in range(1, 8)])
def test_a_stored_cluster_opens_whole(archive: str, stored: Path, tmp_path: Path) -> None:
    earlier = archive != "format-8.tar.xz"
    untimed = archive < "format-5.tar.xz"
    old_defaults = archive in {"format-1.tar.xz", "format-2.tar.xz"}
    fit = with_first_defaults(stored / "fit") if old_defaults else stored / "fit/job.toml"
    with lasting_cluster(stored / "cluster", nodes=3) as cluster:
        for job_id in (1, 2):
            cluster.result(job_id, tmp_path / f"result-{job_id}")
            assert_same_result(stored / f"result-{job_id}", tmp_path / f"result-{job_id}")
        assert (read_result(tmp_path / "result-1")["pace"] is None) == untimed
        trace = cluster.run("result", 1, "--timeline", tmp_path / "trace.json", code=2 * untimed)
        assert ("has no timeline" in trace.stderr) == untimed
        assert cluster.json("status", 3)["state"] == "cancelled"
        resumed = cluster.result(4, tmp_path / "resumed")
        assert cluster.submit(fit, "--key", "monday") == "2"
        again = cluster.submit(stored / "unfinished/job.toml")
        assert int(again) > 4
        assert resumed["digest"] == cluster.result(again, tmp_path / "again")["digest"]
    recovery = resumed["recoveries"][0]
    # A gradient of other numerics starts again.
    assert any("An earlier release stored" in note for note in resumed["notes"]) == earlier
    assert (recovery["phase"], recovery["saved_step"] == 0) == ("reverse", earlier)


@pytest.mark.parametrize("archive", ["archived-1.tar.xz"])
def test_a_stored_archive_brings_its_jobs_back(archive: str, tmp_path: Path) -> None:
    subprocess.run(["tar", "-xf", Path(__file__).with_name(archive)], cwd=tmp_path, check=True)
    with lasting_cluster(tmp_path / "new", 1, more=("--archive", tmp_path / "archive")) as cluster:
        cluster.run("records", "restore", "--archive", "--data", cluster.data("n0"))
        assert cluster.submit(tmp_path / "gradient/job.toml", "--key", "monday") == "1"
        cluster.result(1, tmp_path / "gradient/new")
        assert "archive" in cluster.result(2, tmp_path / "fit/new")["recoveries"][0]["cause"]
    assert_same_result(tmp_path / "result-1", tmp_path / "gradient/new")
    adhex("run", tmp_path / "fit/job.toml", "--out", tmp_path / "fresh", "--threads", 1)
    assert_close_result(tmp_path / "result-2", tmp_path / "fit/new", within=1e-9)
    resumed, fresh = (read_result(tmp_path / name)["verdict"] for name in ("fit/new", "fresh"))
    assert resumed == fresh


def test_the_first_defaults_give_a_stored_fit_again(stored: Path, tmp_path: Path) -> None:
    adhex("run", with_first_defaults(stored / "fit"), "--out", tmp_path / "again", "--threads", 1)
    assert_close_result(stored / "result-2", tmp_path / "again")


def continued(stored: Path) -> Path:
    job = with_first_defaults(stored / "fit")
    job.write_text(job.read_text() + '\ncontinue_from = "../result-2"\n')
    return job


def test_a_stored_fit_can_be_continued(stored: Path, tmp_path: Path) -> None:
    adhex("run", continued(stored), "--out", tmp_path / "more", "--threads", 1)
    first_loss = read_result(tmp_path / "more")["history"][0]["loss"]
    assert first_loss == pytest.approx(read_result(stored / "result-2")["loss"], rel=1e-9)


def test_a_newer_result_is_refused(stored: Path) -> None:
    replace_in(stored / "result-2/result.json", b'"format": 1', b'"format": 2')
    assert "format 2" in adhex("check", continued(stored), code=2).stderr


def test_a_newer_cluster_file_is_refused(stored: Path) -> None:
    replace_in(stored / "cluster/cluster.toml", b"format = 1", b"format = 2")
    assert "format 2" in adhex("cluster", "up", "--dir", stored / "cluster", code=2).stderr


def test_a_newer_data_folder_is_refused_and_left_alone(stored: Path, tmp_path: Path) -> None:
    data = stored / "cluster/nodes/n0/data"
    replace_in(data / "identity", b"format 1", b"format 2")
    before = shutil.copytree(data, tmp_path / "before")
    file = stored / "cluster/cluster.toml"
    refusal = adhex("node", "--cluster", file, "--name", "n0", "--data", data, code=2)
    assert "format 2" in refusal.stderr
    subprocess.run(["diff", "--recursive", "--exclude=.lock", before, data], check=True)
