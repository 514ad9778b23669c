"""Between a mesh and a regular grid: which cells are tissue, and values in both directions."""

from dataclasses import dataclass
from itertools import combinations, product
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, spatial
from vtkmodules.util.numpy_support import numpy_to_vtk, vtk_to_numpy
from vtkmodules.vtkCommonDataModel import vtkImageData
from vtkmodules.vtkFiltersCore import (
    vtkCleanPolyData,
    vtkImplicitPolyDataDistance,
    vtkPolyDataConnectivityFilter,
    vtkProbeFilter,
    vtkTriangleFilter,
)
from vtkmodules.vtkFiltersGeometry import vtkGeometryFilter
from vtkmodules.vtkImagingStencil import vtkImageStencilToImage, vtkPolyDataToImageStencil

from ._errors import BadInputError
from ._mesh_files import SURFACE, VOLUME, Mesh, add_arrays, output_of
from ._result import Array

Mask = NDArray[np.bool_]
_MOST_CELLS = 2**28
_LEAST_REACH_MM = 2.0
_MOST_SHELLS_COMPARED = 12
_SLIGHT_OVERLAP = 0.02


@dataclass(frozen=True)
class Grid:
    origin: Array
    spacing: float
    shape: tuple[int, ...]

    @classmethod
    def around(cls, nodes: Array, spacing: float, margin: float) -> "Grid":
        """A cell stands for the cube around it, so the outermost lie half a cell within a wall."""
        low, size = nodes.min(axis=0) - margin, np.ptp(nodes, axis=0) + 2 * margin
        shape = np.maximum(np.round(size / spacing), 2)
        if shape.prod() > _MOST_CELLS:
            raise BadInputError(
                f"a spacing of {spacing:g} mm makes {shape.prod():.3g} cells, and the limit is "
                f"{_MOST_CELLS:.3g}; check --unit and --spacing"
            )
        origin = np.round(low + (size - (shape - 1) * spacing) / 2, 6)
        return cls(origin, spacing, tuple(map(int, shape)))

    def affine(self) -> Array:
        """From a cell's index to its position, as NIfTI has it."""
        return np.vstack([np.column_stack([self.spacing * np.eye(3), self.origin]), [0, 0, 0, 1]])

    def positions(self, cells: Mask) -> Array:
        return np.asarray(np.argwhere(cells) * self.spacing + self.origin, float)


def tissue_of(mesh: Mesh, grid: Grid, thickness: float | None) -> Mask:
    """What a volume fills or a closed surface holds; or a wall around a surface or points."""
    if mesh.dimension == VOLUME:
        if thickness is not None:
            raise BadInputError("--thickness is for a surface or points, and this is a volume")
        return elements_at(mesh, grid) >= 0
    if thickness is not None:
        return _wall(mesh, grid, thickness)
    if mesh.dimension != SURFACE:
        raise BadInputError("points enclose no tissue; give the wall's --thickness in mm")
    return _enclosed(mesh, grid)


def on_grid(mesh: Mesh, name: str, components: int, grid: Grid, tissue: Mask) -> NDArray[Any]:
    """Each cell takes the value of its element, or of the nearest element or node. None is mixed,
    since a label has no mean and a fibre no sign."""
    values, of_elements = mesh.array(name, components)
    if of_elements and mesh.dimension == VOLUME:
        sources = elements_at(mesh, grid)[tissue]
    elif mesh.dimension == VOLUME:
        sources = _nearest_corners(mesh, elements_at(mesh, grid)[tissue], grid.positions(tissue))
    else:
        places = mesh.centres if of_elements else mesh.nodes
        sources = spatial.KDTree(places).query(grid.positions(tissue))[1]
    field = np.zeros((*grid.shape, *values.shape[1:]), values.dtype)
    field[tissue] = values[sources]
    return field


def _nearest_corners(mesh: Mesh, elements: NDArray[Any], places: Array) -> NDArray[Any]:
    """Of each place's own element, since a nearer node may lie across a gap."""
    owners, corners = mesh.corners
    counts = np.bincount(owners)
    firsts, nodes = (np.cumsum(counts) - counts)[elements], mesh.nodes
    nearest, least = corners[firsts], np.full(len(places), np.inf)
    for number in range(counts.max()):
        corner = corners[firsts + np.minimum(number, counts[elements] - 1)]
        distances = np.linalg.norm(nodes[corner] - places, axis=1)
        nearest, least = np.where(distances < least, corner, nearest), np.minimum(distances, least)
    return np.asarray(nearest)


