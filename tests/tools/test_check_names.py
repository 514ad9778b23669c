import subprocess
import sys
from pathlib import Path

CHECK = Path(__file__).parents[2] / "tools/check_names.py"


def test_only_a_name_that_two_files_of_a_folder_define_is_reported(tmp_path: Path) -> None:
    files = {
        "low/a.cpp": "using Id = int;\nusing Key = int;\nstruct Part {};\nint half(int x) {",
        "low/b.cpp": "using Id = int;\nusing Key = long;\n  int Part = 0;\ndouble half(double x) {",
        "high/c.cpp": "struct Part {};",
    }
    for name, text in files.items():
        file = tmp_path / "src" / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(f"namespace {{\n{text}\n}}  // namespace\nvoid shown();\n")
    run = subprocess.run(
        [sys.executable, CHECK, tmp_path], capture_output=True, text=True, check=False
    )
    assert run.returncode == 1
    assert run.stderr.splitlines() == [
        f"src/low/b.cpp: a.cpp also defines {name}; rename one" for name in ("Key", "half")
    ]
