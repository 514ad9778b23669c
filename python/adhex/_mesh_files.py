"""A user's mesh or point cloud, read and written by VTK. openCARP's plain text is read here."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from vtkmodules import vtkCommonDataModel as data_model
from vtkmodules import vtkIOLegacy, vtkIOXML
from vtkmodules.util.numpy_support import numpy_to_vtk, numpy_to_vtkIdTypeArray, vtk_to_numpy
from vtkmodules.vtkCommonCore import vtkIdList, vtkPoints
from vtkmodules.vtkFiltersCore import vtkCellCenters, vtkExtractCells, vtkRemoveUnusedPoints
from vtkmodules.vtkFiltersGeometry import vtkGeometryFilter

from . import _core
from ._errors import BadInputError, Error
from ._mesh_vtk import READERS, Layout, read_whole
from ._result import Array

SURFACE, VOLUME = 2, 3
MM_PER_UNIT = {"um": 1e-3, "mm": 1.0, "cm": 10.0, "m": 1e3}
_CARP = (".pts", ".elem", ".lon")
_CARP_CELLS = {
    "Tt": (data_model.VTK_TETRA, 4),
    "Tr": (data_model.VTK_TRIANGLE, 3),
    "Qd": (data_model.VTK_QUAD, 4),
    "Hx": (data_model.VTK_HEXAHEDRON, 8),
    "Ln": (data_model.VTK_LINE, 2),
}
_ZERO_DECIMALS = re.compile(r"(?<=\d)\.0*\s*$")  # Of a tag that was written as a float.
# Where VTK finds its corners in a hexahedron whose two faces are listed in opposite senses.
_CARP_HEXAHEDRON = [5, 6, 7, 4, 3, 2, 1, 0]
_TABLES = (".csv", ".tsv", ".txt")
_FIBRES = re.compile(r"(fib(re|er)s?|f0|fib(re|er)[ _]?(orientation|direction)s?)", re.IGNORECASE)


@dataclass(frozen=True)
class Mesh:
    """`data` is a vtkUnstructuredGrid in the user's own unit. All else is in mm."""

    data: Any
    mm_per_unit: float
    layout: Layout = Layout.LISTED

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
        return max(self._dimensions().values(), default=0)

    @property
    def corners(self) -> tuple[NDArray[Any], NDArray[Any]]:
        """The number of the element and that of the node, for each corner of each element."""
        cells = self.data.GetCells()
        counts = np.diff(vtk_to_numpy(cells.GetOffsetsArray()))
        return np.repeat(np.arange(len(counts)), counts), vtk_to_numpy(cells.GetConnectivityArray())

    @property
    def lines(self) -> int:
        """How many of its elements are lines, of a surface or a volume that goes without them."""
        kinds = [kind for kind, own in self._dimensions().items() if own == 1 < self.dimension]
        count = self.data.GetNumberOfCells() if kinds else 0
        return sum(self.data.GetCellType(number) in kinds for number in range(count))

    def bath(self, fibres: str | None) -> NDArray[np.bool_]:
        """The elements with a fibre of length 0, as openCARP marks them."""
        values, of_elements = self.array(fibres, 3) if fibres else (np.empty(0), False)
        if not of_elements:
            return np.zeros(self.data.GetNumberOfCells(), bool)
        return np.asarray(~values.any(axis=1))

    def body(self, fibres: str | None, dry: bool = False) -> "tuple[Mesh, NDArray[np.bool_]]":
        """Its elements of the highest dimension, and which nodes they have. A surface may need its
        bath to be closed, so it keeps that unless `dry`. Points and lines are taken whole."""
        if self.dimension < SURFACE:
            return self, np.ones(self.data.GetNumberOfPoints(), bool)
        kept = self._has_dimension(self.dimension)
        if dry or self.dimension == VOLUME:
            kept &= ~self.bath(fibres)
        sides = self.data.GetCellData().GetArray("BoundaryLabels")
        if self.dimension == SURFACE and sides is not None:
            # SurfaceNets gives the labels on both sides of a face, with 0 for the outside.
            outer = (vtk_to_numpy(sides).reshape(len(kept), -1) == 0).any(axis=1)
            kept &= outer | ~outer.any()
        if not kept.any():
            raise BadInputError(f"all of the mesh is bath, since its {fibres} are all 0")
        used, (elements, nodes) = np.zeros(self.data.GetNumberOfPoints(), bool), self.corners
        used[nodes[kept[elements]]] = True
        if kept.all() and used.all():
            return self, used
        return self._part(kept), used

    def faces(self) -> "Mesh | None":
        """The faces that a volume's file lists beside its elements."""
        listed = self._has_dimension(SURFACE)
        return self._part(listed) if self.dimension == VOLUME and listed.any() else None

    def _has_dimension(self, wanted: int) -> NDArray[np.bool_]:
        kinds = map(self.data.GetCellType, range(self.data.GetNumberOfCells()))
        own = [kind for kind, dimension in self._dimensions().items() if dimension == wanted]
        return np.isin(np.fromiter(kinds, int), own)

    def _part(self, kept: NDArray[np.bool_]) -> "Mesh":
        numbers, extractor = vtkIdList(), vtkExtractCells()
        for number in np.flatnonzero(kept).tolist():
            numbers.InsertNextId(number)
        extractor.SetCellList(numbers)
        part = output_of(extractor, self.data)
        return replace(self, data=output_of(vtkRemoveUnusedPoints(), part))

    def array_names(self) -> list[str]:
        both = self.data.GetCellData(), self.data.GetPointData()
        return [on.GetArrayName(i) for on in both for i in range(on.GetNumberOfArrays())]

    def labels_of_image(self, used: str | None) -> list[str]:
        """The arrays of an image that may tell tissue from what is round it: those with one varying
        number for each voxel. The labels that are `used` as regions do so only if one is 0."""
        found = []
        for name in self.array_names() if self.layout is Layout.IMAGE else []:
            array = self.data.GetCellData().GetArray(name) or self.data.GetPointData().GetArray(
                name
            )
            if array is None or array.GetNumberOfComponents() != 1:
                continue
            values = vtk_to_numpy(array)
            if (values != values[0]).any() and (name != used or (values == 0).any()):
                found.append(name)
        return found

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

    def _dimensions(self) -> dict[int, int]:
        """For each kind of element that it has."""
        cell, dimensions = data_model.vtkGenericCell(), {}
        for kind in vtk_to_numpy(self.data.GetDistinctCellTypesArray()).tolist():
            cell.SetCellType(kind)
            dimensions[kind] = cell.GetCellDimension()
        return dimensions

    def _in_mm(self, data: Any) -> Array:
        return np.asarray(vtk_to_numpy(data.GetPoints().GetData()).astype(float) * self.mm_per_unit)


