"""Jobs with their undisturbed results, and a folder that can fail."""

import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import adhex_json, write_job, write_long_fit
from s3_server import MINIO, S3Server, s3_server


def with_result(job: Path) -> tuple[Path, Any]:
    return job, adhex_json("run", job, "--out", job.parent / "undisturbed", "--threads", 2)


@pytest.fixture(scope="session")
def fit(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Any]:
    """Of 20 iterations, with all that follows them."""
    job = write_long_fit(tmp_path_factory.mktemp("fit"), 20, blocks=(2, 2, 1), round_steps=4)
    return with_result(job)


@pytest.fixture(scope="session")
def gradient(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, Any]:
    """Of some seconds. Its front travels until the last step."""
    folder = tmp_path_factory.mktemp("gradient")
    job = write_job(folder, shape=(320, 16, 8), blocks=(4, 1, 1), steps=6000, dense=True)
    job.write_text(job.read_text() + "[resources]\nsave_every = 256\n")
    return with_result(job)


@pytest.fixture(scope="session")
def faulty_library(tmp_path_factory: pytest.TempPathFactory) -> Path:
    library = tmp_path_factory.mktemp("faulty") / "faulty_folder.so"
    source = Path(__file__).with_name("faulty_folder.c")
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", source, "-o", library], check=True)
    return library


@pytest.fixture
def faulty(faulty_library: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The archive in tmp_path heeds ArchivedRun.set_fault()."""
    monkeypatch.setenv("LD_PRELOAD", str(faulty_library))
    monkeypatch.setenv("FAULTY_FOLDER", str(tmp_path / "archive"))


@pytest.fixture(autouse=True)
def own_scratch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Nodes that are killed leave their folders behind."""
    (tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "scratch"))


@pytest.fixture
def s3(
    request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> Iterator[S3Server]:
    """A server with the bucket `lab`, to which AWS's variables lead. Its parameter asks for TLS."""
    if not MINIO:
        pytest.skip("there is no minio, which `./run test` installs with micromamba")
    with s3_server(tmp_path / "s3", tls=getattr(request, "param", False)) as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        assert server.request("PUT", "lab") is not None
        yield server
