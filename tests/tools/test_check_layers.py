import subprocess
import sys
from pathlib import Path

CHECK = Path(__file__).parents[2] / "tools/check_layers.py"


def test_only_an_include_of_a_later_layer_is_reported(tmp_path: Path) -> None:
    files = {
        "cmake/Layers.cmake": "set(ADHEX_LAYERS\n low high)",
        "src/low/a.hpp": '#include "low/b.hpp"\n#include "high/c.hpp"\n',
        "src/high/c.hpp": '#include "low/b.hpp"\n',
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(text)
    run = subprocess.run(
        [sys.executable, CHECK, tmp_path], capture_output=True, text=True, check=False
    )
    assert (run.returncode, run.stderr) == (1, "src/low/a.hpp:2: low may not include high/\n")
