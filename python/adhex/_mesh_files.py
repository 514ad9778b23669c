"""A user's mesh or point cloud, read and written by VTK. openCARP's plain text is read here."""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from vtkmodules import vtkCommonDataModel as data_model
from vtkmodules import vtkIOGeometry, vtkIOLegacy, vtkIOPLY, vtkIOXML
from vtkmodules.util.numpy_support import numpy_to_vtk, numpy_to_vtkIdTypeArray, vtk_to_numpy
from vtkmodules.vtkCommonCore import vtkPoints
from vtkmodules.vtkFiltersCore import vtkAppendFilter, vtkCellCenters
from vtkmodules.vtkFiltersGeometry import vtkGeometryFilter

from . import _core
from ._errors import BadInputError, Error
from ._result import Array

MM_PER_UNIT = {"um": 1e-3, "mm": 1.0, "cm": 10.0, "m": 1e3}
_READERS: dict[str, Any] = {
    ".vtp": vtkIOXML.vtkXMLPolyDataReader,
    ".vtu": vtkIOXML.vtkXMLUnstructuredGridReader,
    ".vtk": vtkIOLegacy.vtkDataSetReader,
    ".stl": vtkIOGeometry.vtkSTLReader,
    ".ply": vtkIOPLY.vtkPLYReader,
}
_CARP = (".pts", ".elem", ".lon")
_CARP_CELLS = {
    "Tt": (data_model.VTK_TETRA, 4),
    "Tr": (data_model.VTK_TRIANGLE, 3),
    "Qd": (data_model.VTK_QUAD, 4),
    "Hx": (data_model.VTK_HEXAHEDRON, 8),
}
_TABLES = (".csv", ".tsv", ".txt")
_FIBRES = re.compile(r"(fib(re|er)s?|f0|fib(re|er)[ _]?(orientation|direction)s?)", re.IGNORECASE)


@dataclass(frozen=True)
class Mesh:
    """`data` is a vtkUnstructuredGrid in the user's own unit. All else is in mm."""

    data: Any
    mm_per_unit: float

    @property
    def nodes(self) -> Array:
        return self._in_mm(self.data)

    @property
    def centres(self) -> Array:
        """Of its elements."""
        return self._in_mm(output_of(vtkCellCenters(), self.data))

    @property
    def dimension(self) -> int:
        """3 for a volume, 2 for a surface, and 0 for points."""
        kinds = data_model.vtkGenericCell()
        dimensions = [0]
        for kind in vtk_to_numpy(self.data.GetDistinctCellTypesArray()):
            kinds.SetCellType(int(kind))
            dimensions.append(kinds.GetCellDimension())
        return max(dimensions)

    def array_names(self) -> list[str]:
        both = self.data.GetCellData(), self.data.GetPointData()
        return [on.GetArrayName(i) for on in both for i in range(on.GetNumberOfArrays())]

    def fibres_name(self) -> str | None:
        return next(filter(_FIBRES.fullmatch, self.array_names()), None)

    def array(self, name: str, components: int) -> tuple[NDArray[Any], bool]:
        """Its values, and whether they are the elements' and not the nodes'."""
        on_elements = self.data.GetCellData().GetArray(name)
        found = self.data.GetPointData().GetArray(name) if on_elements is None else on_elements
        if found is None:
            raise BadInputError(f"the mesh has no array {name}, only {self.array_names()}")
        if (own := found.GetNumberOfComponents()) != components:
            raise BadInputError(f"the mesh's {name} has {own} components, not {components}")
        return vtk_to_numpy(found), on_elements is not None

    def _in_mm(self, data: Any) -> Array:
        return np.asarray(vtk_to_numpy(data.GetPoints().GetData()).astype(float) * self.mm_per_unit)


def output_of(algorithm: Any, data: Any) -> Any:
    algorithm.SetInputData(data)
    algorithm.Update()
    return algorithm.GetOutput()


def read_mesh(file: Path, unit: str | None = None) -> Mesh:
    """openCARP's lengths are in micrometres by default, and all others in mm."""
    suffix = file.suffix.lower()
    if suffix not in (known := [*_READERS, *_CARP, *_TABLES]):
        raise BadInputError(f"{file}: the name of a mesh ends in one of {' '.join(known)}")
    if not file.is_file():
        raise BadInputError(f"there is no file {file}")
    if suffix in _CARP:
        data = _read_carp(file)
    elif suffix in _TABLES:
        points = np.array(_core.read_points(file))[:, :3]
        data = _with_nodes(points[np.isfinite(points).all(axis=1)])
    else:
        data = _read_by_vtk(file)
    if data.GetNumberOfPoints() == 0:
        raise BadInputError(f"{file} holds no points")
    mesh = Mesh(data, MM_PER_UNIT[unit or ("um" if suffix in _CARP else "mm")])
    if not np.isfinite(mesh.nodes).all():
        raise BadInputError(f"{file} has a node whose position is not finite")
    return mesh


def read_vertices(file: Path, mesh: Mesh) -> Array:
    """The places of the nodes that an openCARP .vtx file lists."""
    count, *rest = [line for line in _lines(file) if line.strip() not in {"intra", "extra"}]
    numbers = _numbers(file, count, rest, 1)[:, 0].astype(int)
    return np.asarray(mesh.nodes[_checked_nodes(file, numbers, len(mesh.nodes))])


