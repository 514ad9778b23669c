"""A lasting cluster's archive, on real processes with etcd."""

import json
import pickle
import shutil
import stat
import tomllib
from pathlib import Path

import adhex as library
import pytest
from harness import adhex, lasting_cluster, wait_until, write_job


@pytest.fixture(params=["folder", "bucket"])
def place(request, tmp_path):
    if request.param == "folder":
        return str(tmp_path / "archive")
    request.getfixturevalue("s3")
    return "s3://lab/ours"


def with_archive(folder, place, nodes=3):
    return lasting_cluster(folder, nodes, more=("--archive", place))


def catch_up(cluster):
    wait_until(lambda: cluster.json("status")["archive"]["jobs_behind"] == 0)


def lose_every_machine(cluster):
    cluster.cut_power()
    for node in cluster.nodes:
        shutil.rmtree(cluster.data(node))


def restore(cluster, code=0):
    keeper = cluster.json("status")["leader"]
    return cluster.json(
        "records", "restore", "--archive", "--data", cluster.data(keeper), code=code
    )


def test_jobs_outlive_every_machine_twice(place, fit, job, tmp_path):
    with with_archive(tmp_path / "c", place) as cluster:
        gradient = cluster.submit(job, "--key", "mine")
        digest = cluster.result(gradient, tmp_path / "before")["digest"]
        removed = cluster.submit(write_job(tmp_path / "other", seed=3))
        cluster.result(removed, tmp_path / "removed")
        catch_up(cluster)
        cluster.run("remove", removed)
        fitted = cluster.submit(fit[0])
        wait_until(
            lambda: cluster.json("status", fitted)["archive"]["has"] not in ("", "the inputs")
        )
        lose_every_machine(cluster)

    # The same file, on empty disks.
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        assert "records restore" in cluster.run("submit", job, "--timeout", 1, code=1).stderr
        assert restore(cluster)["not_archived"] == []
        assert cluster.result(gradient, tmp_path / "after")["digest"] == digest
        assert cluster.submit(job, "--key", "mine") == gradient
        result = cluster.result(fitted, tmp_path / "fitted")
        assert result["digest"] == fit[1]["digest"]
        assert "archive" in result["recoveries"][0]["cause"]
        again = cluster.json("rerun", gradient)["id"]
        assert int(again) > int(fitted)
        assert cluster.result(again, tmp_path / "again")["digest"] == digest
        catch_up(cluster)
        lose_every_machine(cluster)

    # Even the cluster's file is lost.
    with with_archive(tmp_path / "new", place, nodes=1) as cluster:
        assert restore(cluster)["restored"] >= 3
        assert cluster.result(again, tmp_path / "at last")["digest"] == digest
        assert int(cluster.submit(job)) > int(again) + 1_000_000


@pytest.mark.parametrize("accepts_loss", [True, False])
def test_a_new_cluster_that_lost_its_keepers_can_still_restore(accepts_loss, job, tmp_path):
    with with_archive(tmp_path / "c", tmp_path / "archive", nodes=1) as cluster:
        made = cluster.submit(job)
        digest = cluster.result(made, tmp_path / "before")["digest"]
        catch_up(cluster)
    with with_archive(tmp_path / "d", tmp_path / "archive") as cluster:
        wait_until(lambda: len(cluster.json("status")["keepers"]) == 3)
        cluster.cut_power()
        for node in "n1", "n2":
            shutil.rmtree(cluster.data(node))
        for node in cluster.nodes:
            cluster.restart(node)
        wait_until(
            lambda: "too much is lost" in cluster.run("status", "--timeout", 3, code=1).stderr
        )
        if accepts_loss:
            cluster.run("records", "accept-loss", "--data", cluster.data("n0"))
            wait_until(lambda: "no job is taken" in cluster.run("status").stdout)
        cluster.run("records", "restore", "--archive", "--data", cluster.data("n0"))
        assert cluster.result(made, tmp_path / "after")["digest"] == digest


