"""Runs whose archive is in a bucket, on a real S3 server."""

import signal
import xml.etree.ElementTree as ET

import adhex as library
import pytest
from archives import kill_all
from harness import adhex, finish, read_result, start, wait_until, write_job

PLACE = "s3://lab/a b+c/é&=%41"


def command(job, out, place=PLACE, nodes=2):
    return "run", job, "--out", out, "--archive", place, "--nodes", nodes, "--threads", 1


def evaluations(s3):
    names = [name.rsplit("/", 1)[1] for name in s3.objects("lab") if name.endswith(".entry")]
    return max((int(name.split("-")[1]) for name in names), default=0)


@pytest.mark.parametrize("s3", [False, True], ids=["http", "https"], indirect=True)
def test_a_killed_fit_goes_on(s3, fit, tmp_path):
    job, undisturbed = fit
    first = start(*command(job, tmp_path / "out"))
    wait_until(lambda: evaluations(s3) >= 3 or first.poll() is not None)
    assert first.poll() is None, first.communicate()
    kill_all(first)
    said = adhex(*command(job, tmp_path / "out", PLACE + "/", nodes=3)).stderr
    assert "taken from the archive: iteration" in said
    assert "warning" not in said
    assert read_result(tmp_path / "out")["digest"] == undisturbed["digest"]
    names = s3.objects("lab")
    assert all(name.startswith(PLACE.removeprefix("s3://lab/")) for name in names)
    assert sum(name.endswith(".entry") for name in names) == 3


def test_python_takes_a_result_from_the_second_page_of_a_listing(s3, job, tmp_path):
    first = library.run(job, archive="s3://lab", threads=1)
    folder = s3.objects("lab")[0].split("/")[0]
    assert s3.request("PUT", f"lab/{folder}/another[1-1100]") is not None
    said = adhex(*command(job, tmp_path / "out", "s3://lab")).stderr
    assert "taken from the archive: the result" in said
    assert read_result(tmp_path / "out")["digest"] == first.info["digest"]


@pytest.mark.parametrize("method", ["PUT", "DELETE"], ids=["emptied", "missing"])
def test_a_spoilt_object_is_not_used(s3, job, tmp_path, method):
    adhex(*command(job, tmp_path / "first", "s3://lab"))
    pack = next(name for name in s3.objects("lab") if "result" in name and name.endswith(".pack"))
    assert s3.request(method, f"lab/{pack}") is not None
    said = adhex(*command(job, tmp_path / "again", "s3://lab")).stderr
    assert "is not used" in said
    assert pack.split("/")[1] in said
    assert read_result(tmp_path / "again")["digest"] == read_result(tmp_path / "first")["digest"]


def test_temporary_keys_are_taken_with_their_token(s3, job, tmp_path, monkeypatch):
    issued = ET.fromstring(s3.assume_role())
    for name, tag in [
        ("AWS_ACCESS_KEY_ID", "AccessKeyId"),
        ("AWS_SECRET_ACCESS_KEY", "SecretAccessKey"),
    ]:
        monkeypatch.setenv(name, issued.findtext(".//{*}" + tag))
    adhex(*command(job, tmp_path / "out"), code=2)
    monkeypatch.setenv("AWS_SESSION_TOKEN", issued.findtext(".//{*}SessionToken"))
    assert "warning" not in adhex(*command(job, tmp_path / "out")).stderr
    assert any("result" in name for name in s3.objects("lab"))


@pytest.mark.usefixtures("s3")
def test_what_is_wrong_at_the_start_is_named(job, tmp_path, monkeypatch):
    for place, variable, value, cause in [
        ("s3://absent/x", "", "", "NoSuchBucket"),
        ("s3://", "", "", "write s3://bucket/prefix"),
        ("s3://lab/../other", "", "", "write s3://bucket/prefix"),
        ("s3://lab//x", "", "", "write s3://bucket/prefix"),
        ("gs://lab/x", "", "", "is a URL"),
        (PLACE, "AWS_SECRET_ACCESS_KEY", "a-wrong-secret", "SignatureDoesNotMatch"),
        (PLACE, "AWS_ACCESS_KEY_ID", "", "needs AWS_ACCESS_KEY_ID"),
        (PLACE, "AWS_REGION", "us-west-2", "region"),
        (PLACE, "AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1", "cannot reach http://127.0.0.1:1"),
        (PLACE, "AWS_ENDPOINT_URL", "127.0.0.1:1", "must begin with"),
    ]:
        with monkeypatch.context() as patch:
            if variable:
                patch.setenv(variable, value)
            said = adhex(*command(job, tmp_path / "out", place), code=2).stderr
        assert cause in said
        assert "secret" not in said.replace("secret key", "")


@pytest.mark.usefixtures("s3")
@pytest.mark.parametrize("login", ["http://ann:hunter2", "ann:hunter2", "http://ann:a/@hunter2"])
def test_an_error_hides_the_endpoints_password(job, tmp_path, monkeypatch, login):
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"{login}@127.0.0.1:1")
    said = adhex(*command(job, tmp_path / "out"), code=2).stderr
    assert "127.0.0.1:1" in said
    assert "hunter2" not in said


@pytest.mark.parametrize("s3", [True], indirect=True)
@pytest.mark.usefixtures("s3")
def test_a_server_that_nobody_vouches_for_is_refused(job, tmp_path, monkeypatch):
    monkeypatch.delenv("AWS_CA_BUNDLE")
    assert "certificate" in adhex(*command(job, tmp_path / "out"), code=2).stderr


def test_a_server_that_ends_stops_no_job(s3, fit, tmp_path):
    job, undisturbed = fit
    run = start(*command(job, tmp_path / "out"))
    wait_until(lambda: evaluations(s3) >= 1 or run.poll() is not None)
    s3.process.send_signal(signal.SIGKILL)
    assert "the archive can't be written" in finish(run).stderr
    assert read_result(tmp_path / "out")["digest"] == undisturbed["digest"]


@pytest.mark.usefixtures("s3")
def test_packs_of_megabytes_keep_their_bits(tmp_path):
    job = write_job(tmp_path / "job", shape=(128, 96, 64), blocks=(2, 2, 1), steps=8)
    adhex(*command(job, tmp_path / "first", nodes=1))
    assert "the result" in adhex(*command(job, tmp_path / "again", nodes=3)).stderr
    assert read_result(tmp_path / "again")["digest"] == read_result(tmp_path / "first")["digest"]
