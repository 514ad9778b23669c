"""A bucket's errors that pass, or that concern only one object, from a small server on loopback."""

import subprocess
import sys
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from harness import adhex, finish, read_result, start, write_job, write_long_fit
from s3_server import S3Server


class Bucket(BaseHTTPRequestHandler):
    """Its server's `fault` gives a request's error, as a status and S3's code, or None."""

    protocol_version = "HTTP/1.1"

    def answer(self):
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        url = urlsplit(self.path)
        name, objects = url.path.removeprefix("/lab/"), self.server.objects
        if fault := self.server.fault(self.command, name):
            return fault[0], f"<Error><Code>{fault[1]}</Code></Error>".encode()
        if self.command == "PUT":
            objects[name] = sent
        if self.command == "DELETE":
            objects.pop(name, None)
        if self.command != "GET":
            return 200, b""
        if name:
            return 200, self.part_of(objects[name])
        prefix = parse_qs(url.query).get("prefix", [""])[0]
        keys = [key for key in list(objects) if key.startswith(prefix)]
        rows = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys)
        return 200, f"<ListBucketResult>{rows}</ListBucketResult>".encode()

    def part_of(self, whole):
        """The server's `part` gives what it sends for a range. The status is 200 all the same."""
        if not self.server.part or "Range" not in self.headers:
            return whole
        first, last = self.server.part(*map(int, self.headers["Range"][6:].split("-")))
        part = whole[first : last + 1]
        self.said["Content-Range"] = f"bytes {first}-{first + len(part) - 1}/{len(whole)}"
        return part

    def do_GET(self):
        self.said = dict(self.server.said)
        status, body = self.answer()
        self.send_response_only(status)
        for header in self.said.items():
            if header[0] != self.server.dropped:
                self.send_header(*header)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        slow = self.server.slow_bytes if "result-" in self.path and ".entry" in self.path else 0
        for first in range(0, slow, 20):
            self.wfile.write(body[first : first + 20])
            time.sleep(1)
        self.wfile.write(body[slow:])

    def do_PUT(self):
        self.do_GET()

    def do_DELETE(self):
        self.do_GET()


@pytest.fixture
def bucket(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server:
        server.objects, server.fault = {}, lambda _method, _name: None
        server.slow_bytes, server.part, server.said, server.dropped = 0, None, {}, ""
        url = f"http://127.0.0.1:{server.server_port}"
        for name, value in S3Server(None, url, None).environment.items():
            monkeypatch.setenv(name, value)
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def run(job, out):
    return adhex("run", job, "--out", out, "--archive", "s3://lab", "--threads", 1).stderr


@pytest.mark.parametrize("error", [(503, "SlowDown"), (429, "TooMany"), (400, "RequestTimeout")])
def test_an_error_that_passes_is_waited_out(bucket, job, tmp_path, error):
    seen = Counter()

    def first_four_of_each_kind(method, name):
        kind = method, bool(name)
        seen[kind] += 1
        return error if seen[kind] <= 4 else None

    bucket.fault = first_four_of_each_kind
    assert "warning" not in run(job, tmp_path / "first")
    assert "taken from the archive: the result" in run(job, tmp_path / "again")


@pytest.mark.parametrize("error", [(403, "InvalidObjectState"), (400, "KMS.DisabledException")])
def test_a_new_fit_needs_nothing_of_another_job(bucket, job, tmp_path, error):
    run(job, tmp_path / "old")
    old = set(bucket.objects)
    bucket.fault = lambda _method, name: error if name in old else None
    assert error[1] in run(write_job(tmp_path / "fit", kind="fit", iterations=1), tmp_path / "new")


@pytest.mark.parametrize(("earlier", "dropped"), [(0, ""), (100, ""), (0, "Content-Range")])
def test_a_part_is_placed_whatever_the_status(bucket, job, tmp_path, earlier, dropped):
    bucket.dropped = dropped
    bucket.part = lambda first, last: (max(first - earlier, 0), last)
    run(job, tmp_path / "first")
    words = "run", job, "--out", tmp_path / "again", "--archive", "s3://lab", "--nodes", 2
    assert "taken from the archive: the result" in adhex(*words).stderr


@pytest.mark.parametrize(("region", "is_named"), [("eu-north-1", True), ("here", False)])
def test_a_refusal_names_the_buckets_other_region(bucket, job, monkeypatch, region, is_named):
    monkeypatch.setenv("AWS_REGION", "here")
    bucket.said["X-Amz-Bucket-Region"] = region
    bucket.fault = lambda _method, _name: (301, "PermanentRedirect")
    said = adhex("run", job, "--out", job.parent / "out", "--archive", "s3://lab", code=2).stderr
    assert (f"AWS_REGION={region}" in said) == is_named


def test_a_transfer_that_advances_has_no_time_limit(bucket, job, tmp_path):
    run(job, tmp_path / "first")
    bucket.slow_bytes = 480
    assert "taken from the archive: the result" in run(job, tmp_path / "again")


@pytest.mark.parametrize(
    "error", [(503, "SlowDown"), (400, "ThrottlingException"), (403, "AccessDenied")]
)
def test_no_fit_starts_afresh_for_an_error_that_may_pass(bucket, job, tmp_path, error):
    run(job, tmp_path / "old")
    old = set(bucket.objects)
    bucket.fault = lambda _method, name: error if name in old else None
    fit = write_job(tmp_path / "fit", kind="fit", iterations=1)
    adhex("run", fit, "--out", tmp_path / "new", "--archive", "s3://lab", code=2)
    assert set(bucket.objects) == old


def test_a_request_that_goes_silent_is_repeated(bucket, job, tmp_path):
    silences = [19]
    bucket.fault = lambda _method, _name: time.sleep(silences.pop()) if silences else None
    assert "warning" not in run(job, tmp_path / "out")


def test_a_node_repeats_a_write_only_briefly(bucket, tmp_path):
    """A job that is told to end waits for two writes, each of which goes to two nodes."""
    puts = Counter()

    def refuse_writes(method, name):
        puts[name] += method == "PUT"
        return (503, "ServiceUnavailable") if method == "PUT" else None

    bucket.fault = refuse_writes
    fit = write_long_fit(tmp_path / "fit")
    process = start("run", fit, "--out", tmp_path / "out", "--archive", "s3://lab", "--threads", 1)
    assert any(line.split()[0] == "2" for line in process.stderr)
    process.terminate()
    finish(process, 3)
    assert read_result(tmp_path / "out-preview")["history"]
    assert max(puts.values()) == 5


def trickle(bucket):
    """The bucket's answer to the write of the inputs trickles in until this event is set."""
    is_quick = threading.Event()

    class Trickling(Bucket):
        def do_PUT(self):
            size = 3000 if "/inputs" in self.path else 0
            self.send_response_only(self.answer()[0])
            self.send_header("Content-Length", str(size))
            self.end_headers()
            for _ in range(size):
                self.wfile.write(b" ")
                is_quick.wait(0.1)

    bucket.RequestHandlerClass = Trickling
    return is_quick


def test_a_preview_does_not_wait_for_a_slow_write_that_may_yet_fail(bucket, tmp_path):
    preview, is_quick = tmp_path / "out-preview", trickle(bucket)
    fit = write_long_fit(tmp_path / "fit")
    process = start("run", fit, "--out", tmp_path / "out", "--archive", "s3://lab", "--threads", 1)
    assert any(line.split()[0] == "2" for line in process.stderr)
    process.terminate()
    assert any(f"kept in {preview}" in line for line in process.stderr)
    assert len(read_result(preview)["history"]) >= 3
    is_quick.set()
    assert "Its archive has" in finish(process, 1).stderr
    assert not preview.exists()


def test_python_too_writes_its_preview_early(bucket, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(pytest.importorskip("adhex").__file__).parents[1]))
    is_quick = trickle(bucket)
    code = """
import os, signal, sys, adhex

def wait_for_iterations(job, **_options):
    while len(job.status()["history"]) < 3:
        pass
    adhex.Future._wait = wait
    os.kill(os.getpid(), signal.SIGTERM)

wait, adhex.Future._wait = adhex.Future._wait, wait_for_iterations
signal.alarm(60)
adhex.run(sys.argv[1], archive="s3://lab", threads=1)
"""
    words = [sys.executable, "-c", code, write_long_fit(tmp_path / "fit")]
    process = subprocess.Popen(words, stderr=subprocess.PIPE, text=True)
    said = next(line for line in process.stderr if "the archive is taking long" in line)
    preview = Path(said.split()[-1])
    assert len(read_result(preview)["history"]) >= 3
    is_quick.set()
    assert "Its archive has" in finish(process, -15).stderr
    assert not preview.exists()