def test_restores_whose_clusters_wrote_nothing_give_out_other_ids(job, tmp_path):
    archive = tmp_path / "archive"
    with with_archive(tmp_path / "c", archive, nodes=1) as cluster:
        cluster.submit(job)
        catch_up(cluster)
    heads = {path: path.read_bytes() for path in archive.glob("cluster/*.head")}
    ids = []
    for name in "de":
        with with_archive(tmp_path / name, archive, nodes=1) as cluster:
            restore(cluster)
            ids.append(int(cluster.submit(job)))
        for path in archive.glob("cluster/*.head"):
            path.unlink()
        for path in archive.glob(f"cluster/*/{ids[-1]:012}-*"):
            shutil.rmtree(path)
        for path, head in heads.items():
            path.write_bytes(head)
    assert ids[1] - ids[0] > 100_000  # Far more jobs than the first can have taken meanwhile.


def test_an_older_backup_takes_nothing_from_the_archive(fit, tmp_path):
    backup = tmp_path / "backup"
    # Its records lie in parts.
    large = write_job(
        tmp_path / "large", shape=(64, 64, 48), blocks=(16, 16, 12), steps=4, round_steps=1
    )
    with with_archive(tmp_path / "c", tmp_path / "archive") as cluster:
        fitted = cluster.submit(fit[0])
        wait_until(lambda: cluster.json("status", fitted)["history"])
        cluster.run("records", "backup", backup, "--data", cluster.data("n0"))
        cluster.result(fitted, tmp_path / "first")
        later = cluster.submit(large)
        digest = cluster.result(later, tmp_path / "later")["digest"]
        catch_up(cluster)

        cluster.run("records", "restore", backup, "--data", cluster.data("n0"))
        result = cluster.result(fitted, tmp_path / "second")
        assert result["digest"] == fit[1]["digest"]
        assert any("archive" in recovery["cause"] for recovery in result["recoveries"])
        catch_up(cluster)
        assert cluster.json("status")["forgotten"] == [later]

        assert restore(cluster)["restored"] == 2
        assert cluster.result(later, tmp_path / "back")["digest"] == digest
        assert cluster.result(fitted, tmp_path / "third")["recoveries"] == result["recoveries"]


def roll_back_past_a_job(job, tmp_path, knows_archive=True):
    """Leaves a cluster whose disks know one job, and whose archive knows two. Gives the second."""
    more = ("--archive", tmp_path / "archive") if knows_archive else ()
    with lasting_cluster(tmp_path / "c", 3, more=more) as cluster:
        cluster.result(cluster.submit(job), tmp_path / "first")
    shutil.copytree(tmp_path / "c/nodes", tmp_path / "snapshot")
    if not knows_archive:
        (tmp_path / "archive/cluster").mkdir(parents=True, mode=0o700)
        file = tmp_path / "c/cluster.toml"
        file.write_text(f'archive = "{tmp_path}/archive"\n' + file.read_text())
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        later = cluster.submit(write_job(tmp_path / "later", seed=2))
        digest = cluster.result(later, tmp_path / "later/out")["digest"]
        catch_up(cluster)
    shutil.rmtree(tmp_path / "c/nodes")
    shutil.move(tmp_path / "snapshot", tmp_path / "c/nodes")
    return later, digest


def test_old_disks_give_no_id_that_the_archive_knows(job, tmp_path):
    later, digest = roll_back_past_a_job(job, tmp_path)
    for _ in range(3):  # Each start raises the leader's term.
        with lasting_cluster(tmp_path / "c", 3) as cluster:
            assert "later jobs" in cluster.run("submit", job, "--timeout", 2, code=1).stderr
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        restore(cluster)
        assert cluster.result(later, tmp_path / "back")["digest"] == digest
        assert int(cluster.submit(job)) > int(later)