def _read_by_vtk(file: Path) -> Any:
    reader, errors = _READERS[file.suffix.lower()](), []
    reader.AddObserver("ErrorEvent", lambda *_: errors.append(True))
    reader.SetFileName(str(file))
    if file.suffix.lower() == ".vtk":
        reader.ReadAllScalarsOn()
        reader.ReadAllVectorsOn()
        reader.ReadAllFieldsOn()
    reader.Update()
    if errors or reader.GetErrorCode() or reader.GetOutput() is None:
        raise BadInputError(f"{file} is damaged, or is not what its name says")
    return output_of(vtkAppendFilter(), reader.GetOutput())


def _with_nodes(points: Array) -> Any:
    data, nodes = data_model.vtkUnstructuredGrid(), vtkPoints()
    nodes.SetData(numpy_to_vtk(points, deep=True))
    data.SetPoints(nodes)
    return data


def _lines(file: Path) -> list[str]:
    try:
        lines = file.read_text(encoding="utf-8-sig").splitlines()
    except (OSError, ValueError) as error:
        raise BadInputError(f"cannot read {file}: {error}") from None
    if not (lines := [line for line in lines if line.strip() and not line.startswith("#")]):
        raise BadInputError(f"{file} is empty")
    return lines


def _require_rows(file: Path, count: object, rows: list[str]) -> None:
    if str(count).strip() != str(len(rows)):
        raise BadInputError(f"{file} has {len(rows)} rows, where it should have {count}")


def _numbers(file: Path, count: object, rows: list[str], columns: int) -> Array:
    _require_rows(file, count, rows)
    try:
        return np.loadtxt(rows, usecols=range(columns), ndmin=2)
    except ValueError as error:
        raise BadInputError(f"{file}: {error}") from None


def _checked_nodes(file: Path, numbers: NDArray[Any], count: int) -> NDArray[Any]:
    if numbers.size == 0 or numbers.min() < 0 or numbers.max() >= count:
        raise BadInputError(f"{file} must name nodes, from 0 to {count - 1}")
    return numbers


def _read_carp(file: Path) -> Any:
    count, *rows = _lines(file.with_suffix(".pts"))
    data = _with_nodes(_numbers(file.with_suffix(".pts"), count, rows, 3))
    tags = _read_carp_elements(file.with_suffix(".elem"), data)
    add_arrays(data.GetCellData(), {"tags": tags})
    if (lon := file.with_suffix(".lon")).exists():
        rows = _lines(lon)
        rows = rows[1:] if len(rows[0].split()) == 1 else rows
        add_arrays(data.GetCellData(), {"fibres": _numbers(lon, len(tags), rows, 3)})
    return data


def _read_carp_elements(file: Path, data: Any) -> NDArray[np.int32]:
    """Gives `data` its elements, and returns their tags."""
    count, *rows = _lines(file)
    _require_rows(file, count, rows)
    kinds, tags, starts, nodes = [], [], [0], list[int]()
    for row in rows:
        name, *words = row.split()
        kind, corners = _CARP_CELLS.get(name, (0, 0))
        if not (kind and 0 <= len(words) - corners <= 1 and all(map(str.isdecimal, words))):
            raise BadInputError(f"{file}: '{row}' is no element of {', '.join(_CARP_CELLS)}")
        kinds.append(kind)
        nodes.extend(map(int, words[:corners]))
        starts.append(len(nodes))
        tags.append(int(words[corners]) if words[corners:] else 0)
    cells = data_model.vtkCellArray()
    lists = np.array(starts), _checked_nodes(file, np.array(nodes), data.GetNumberOfPoints())
    cells.SetData(*(numpy_to_vtkIdTypeArray(numbers, deep=True) for numbers in lists))
    data.SetCells(numpy_to_vtk(np.array(kinds, np.uint8), deep=True), cells)
    return np.array(tags, np.int32)


def add_arrays(on: Any, arrays: Mapping[str, NDArray[Any]]) -> None:
    for name, values in arrays.items():
        array = numpy_to_vtk(np.ascontiguousarray(values), deep=True)
        array.SetName(name)
        on.AddArray(array)


def write_mesh(mesh: Mesh, file: Path) -> None:
    """As .vtu or .vtk, or its surface as .vtp."""
    data, suffix = mesh.data, file.suffix.lower()
    if suffix == ".vtp":
        writer, surface = vtkIOXML.vtkXMLPolyDataWriter(), vtkGeometryFilter()
        surface.MergingOff()
        data = output_of(surface, data) if mesh.dimension else _as_polydata(data)
    elif suffix == ".vtk":
        writer = vtkIOLegacy.vtkUnstructuredGridWriter()
        writer.SetFileTypeToBinary()
    else:
        writer = vtkIOXML.vtkXMLUnstructuredGridWriter()
    writer.SetInputData(data)
    writer.SetFileName(str(file))
    if not writer.Write():
        raise Error(f"cannot write {file}")


def _as_polydata(points: Any) -> Any:
    data = data_model.vtkPolyData()
    data.SetPoints(points.GetPoints())
    data.GetPointData().ShallowCopy(points.GetPointData())
    return data
