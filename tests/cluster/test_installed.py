"""The program away from its build folder: as a bundle, and as `cmake --install` leaves it."""

import os
import shutil
import subprocess
import sys
import tomllib
import zipfile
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


def test_the_wheels_command_starts_from_a_folder_with_a_space(tmp_path: Path) -> None:
    """The launcher is pip's own, for the project's entry point. Building a wheel takes minutes."""
    scripts = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["scripts"]
    wheel = tmp_path / "adhex-0-py3-none-any.whl"
    with zipfile.ZipFile(wheel, "w") as files:
        files.write(ROOT / "python/_adhex_command.py", "_adhex_command.py")
        files.writestr("adhex/__init__.py", "raise SystemExit('the package was imported')")
        for name, text in {
            "METADATA": "Metadata-Version: 2.1\nName: adhex\nVersion: 0\n",
            "WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n",
            "RECORD": "",
            "entry_points.txt": f"[console_scripts]\nadhex = {scripts['adhex']}\n",
        }.items():
            files.writestr(f"adhex-0.dist-info/{name}", text)
    tools = tmp_path / "my env/bin"
    run(sys.executable, "-m", "venv", "--without-pip", tools.parent)
    pip = [sys.executable, "-m", "pip", "--python", tools / "python"]
    run(*pip, "install", "--no-index", wheel, PATH=os.defpath)
    (package,) = tools.parent.glob("lib/*/site-packages/adhex")
    (package / "bin").symlink_to(PROGRAM.parent)
    run(tools / "adhex", "--version", PATH=os.defpath)


@pytest.fixture(scope="module")
def bundle(tmp_path_factory: pytest.TempPathFactory) -> Path:
    if b"san.so" in subprocess.check_output(["ldd", PROGRAM]):
        pytest.skip("a sanitizer's runtime can't be started through the loader")
    folder = tmp_path_factory.mktemp("bundle")
    run(ROOT / "tools/bundle", folder / "made", PROGRAM)
    return shutil.move(folder / "made", folder / "moved here")


def test_a_moved_bundle_has_the_headers_for_a_model(bundle: Path, tmp_path: Path) -> None:
    (tmp_path / "model.hpp").write_text('#include "grid/box.hpp"\n#error it was found\n')
    command = [bundle / "bin/adhex", "models", "build", tmp_path / "model.hpp", "--out", tmp_path]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert done.stderr.endswith("#error it was found\n")


def test_a_moved_bundle_runs_a_cluster_on_its_own_libraries(
    bundle: Path, job: Path, tmp_path: Path
) -> None:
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
