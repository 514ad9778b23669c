"""The program away from its build folder: as a bundle, and as `cmake --install` leaves it."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE, PROGRAM, ROOT, adhex, read_result


def run(*command: object, **environment: str) -> None:
    words = [str(word) for word in command]
    subprocess.run(words, env=environment or None, cwd="/", check=True, timeout=PATIENCE)


def test_the_installed_program_gives_the_same_digest(job: Path, tmp_path: Path) -> None:
    build = PROGRAM.parents[1]
    run("cmake", "--install", build, "--prefix", tmp_path / "prefix")
    run(tmp_path / "prefix/bin/adhex", "run", job, "--nodes", 2, "--out", tmp_path / "theirs")
    adhex("run", job, "--out", tmp_path / "ours")
    assert read_result(tmp_path / "theirs")["digest"] == read_result(tmp_path / "ours")["digest"]


def test_a_moved_bundle_runs_a_cluster_on_its_own_libraries(job: Path, tmp_path: Path) -> None:
    if b"san.so" in subprocess.check_output(["ldd", PROGRAM]):
        pytest.skip("a sanitizer's runtime can't be started through the loader")
    run(ROOT / "tools/bundle", tmp_path / "made", PROGRAM)
    bundle = shutil.move(tmp_path / "made", tmp_path / "moved here")
    folder = tmp_path / "cluster"

    def bundled(*arguments: object) -> None:
        file = str(folder / "cluster.toml")
        run(bundle / "bin/adhex", *arguments, PATH=os.devnull, ADHEX_CLUSTER=file)

    try:
        bundled("cluster", "up", "--nodes", 3, "--threads", 1, "--dir", folder)
        bundled("submit", job)
        bundled("result", 1, "--out", tmp_path / "out")
        maps = Path("/proc", (folder / "nodes/n0/pid").read_text().strip(), "maps").read_text()
    finally:
        bundled("cluster", "down", "--dir", folder)
    libraries = [line for line in maps.splitlines() if ".so" in line]
    assert libraries
    assert [line for line in libraries if str(bundle) not in line] == []
    assert read_result(tmp_path / "out")["loss"] > 0