def test_a_gateway_that_is_silent_over_a_large_pack_is_waited_for(bucket, tmp_path):
    """It holds the inputs, of 5 MiB, until 23 s after the notice."""
    is_over, packs = threading.Event(), Counter()

    def hold_the_inputs(method, name):
        if method == "PUT" and "/inputs" in name and name.endswith(".pack"):
            packs[name] += 1
            is_over.wait(60)

    bucket.fault = hold_the_inputs
    fit = write_job(tmp_path / "fit", kind="fit", shape=(128, 64, 64), steps=40, iterations=500)
    process = start("run", fit, "--out", tmp_path / "out", "--archive", "s3://lab", "--threads", 2)
    assert any(line.split()[0] == "1" for line in process.stderr)
    process.terminate()
    time.sleep(23)
    is_over.set()
    assert "Its archive has" in finish(process, 1).stderr
    assert list(packs.values()) == [1]
    assert not [name for name in bucket.objects if name.endswith(".probe")]


def test_a_later_preview_takes_the_place_of_the_early_one(bucket, tmp_path):
    """A fit that never saves computes on. Its first write trickles, and all later ones fail."""
    preview, is_quick = tmp_path / "out-preview", trickle(bucket)
    fit = write_long_fit(tmp_path / "fit", extra="[resources]\nsave_every = 0")
    process = start("run", fit, "--out", tmp_path / "out", "--archive", "s3://lab", "--threads", 1)
    assert any(line.split()[0] == "2" for line in process.stderr)
    process.terminate()
    assert any(f"kept in {preview}" in line for line in process.stderr)
    early = len(read_result(preview)["history"])
    assert any(line.split()[0] == str(early) for line in process.stderr)
    bucket.fault = lambda method, _name: (403, "AccessDenied") if method == "PUT" else None
    is_quick.set()
    finish(process, 3)
    assert list(tmp_path.glob("out-preview*")) == [preview]
    assert len(read_result(preview)["history"]) > early


def test_a_fit_that_is_told_to_end_leaves_a_write_that_hangs(bucket, tmp_path):
    """It ends during its first write, which takes two nodes 25 s each to give up."""
    written, is_over = set(), threading.Event()

    def hang_writes(method, name):
        if method == "PUT":
            written.add(name)
            is_over.wait(60)

    bucket.fault = hang_writes
    fit = write_long_fit(tmp_path / "fit")
    process = start("run", fit, "--out", tmp_path / "out", "--archive", "s3://lab", "--nodes", 3)
    assert any(line.split()[0] == "2" for line in process.stderr)
    process.terminate()
    finish(process, 3)
    is_over.set()
    assert read_result(tmp_path / "out-preview")["history"]
    assert {"/inputs" in name for name in written} == {True}