def simulated(tissue: Mask) -> Mask:
    """The cells that are a corner of 2 x 2 x 2 cells of tissue."""
    return np.asarray(ndimage.binary_opening(tissue, np.ones((2, 2, 2))))


def unbroken(tissue: Mask) -> Mask:
    """The simulated cells, without the islands that a thin wall falls into. A front passes only
    between elements that share a corner, and not between any two cells that touch."""
    element, around = np.ones((2, 2, 2)), np.ones((3, 3, 3))
    wholes = ndimage.label(tissue, around)[0]
    parts = ndimage.label(ndimage.binary_erosion(tissue, element), around)[0]
    labels, first, sizes = np.unique(parts[parts > 0], return_index=True, return_counts=True)
    order = np.argsort(sizes)
    largest = dict(zip(wholes[parts > 0][first][order], labels[order], strict=True))
    return np.asarray(ndimage.binary_dilation(np.isin(parts, list(largest.values())), element))


class Sampler:
    """Reads a grid's fields at some places, from the simulated cells alone."""

    def __init__(self, grid: Grid, cells: Mask, places: Array, left_out: Any = False) -> None:
        distances, nearest = spatial.KDTree(grid.positions(cells)).query(places)
        self.far: Mask = (distances > max(_LEAST_REACH_MM, 2 * grid.spacing)) | left_out
        self._nearest = np.flatnonzero(cells)[nearest]
        at = np.clip((places - grid.origin) / grid.spacing, 0, np.subtract(grid.shape, 1))
        corners = np.floor(at).astype(int) + np.array(list(product((0, 1), repeat=3)))[:, None]
        self._corners = np.ravel_multi_index(tuple(corners.T), grid.shape, mode="clip").T
        self._weights = (1 - abs(at - corners)).prod(axis=-1) * cells.ravel()[self._corners]

    def nearest(self, field: Array) -> Array:
        values = field.reshape(-1, *field.shape[3:])[self._nearest]
        values[self.far] = np.nan
        return np.asarray(values)

    def interpolated(self, field: Array) -> Array:
        """Next to a cell with no value, or with no simulated corner, it is the nearest cell's."""
        corners = np.where(self._weights > 0, field.ravel()[self._corners], 0)
        with np.errstate(invalid="ignore"):
            values = (self._weights * corners).sum(axis=0) / self._weights.sum(axis=0)
        return np.where(np.isnan(values) | self.far, self.nearest(field), values)


def _image(mesh: Mesh, grid: Grid) -> Any:
    image = vtkImageData()
    image.SetDimensions(*grid.shape)
    image.SetOrigin(*(grid.origin / mesh.mm_per_unit))
    image.SetSpacing(*[grid.spacing / mesh.mm_per_unit] * 3)
    return image


def _values(array: Any, grid: Grid) -> NDArray[Any]:
    return np.ascontiguousarray(vtk_to_numpy(array).reshape(grid.shape, order="F"))


def elements_at(mesh: Mesh, grid: Grid) -> NDArray[Any]:
    """The number of the element that holds each cell, or -1."""
    numbered = mesh.data.NewInstance()
    numbered.CopyStructure(mesh.data)
    add_arrays(numbered.GetCellData(), {"number": np.arange(mesh.data.GetNumberOfCells()) + 1})
    probe = vtkProbeFilter()
    probe.SetSourceData(numbered)
    found = output_of(probe, _image(mesh, grid)).GetPointData().GetArray("number")
    return np.asarray(_values(found, grid) - 1)


def triangles_of(mesh: Mesh) -> Any:
    surface = output_of(vtkGeometryFilter(), mesh.data)
    return output_of(vtkTriangleFilter(), output_of(vtkCleanPolyData(), surface))


def corners_of(triangles: Any) -> NDArray[Any]:
    """The numbers of each triangle's nodes."""
    return np.asarray(vtk_to_numpy(triangles.GetPolys().GetConnectivityArray()).reshape(-1, 3))