def test_old_disks_give_no_id_twice_while_the_archive_fails(job, tmp_path):
    digests = dict([roll_back_past_a_job(job, tmp_path)])
    shutil.copytree(tmp_path / "c/nodes", tmp_path / "snapshot")
    for seed in 3, 4, 5:
        shutil.rmtree(tmp_path / "c/nodes")
        shutil.copytree(tmp_path / "snapshot", tmp_path / "c/nodes")
        (tmp_path / "archive").rename(tmp_path / "away")
        with lasting_cluster(tmp_path / "c", 3) as cluster:
            made = cluster.submit(write_job(tmp_path / f"other{seed}", seed=seed))
            assert made not in digests
            digest = cluster.result(made, tmp_path / f"out{seed}")["digest"]
            (tmp_path / "away").rename(tmp_path / "archive")
            catch_up(cluster)
            assert set(cluster.json("status")["forgotten"]) == set(digests)
            digests[made] = digest
    # The next leader keeps the archive too.
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        made = cluster.submit(job)
        digests[made] = cluster.result(made, tmp_path / "last")["digest"]
        catch_up(cluster)
        lose_every_machine(cluster)
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        assert restore(cluster)["restored"] == 6
        for made, digest in digests.items():
            assert cluster.result(made, tmp_path / f"back{made}")["digest"] == digest


@pytest.mark.parametrize("knows_archive", [True, False])
@pytest.mark.parametrize("setting", ["", 'archive = "{}"'], ids=["none", "empty"])
def test_old_disks_give_no_id_twice_without_their_archive(job, tmp_path, setting, knows_archive):
    later, _ = roll_back_past_a_job(job, tmp_path, knows_archive)
    (tmp_path / "empty/cluster").mkdir(parents=True, mode=0o700)
    file = tmp_path / "c/cluster.toml"
    text = file.read_text()
    file.write_text(text.replace("archive = ", setting.format(tmp_path / "empty") + " # "))
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        newer = cluster.submit(write_job(tmp_path / "other", seed=3))
        assert newer != later
        file.write_text(text)
        assert [job["id"] for job in restore(cluster)["forgotten"]] == [newer]


def test_old_disks_give_no_id_twice_once_their_archive_is_emptied(job, tmp_path):
    later, _ = roll_back_past_a_job(job, tmp_path)
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        wait_until(lambda: "later jobs" in cluster.run("status", "--json").stdout)
        (tmp_path / "archive").rename(tmp_path / "aside")
        (tmp_path / "archive/cluster").mkdir(parents=True, mode=0o700)
        other = write_job(tmp_path / "other", seed=3)
        assert cluster.submit(other) != later


def test_empty_disks_give_no_id_twice(job, tmp_path):
    ids = []
    for _ in range(3):
        with lasting_cluster(tmp_path / "c", 1) as cluster:
            ids.append(int(cluster.submit(job)))
        shutil.rmtree(cluster.data("n0"))
    assert 1 == ids[0] < ids[1] < ids[2]


def test_new_nodes_take_no_other_folder_for_the_archive(job, tmp_path):
    """As when they start before its mount is there."""
    archive, server = tmp_path / "archive", tmp_path / "server"
    with with_archive(tmp_path / "c", archive, nodes=1) as cluster:
        made = cluster.submit(job)
        digest = cluster.result(made, tmp_path / "before")["digest"]
        catch_up(cluster)
        lose_every_machine(cluster)
    archive.rename(server)
    (archive / "cluster").mkdir(parents=True, mode=0o700)
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        wait_until(lambda: "mark" in str(cluster.json("status")["warnings"]))
        cluster.run("submit", job, "--timeout", 1, code=1)
        assert "without the archive's mark" in restore(cluster, code=2)["error"]
        assert not list((archive / "cluster").iterdir())
        shutil.rmtree(archive)
        server.rename(archive)
        restore(cluster)
        assert cluster.result(made, tmp_path / "after")["digest"] == digest


