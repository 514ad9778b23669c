"""`adhex status --serve`, in a real browser."""

import json
import signal
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import (
    PATIENCE,
    LastingCluster,
    finish,
    start,
    wait_until,
    write_endless_job,
    write_job,
)

MARKUP = "</td><img src=x onerror=document.title='run'><b>bold</b>"


@pytest.fixture(scope="module")
def addresses(shared_cluster: LastingCluster) -> Iterator[dict[str, str]]:
    server = start("status", "--serve", "--json", "--cluster", shared_cluster.file)
    assert server.stdout is not None
    try:
        yield json.loads(server.stdout.readline())
    finally:
        server.send_signal(signal.SIGINT)
        finish(server)


def fetch(address: str, **headers: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(urllib.request.Request(address, headers=headers)) as response:
        return str(response.read().decode())


def render(address: str, profile: Path) -> str:
    """The page after its script has run. No other host can be resolved."""
    browser = ["chromium", "--headless", "--no-sandbox", "--no-proxy-server"]
    browser += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    browser += [f"--user-data-dir={profile}", "--virtual-time-budget=900", "--dump-dom", address]
    return subprocess.check_output(browser, text=True, timeout=PATIENCE, stderr=subprocess.DEVNULL)


def test_the_page_shows_a_fit_and_keeps_its_name_as_text(
    shared_cluster: LastingCluster, addresses: dict[str, str], tmp_path: Path
) -> None:
    job = write_job(tmp_path / "job", kind="fit")
    job.write_text(f'name = "{MARKUP}"\n' + job.read_text())
    shared_cluster.result(shared_cluster.submit(job), tmp_path / "out")
    page = render(addresses["page"], tmp_path / "profile")
    assert MARKUP.replace("<", "&lt;").replace(">", "&gt;") in page
    assert "<img" not in page
    assert "<title>adhex status</title>" in page
    assert "<polyline points=" in page
    assert "3 of 3 nodes up" in page


def test_metrics_show_nodes_and_running_jobs(
    shared_cluster: LastingCluster, addresses: dict[str, str], tmp_path: Path
) -> None:
    job_id = shared_cluster.submit(write_endless_job(tmp_path), "--queue", "/metrics")
    wait_until(lambda: f'adhex_job_step{{id="{job_id}"' in fetch(addresses["metrics"]))
    shared_cluster.run("cancel", job_id)
    lines = fetch(addresses["metrics"]).splitlines()
    assert [line[-1] for line in lines if line.startswith("adhex_node_up{")] == ["1"] * 3


@pytest.mark.parametrize("path", ["/", "/status", "/metrics"])
def test_nothing_is_served_without_the_token(addresses: dict[str, str], path: str) -> None:
    parts = urlsplit(addresses["page"])
    assert parts.hostname == "127.0.0.1"
    bare = f"http://{parts.netloc}{path}"
    token = parts.query.removeprefix("token=")
    assert fetch(bare, Authorization=f"Bearer {token}")
    for address in (bare, f"{bare}?token={token[::-1]}"):
        with pytest.raises(urllib.error.HTTPError, match="403"):
            fetch(address)


def test_a_port_that_is_taken_is_reported(
    shared_cluster: LastingCluster, addresses: dict[str, str]
) -> None:
    port = urlsplit(addresses["page"]).port
    assert "taken" in shared_cluster.run("status", "--serve", "--port", port, code=1).stderr


def test_the_page_shows_that_a_result_is_lost(
    shared_cluster: LastingCluster, addresses: dict[str, str], job: Path, tmp_path: Path
) -> None:
    def shown() -> str:
        jobs = json.loads(fetch(addresses["metrics"].replace("/metrics", "/status")))["jobs"]
        return next(one["state"] for one in jobs if one["id"] == job_id)

    job_id = shared_cluster.submit(job, "--queue", "/lost")
    shared_cluster.result(job_id, tmp_path / "out")
    assert shown() == "done"

    def is_lost() -> bool:
        for piece in shared_cluster.folder.glob(f"nodes/*/data/pieces-*/**/precious-{job_id}-*"):
            piece.unlink(missing_ok=True)
        out = tempfile.mkdtemp(dir=tmp_path)
        start("result", job_id, "--out", out, "--cluster", shared_cluster.file).communicate()
        return bool(shared_cluster.json("status", job_id)["state"] == "refused")

    wait_until(is_lost)
    assert shown() == "refused"
