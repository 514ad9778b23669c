"""tools/tidy.py remembers only what is safe to remember."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ROOT

CHECKS = "Checks: '-*,{}'\nWarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n"
EXCUSED = "#ifndef QUIET\ntypedef int Count;  // NOLINT\n#endif\n"


def configure(project: Path, flags: str = "") -> None:
    command = f"c++ {flags} -I{project} -o a.o -c {project}/a.cpp"
    entry = {"directory": str(project), "file": f"{project}/a.cpp", "command": command}
    (project / "compile_commands.json").write_text(json.dumps([entry]))


def passes(project: Path) -> bool:
    command = [sys.executable, ROOT / "tools/tidy.py", "--build", ".", "a.cpp"]
    environment = os.environ | {"XDG_CACHE_HOME": str(project.parent / "cache")}
    run = subprocess.run(command, cwd=project, env=environment, capture_output=True, check=False)
    assert b"Traceback" not in run.stderr
    return run.returncode == 0


@pytest.fixture
def project(tmp_path: Path) -> Path:
    """It has passed once."""
    folder = tmp_path / "project"
    folder.mkdir()
    (folder / ".clang-tidy").write_text(CHECKS.format("modernize-use-using"))
    (folder / "a.hpp").write_text(EXCUSED)
    (folder / "a.cpp").write_text('#include "a.hpp"\nint* none = 0;\n')
    configure(folder)
    assert passes(folder)
    return folder


def test_a_clone_shares_the_verdict(project: Path) -> None:
    clone = shutil.copytree(project, project.with_name("clone"))
    configure(clone)
    assert passes(clone)
    assert len(list(project.parent.glob("cache/adhex/tidy/*"))) == 1


def test_a_comment_in_a_header_counts_and_a_failure_is_not_kept(project: Path) -> None:
    (project / "a.hpp").write_text(EXCUSED.replace("NOLINT", ""))
    assert not passes(project)
    assert not passes(project)


def test_the_flags_count(project: Path) -> None:
    (project / "a.hpp").write_text(EXCUSED.replace("NOLINT", ""))
    configure(project, "-DQUIET")
    assert passes(project)
    configure(project)
    assert not passes(project)


def test_the_checks_count(project: Path) -> None:
    (project / ".clang-tidy").write_text(CHECKS.format("modernize-use-nullptr"))
    assert not passes(project)


def test_a_missing_header_fails(project: Path) -> None:
    (project / "a.hpp").unlink()
    assert not passes(project)
