"""Checks that no two sources of a folder define the same name in their unnamed namespaces.

A unity build compiles them as one file, where a call could then find the other's overload. This
relies on clang-format's layout, in which only a namespace's own members start in the first column.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

UNNAMED = re.compile(r"^namespace \{$(.*?)^\}  // namespace$", re.DOTALL | re.MULTILINE)
DEFINITION = re.compile(
    r"""^(?: (?:struct|class|enum(?:\ class)?)\ (\w+)\b(?!<) .*
           | using\ (\w+)\ = .*
           | (?!template|using|namespace|static_assert) [\w\[][^=({\n]*[\ &*] (\w+)\ ?[({=;] .*)""",
    re.MULTILINE | re.VERBOSE,
)


def definitions(file: Path) -> Iterator[tuple[str, str]]:
    """Each name, with the first line of its definition."""
    for members in UNNAMED.findall(file.read_text()):
        for match in DEFINITION.finditer(members):
            yield match[1] or match[2] or match[3], match[0]


def violations(root: Path) -> Iterator[str]:
    first: dict[tuple[Path, str], tuple[Path, str]] = {}
    for file in sorted((root / "src").rglob("*.cpp")):
        if file.name == "main.cpp" or file.parent.name.endswith("_models"):
            continue  # These are always compiled alone.
        for name, line in definitions(file):
            other, its_line = first.setdefault((file.parent, name), (file, line))
            same_alias = line == its_line and line.startswith("using ")
            if other != file and not same_alias:
                yield f"{file.relative_to(root)}: {other.name} also defines {name}; rename one"


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(sys.argv[1] if sys.argv[1:] else "."))) or None)