def test_a_restore_reads_nothing_below_its_nodes_missing_mount(job, tmp_path):
    with with_archive(tmp_path / "c", tmp_path / "archive", nodes=1) as cluster:
        cluster.result(cluster.submit(job), tmp_path / "out")
        catch_up(cluster)
    (cluster.data("n0") / "archive-mount").write_text(f"{tmp_path.resolve() / 'archive'}\n")
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        assert "nothing is mounted" in restore(cluster, code=2)["error"]
        assert not list((tmp_path / "archive/cluster").glob("*.restore"))


def test_a_restore_lists_a_job_whose_id_the_backup_has_for_another(job, tmp_path):
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        first = cluster.submit(job)
        cluster.result(first, tmp_path / "first")
        backup = tmp_path / "backup", "--data", cluster.data("n0")
        cluster.run("records", "backup", *backup)
    shutil.rmtree(cluster.data("n0") / "records")  # The cluster starts afresh.
    cluster.count_from_one_again()
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        assert cluster.submit(write_job(tmp_path / "other", seed=3)) == first
        restored = cluster.json("records", "restore", *backup, "--assume-ours")
        assert [job["id"] for job in restored["forgotten"]] == [first]


def test_a_key_keeps_its_job_when_an_earlier_job_with_that_key_is_removed(job, tmp_path):
    other = write_job(tmp_path / "other", seed=3)
    with with_archive(tmp_path / "c", tmp_path / "archive", nodes=1) as cluster:
        backup = tmp_path / "backup", "--data", cluster.data("n0")
        cluster.run("records", "backup", *backup)
        forgotten = cluster.submit(job, "--key", "mine")
        cluster.result(forgotten, tmp_path / "out")
        catch_up(cluster)
        cluster.run("records", "restore", *backup)
        later = cluster.submit(other, "--key", "mine")
        catch_up(cluster)
        restore(cluster)
        cluster.run("remove", forgotten)
        assert cluster.submit(other, "--key", "mine") == later


def test_a_job_whose_result_lacks_a_pack_can_be_rerun(job, tmp_path):
    archive = tmp_path / "archive"
    with lasting_cluster(tmp_path / "c", 1) as cluster:
        made = cluster.submit(job)
        digest = cluster.result(made, tmp_path / "before")["digest"]
    with with_archive(tmp_path / "c", archive, nodes=1) as cluster:
        catch_up(cluster)
    next(archive.glob("cluster/*/*/result-*.pack")).unlink()
    with with_archive(tmp_path / "d", archive, nodes=1) as cluster:
        restore(cluster)
        again = cluster.json("rerun", made)["id"]
        assert cluster.result(again, tmp_path / "after")["digest"] == digest


def test_it_is_private_holds_no_keys_and_is_freed(job, tmp_path):
    archive = tmp_path / "archive"
    with with_archive(tmp_path / "c", archive) as cluster:
        kept, removed = cluster.submit(job), cluster.submit(job)
        cluster.result(removed, tmp_path / "out")
        catch_up(cluster)
        assert f"The archive {archive} is up to date." in cluster.run("status").stdout
        cluster.run("remove", removed)
        wait_until(lambda: not list(archive.glob(f"cluster/*/{int(removed):012}-*")))
    assert list(archive.glob(f"cluster/*/{int(kept):012}-*/result-*.entry"))
    key = tomllib.loads(cluster.file.read_text())["authority"]["key"].splitlines()[1].encode()
    for path in archive.rglob("*"):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0
        assert path.is_dir() or key not in path.read_bytes()


def test_one_that_is_deleted_whole_is_behind_for_every_job(job, tmp_path):
    archive = tmp_path / "archive"
    with with_archive(tmp_path / "c", archive, nodes=1) as cluster:
        for out in "first", "second":
            cluster.result(cluster.submit(job), tmp_path / out)
        catch_up(cluster)
        shutil.rmtree(archive.rename(tmp_path / "deleted"))
        wait_until(lambda: "sees no folder" in str(cluster.json("status")["warnings"]))
        assert cluster.json("status")["archive"]["jobs_behind"] == 2
        assert "up to date" not in cluster.run("status").stdout
        (archive / "cluster").mkdir(parents=True)
        catch_up(cluster)
        assert len(list(archive.glob("cluster/*/*/result-*.entry"))) == 2


