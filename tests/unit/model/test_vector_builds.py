"""Code built for a wide instruction set must share no symbol with code that any CPU may run."""

import subprocess

import pytest
from harness import PROGRAM


@pytest.mark.parametrize("vectors", ["avx2", "avx512"])
def test_wide_builds_define_only_their_own_functions(vectors: str) -> None:
    build = PROGRAM.parents[1]
    objects = sorted(build.glob(f"src/model/CMakeFiles/*_{vectors.upper()}.dir/**/*.o"))
    assert objects
    listing = subprocess.check_output(["nm", "--defined-only", *objects], text=True)
    symbols = [line.split() for line in listing.splitlines()]
    functions = [symbol[2] for symbol in symbols if len(symbol) == 3 and symbol[1] in "TW"]
    assert functions
    assert [name for name in functions if vectors not in name] == []
