"""A plug-in that crashes on a node at one value of `dt`, while a flag's file exists."""

import os
import re
import subprocess
from pathlib import Path

from cases.harness.cluster import ADHEX

BAD_DT = 0.0123
TRAP = """if (dt == 0.0123) {
      static const char* const flag = std::getenv("CRASH_FLAG");
      if (flag && (!*flag || ::access(flag, F_OK) == 0)) __builtin_trap();
    }
    const auto& [v, w]"""


def use_crashing_plugin(folder, flag="", how="__builtin_trap()"):
    """With no flag it always crashes."""
    if "ADHEX_MODELS" not in os.environ:
        source = re.search(r"(?s)```cpp\n(.*?)```", Path("docs/own-models.md").read_text())[1]
        source = "#include <unistd.h>\n" + source.replace("const auto& [v, w]", TRAP)
        Path(folder, "fitzhugh.hpp").write_text(source.replace("__builtin_trap()", how))
        words = [ADHEX, "models", "build", "fitzhugh.hpp", "--out", "models"]
        subprocess.run(words, cwd=folder, check=True, capture_output=True)
        os.environ["ADHEX_MODELS"] = f"{folder}/models"
    os.environ["CRASH_FLAG"] = str(flag)