def test_a_result_that_no_node_has_is_read_from_it(job, tmp_path):
    with lasting_cluster(tmp_path / "c", 3) as cluster:
        adhex("user", "add", "ada", "--cluster", cluster.file, "--out", tmp_path / "ada.toml")
        as_ada = "--cluster", tmp_path / "ada.toml", "--json"
        made = json.loads(adhex("submit", job, *as_ada).stdout)["id"]
        digest = cluster.result(made, tmp_path / "before")["digest"]
        refusal = adhex(
            "cluster", "up", "--dir", cluster.folder, "--archive", tmp_path / "a", code=2
        )
        assert "cluster down" in refusal.stderr
    # The job is older than the archive.
    with with_archive(tmp_path / "c", tmp_path / "a") as cluster:
        catch_up(cluster)
        for piece in cluster.folder.glob("nodes/*/data/pieces-1/*"):
            piece.unlink()
        after = json.loads(adhex("result", made, "--out", tmp_path / "after", *as_ada).stdout)
        assert after["digest"] == digest


def test_a_cluster_with_jobs_of_its_own_leaves_anothers_archive_alone(job, tmp_path):
    archive = tmp_path / "archive"
    with with_archive(tmp_path / "theirs", archive, nodes=1) as cluster:
        cluster.result(cluster.submit(job), tmp_path / "theirs/out")
        catch_up(cluster)
    before = sorted(archive.rglob("*"))
    with lasting_cluster(tmp_path / "ours", 1) as cluster:
        cluster.submit(job)
    with with_archive(tmp_path / "ours", archive, nodes=1) as cluster:
        cluster.result(cluster.submit(job), tmp_path / "ours/out")
        wait_until(lambda: "or of another" in cluster.run("status").stdout)
        assert "another cluster" in restore(cluster, code=2)["error"]
    before.append(Path(tomllib.loads((tmp_path / "ours/cluster.toml").read_text())["archive_mark"]))
    assert {path for path in archive.rglob("*") if path.suffix != ".restore"} == set(before)


def test_bad_archives_and_commands_are_refused(shared_cluster, tmp_path):
    (tmp_path / "file").touch()
    for verb in ["up"], ["init", "--hosts", "127.0.0.1"]:
        made = adhex(
            "cluster", *verb, "--dir", tmp_path / "c", "--archive", tmp_path / "file", code=2
        )
        assert "can't be used" in made.stderr
        assert not (tmp_path / "c").exists()
    assert "names no archive" in restore(shared_cluster, code=2)["error"]
    data = "--data", shared_cluster.data("n0")
    for words in [], [tmp_path], ["--archive", tmp_path]:
        assert (
            "--archive alone"
            in shared_cluster.run("records", "restore", *words, *data, code=2).stderr
        )


def test_a_python_cluster_gives_its_archive_to_every_job(job, tmp_path, monkeypatch):
    other = write_job(tmp_path / "other", seed=3)
    monkeypatch.chdir(tmp_path)
    with library.Cluster(threads=1, archive="archive") as cluster:
        monkeypatch.chdir(job.parent)
        first = [cluster.run(job), pickle.loads(pickle.dumps(cluster)).submit(other).result()]
    assert len(list(tmp_path.glob("archive/*/result-*.entry"))) == 2
    with library.Cluster(nodes=2, threads=1, archive=tmp_path / "archive") as cluster:
        again = [cluster.submit(job).result(), cluster.run(other)]
    for one, same in zip(first, again, strict=True):
        assert (one.info["digest"], one.info["seconds"]) == (
            same.info["digest"],
            same.info["seconds"],
        )