def output_of(algorithm: Any, data: Any) -> Any:
    algorithm.SetInputData(data)
    algorithm.Update()
    return algorithm.GetOutput()


def read_mesh(file: Path, unit: str | None = None) -> Mesh:
    """openCARP's lengths are in micrometres by default, and all others in mm."""
    plain = Path(re.sub(r"(:\w+=[^:/]+)+$", "", str(file)))  # A table may be described.
    suffix = plain.suffix.lower()
    if suffix not in (known := [*READERS, *_CARP, *_TABLES]):
        raise BadInputError(f"{file}: the name of a mesh ends in one of {' '.join(known)}")
    if not (plain if suffix in _TABLES else file).is_file():
        raise BadInputError(f"there is no file {file}")
    layout = Layout.LISTED
    if suffix in _CARP:
        data = _read_carp(file)
    elif suffix in _TABLES:
        points = np.array(_core.read_points(Path(f"{file}:unit={unit}") if unit else file))[:, :3]
        data = _with_nodes(points[np.isfinite(points).all(axis=1)] / MM_PER_UNIT[unit or "mm"])
    else:
        data, layout = read_whole(file)
    if data.GetNumberOfPoints() == 0:
        raise BadInputError(f"{file} holds no points")
    mesh = Mesh(data, MM_PER_UNIT[unit or ("um" if suffix in _CARP else "mm")], layout)
    if not np.isfinite(mesh.nodes).all():
        raise BadInputError(f"{file} has a node whose position is not finite")
    return mesh


def read_vertices(file: Path, mesh: Mesh) -> Array:
    """The places of the nodes that an openCARP .vtx file lists."""
    count, *rest = [line for line in _lines(file) if line.strip() not in {"intra", "extra"}]
    numbers = _numbers(file, count, rest, 1)[:, 0].astype(int)
    return np.asarray(mesh.nodes[_checked_nodes(file, numbers, len(mesh.nodes))])


def _with_nodes(points: Array) -> Any:
    data, nodes = data_model.vtkUnstructuredGrid(), vtkPoints()
    nodes.SetData(numpy_to_vtk(points, deep=True))
    data.SetPoints(nodes)
    return data


def _lines(file: Path) -> list[str]:
    try:
        text = file.read_text(encoding="utf-8-sig")
    except (OSError, ValueError) as error:
        raise BadInputError(f"cannot read {file}: {error}") from None
    if text.rpartition("\n")[2].strip():
        raise BadInputError(f"{file} may be cut off; if it is whole, end its last line")
    lines = [line for line in text.splitlines() if line.strip() and not line.startswith("#")]
    if not lines:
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
        name, *words = _ZERO_DECIMALS.sub("", row).split()
        kind, corners = _CARP_CELLS.get(name, (0, 0))
        if not (kind and 0 <= len(words) - corners <= 1 and all(map(str.isdecimal, words))):
            raise BadInputError(f"{file}: '{row}' is no element of {', '.join(_CARP_CELLS)}")
        kinds.append(kind)
        nodes.extend(map(int, words[:corners]))
        starts.append(len(nodes))
        tags.append(int(words[corners]) if words[corners:] else 0)
    cells = data_model.vtkCellArray()
    lists = np.array(starts), _checked_nodes(file, np.array(nodes), data.GetNumberOfPoints())
    firsts = lists[0][:-1][np.equal(kinds, data_model.VTK_HEXAHEDRON)]
    _untwist(lists[1], firsts[:, None] + np.arange(8), vtk_to_numpy(data.GetPoints().GetData()))
    cells.SetData(*(numpy_to_vtkIdTypeArray(numbers, deep=True) for numbers in lists))
    data.SetCells(numpy_to_vtk(np.array(kinds, np.uint8), deep=True), cells)
    return np.array(tags, np.int32)


def _untwist(nodes: NDArray[Any], hexahedra: NDArray[Any], places: Array) -> None:
    """openCARP lists the two faces in opposite senses. A converter may have kept VTK's order."""
    at = places[nodes[hexahedra]]
    lower, upper = (np.cross(at[:, i + 2] - at[:, i], at[:, i + 3] - at[:, i + 1]) for i in (0, 4))
    opposite = hexahedra[(lower * upper).sum(axis=1) < 0]
    nodes[opposite] = nodes[opposite[:, _CARP_HEXAHEDRON]]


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
