"""Checks that each folder of src/ includes only itself and the layers before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

INCLUDE = re.compile(r'^\s*#\s*include\s+["<]([^/">]+)/')


def read_layers(root: Path) -> list[str]:
    text = (root / "cmake/Layers.cmake").read_text()
    return text.partition("set(ADHEX_LAYERS")[2].partition(")")[0].split()


def violations(root: Path) -> Iterator[str]:
    layers = read_layers(root)
    for file in sorted((root / "src").rglob("*.[ch]pp")):
        name = file.relative_to(root)
        layer = name.parts[1]
        if layer not in layers:
            yield f"{name}: {layer} is not listed in cmake/Layers.cmake"
            continue
        forbidden = [*layers[layers.index(layer) + 1 :], ".."]
        for number, line in enumerate(file.read_text().splitlines(), start=1):
            if (match := INCLUDE.match(line)) and match[1] in forbidden:
                yield f"{name}:{number}: {layer} may not include {match[1]}/"


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(sys.argv[1] if sys.argv[1:] else "."))) or None)
