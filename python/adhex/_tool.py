"""What the package's commands share: their exit codes, and outputs that appear whole."""

import argparse
import math
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from . import _core
from ._errors import BY_EXIT_CODE, BadInputError, Error


def run(parser: argparse.ArgumentParser, arguments: Sequence[str] | None) -> int:
    """Calls the options' `action`. Returns the exit code, as the `adhex` command has them."""
    options = parser.parse_args(arguments)
    try:
        options.action(options)
    except (Error, OSError) as error:
        print(f"adhex: {error}", file=sys.stderr)
        return next((code for code, kind in BY_EXIT_CODE.items() if type(error) is kind), 1)
    return 0


def positive(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"{text} is not a positive number")
    return float(text)


def finite(text: str) -> float:
    if not math.isfinite(float(text)):
        raise argparse.ArgumentTypeError(f"{text} is not finite")
    return float(text)


@contextmanager
def decoding(file: Path, form: str) -> Iterator[None]:
    """A library may raise anything for a file that it can't decode."""
    if not file.is_file():
        raise BadInputError(f"there is no file {file}")
    try:
        yield
    except (Error, ImportError, MemoryError):
        raise
    except Exception as error:
        raise BadInputError(f"{file} can't be read as {form}: {error}") from None


@contextmanager
def new_folder(folder: Path) -> Iterator[Path]:
    """A draft, which takes that name once it is whole."""
    _core.check_result_folder(folder)
    target = folder.resolve()
    target.parent.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(prefix=".adhex-partial-", dir=target.parent) as holder:
        (draft := Path(holder, "case")).mkdir()
        yield draft
        draft.rename(target)


@contextmanager
def new_files(*files: Path) -> Iterator[list[Path]]:
    """Drafts, which take those names once all are whole."""
    for file in files:
        if file.exists():
            raise BadInputError(f"{file} already exists, and is never overwritten")
    if not files[0].parent.is_dir():
        raise BadInputError(f"there is no folder {files[0].parent}")
    with TemporaryDirectory(prefix=".adhex-partial-", dir=files[0].parent) as holder:
        yield [Path(holder, file.name) for file in files]
        for file in files:
            Path(holder, file.name).rename(file)
