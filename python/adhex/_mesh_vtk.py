"""Reads a mesh by VTK, if the file is whole.

VTK takes many files that are cut off, and crashes on others. So a file's length is checked against
what it declares, and a child process, which runs this module, reads it first.
"""

import mmap
import os
import re
import subprocess
import sys
from enum import Enum, auto
from pathlib import Path
from typing import Any

from vtkmodules import vtkIOGeometry, vtkIOLegacy, vtkIOPLY, vtkIOXML
from vtkmodules.vtkCommonCore import vtkOutputWindow, vtkStringOutputWindow
from vtkmodules.vtkFiltersCore import vtkAppendFilter

from ._errors import BadInputError, Error

READERS: dict[str, Any] = {
    ".vtp": vtkIOXML.vtkXMLPolyDataReader,
    ".vtu": vtkIOXML.vtkXMLUnstructuredGridReader,
    ".vtk": vtkIOLegacy.vtkDataSetReader,
    ".stl": vtkIOGeometry.vtkSTLReader,
    ".ply": vtkIOPLY.vtkPLYReader,
}
_PLY_BYTES = {
    name.encode(): size
    for size, names in (
        (1, "char uchar int8 uint8"),
        (2, "short ushort int16 uint16"),
        (4, "int uint int32 uint32 float float32"),
        (8, "double float64"),
    )
    for name in names.split()
}
_STL_HEADER, _STL_TRIANGLE = 84, 50
_READING = "reading"


class Layout(Enum):
    """How a file gives its elements."""

    LISTED = auto()
    STRUCTURED = auto()  # Its elements can't share the nodes of a seam.
    IMAGE = auto()  # It fills a box, whatever it shows.


def read_whole(file: Path) -> tuple[Any, Layout]:
    """As a vtkUnstructuredGrid."""
    damaged = f"{file} is cut off or damaged, or is not what its name says"
    if file.stat().st_size == 0:
        raise BadInputError(damaged)
    with file.open("rb") as held, mmap.mmap(held.fileno(), 0, access=mmap.ACCESS_READ) as data:
        if not _has_its_length(file.suffix.lower(), data):
            raise BadInputError(f"{damaged}; if it is whole text, end its last line")
    child = subprocess.run(
        [sys.executable, "-m", __name__, file.absolute()],
        # The program may have found this package by a path that it added itself.
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        capture_output=True,
        text=True,
        errors="replace",
        check=False,
    )
    if _READING not in child.stdout:
        raise Error(f"cannot start a process to read {file}: {child.stderr.strip()}")
    if child.returncode != 0:
        raise BadInputError(damaged)
    return _read(file)


def _has_its_length(suffix: str, data: mmap.mmap) -> bool:
    start, end = data[:1024], data[-1024:]
    if suffix == ".vtk":
        # Old writers end on POINT_DATA with no arrays, but none on CELL_DATA.
        if re.search(rb"CELL_DATA[\s\d]*\Z", end):
            return False
        return not re.search(rb"^ascii\s*$", start, re.I | re.M) or end[-1:].isspace()
    if suffix == ".stl":
        if b"\0" not in start and start.lstrip().lower().startswith(b"solid"):
            return b"endsolid" in end.lower().rpartition(b"endfacet")[2]
        count = int.from_bytes(start[_STL_HEADER - 4 : _STL_HEADER], "little")
        return len(data) >= _STL_HEADER + _STL_TRIANGLE * count
    if suffix == ".ply":
        try:
            return _is_whole_ply(data)
        except (LookupError, ValueError):
            return False
    return b"</VTKFile>" in end


def _is_whole_ply(data: mmap.mmap) -> bool:
    elements: list[tuple[int, list[list[int]]]] = []
    form = b""
    for line in iter(data.readline, b""):
        key, *words = line.split() or [b""]
        if key == b"format":
            form = words[0]
        elif key == b"element":
            elements.append((int(words[1]), []))
        elif key == b"property":
            elements[-1][1].append([_PLY_BYTES[word] for word in words[:-1] if word != b"list"])
        elif key == b"end_header":
            break
    else:
        return False
    if form == b"ascii":
        rows = sum(line.endswith(b"\n") and not line.isspace() for line in iter(data.readline, b""))
        return rows >= sum(count for count, _ in elements)
    at = data.tell()
    for count, properties in elements:
        if all(len(sizes) == 1 for sizes in properties):
            at += count * sum(size for (size,) in properties)
            continue
        for _ in range(count):
            if at >= len(data):
                return False
            for size, *item in properties:
                length = int.from_bytes(data[at : at + size], "big" if b"big" in form else "little")
                at += size + length * sum(item)
    return at <= len(data)


def _read(file: Path) -> tuple[Any, Layout]:
    reader, joiner = READERS[file.suffix.lower()](), vtkAppendFilter()
    reader.SetFileName(str(file))
    if file.suffix.lower() == ".vtk":
        reader.ReadAllScalarsOn()
        reader.ReadAllVectorsOn()
        reader.ReadAllNormalsOn()
        reader.ReadAllFieldsOn()
    reader.Update()
    if reader.GetErrorCode() or reader.GetOutput() is None:
        raise BadInputError(f"{file} is damaged, or is not what its name says")
    joiner.SetInputData(reader.GetOutput())
    joiner.Update()
    is_a = reader.GetOutput().IsA
    if is_a("vtkImageData") or is_a("vtkRectilinearGrid"):
        return joiner.GetOutput(), Layout.IMAGE
    return joiner.GetOutput(), Layout.STRUCTURED if is_a("vtkStructuredGrid") else Layout.LISTED


def _reads_cleanly(file: Path) -> bool:
    """Only the output window hears of an inner reader's errors, some of which are warnings."""
    window = vtkStringOutputWindow()
    vtkOutputWindow.SetInstance(window)
    print(_READING, flush=True)
    _read(file)
    messages = window.GetOutput().split("\n\n")
    return all("file version" in message.lower() for message in messages if message.strip())


if __name__ == "__main__":
    sys.exit(0 if _reads_cleanly(Path(sys.argv[1])) else 2)