def _enclosed(mesh: Mesh, grid: Grid) -> Mask:
    """A cell is inside if a ray from it crosses an odd number of faces."""
    surface = triangles_of(mesh)
    corners = corners_of(surface).astype(np.int64)
    low, high = np.sort([corners, np.roll(corners, 1, axis=1)], axis=0)
    faces = np.unique(low * surface.GetNumberOfPoints() + high, return_counts=True)[1]
    if open_edges := (faces == 1).sum():
        raise BadInputError(
            f"the surface is open along {open_edges} edges, so it encloses no tissue; close it, or "
            "give the --thickness in mm of a wall around it"
        )
    if odd_edges := (faces % 2).sum():
        raise BadInputError(
            f"{odd_edges} edges of the surface are shared by three faces or more, so it has inner "
            "walls or repeated faces, and no one inside; keep only its outer faces, each once"
        )
    _refuse_overlaps(mesh, surface, grid)
    return _inside(mesh, surface, grid)


def _refuse_overlaps(mesh: Mesh, surface: Any, grid: Grid) -> None:
    """A shell within another is a cavity. One that is partly so may be that, or more tissue."""
    shells = vtkPolyDataConnectivityFilter()
    shells.SetExtractionModeToAllRegions()
    output_of(shells, surface)
    sizes = vtk_to_numpy(shells.GetRegionSizes())[: shells.GetNumberOfExtractedRegions()]
    if len(sizes) == 1:
        return
    insides = []
    for shell in np.argsort(-sizes)[:_MOST_SHELLS_COMPARED].tolist():
        shells.SetExtractionModeToSpecifiedRegions()
        shells.InitializeSpecifiedRegionList()
        shells.AddSpecifiedRegion(shell)
        insides.append(_inside(mesh, output_of(shells, surface), grid))
    for one, other in combinations(insides, 2):
        share = (one & other).sum() / max(min(one.sum(), other.sum()), 1)
        if _SLIGHT_OVERLAP < share < 1 - _SLIGHT_OVERLAP:
            raise BadInputError(
                "two closed surfaces of the mesh cut through each other, so their overlap may be "
                "tissue or a cavity; join them into one"
            )


def _inside(mesh: Mesh, surface: Any, grid: Grid) -> Mask:
    stencil, painter = vtkPolyDataToImageStencil(), vtkImageStencilToImage()
    stencil.SetInformationInput(_image(mesh, grid))
    painter.SetInsideValue(1)
    painter.SetOutsideValue(0)
    inside = output_of(painter, output_of(stencil, surface))
    return np.asarray(_values(inside.GetPointData().GetScalars(), grid) > 0)


def _wall(mesh: Mesh, grid: Grid, thickness: float) -> Mask:
    """Points on the surface settle most cells. The exact distance, which is slow, does the rest."""
    places, half = grid.positions(np.ones(grid.shape, bool)), thickness / 2
    if mesh.dimension != SURFACE:
        distances = spatial.KDTree(mesh.nodes).query(places, distance_upper_bound=half)[0]
        return np.asarray(np.isfinite(distances).reshape(grid.shape))
    surface = triangles_of(mesh)
    corners = vtk_to_numpy(surface.GetPoints().GetData())[corners_of(surface)].astype(float)
    tree = spatial.KDTree(points_on(corners * mesh.mm_per_unit, grid.spacing))
    distances = tree.query(places, distance_upper_bound=half + grid.spacing)[0]
    inside = distances < half * (1 - 1e-6)
    unsure = np.isfinite(distances) & ~inside
    function, exact = vtkImplicitPolyDataDistance(), numpy_to_vtk(np.zeros(unsure.sum()), True)
    function.SetInput(surface)
    function.FunctionValue(numpy_to_vtk(places[unsure] / mesh.mm_per_unit, True), exact)
    inside[unsure] = abs(vtk_to_numpy(exact)) * mesh.mm_per_unit <= half
    return np.asarray(inside.reshape(grid.shape))


def points_on(triangles: Array, reach: float) -> Array:
    """Such that no place on the triangles is farther than `reach` from all of them."""
    found = []
    while len(triangles):
        centres = triangles.mean(axis=1)
        small = np.linalg.norm(triangles - centres[:, None], axis=-1).max(axis=1) < reach
        found.append(centres[small])
        # The others are cut in two across their longest edge.
        large = triangles[~small]
        first = np.linalg.norm(large - np.roll(large, -1, axis=1), axis=-1).argmax(axis=1)
        a, b, c = (large[np.arange(len(large)), (first + i) % 3] for i in range(3))
        triangles = np.concatenate([np.stack([end, (a + b) / 2, c], axis=1) for end in (a, b)])
    return np.concatenate(found)
