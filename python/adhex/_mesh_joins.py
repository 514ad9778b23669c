"""Whether a grid joins what its mesh keeps apart, or parts what it joins.

The mesh becomes a graph, in which each cell has a vertex. Two vertices are at least as far apart as
their distances from any third differ. So a few searches from far-flung vertices show the elements
of the grid whose corners have only a long way between them in the mesh.
"""

from dataclasses import dataclass
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, sparse, spatial
from scipy.sparse import csgraph
from vtkmodules.util.numpy_support import vtk_to_numpy

from ._mesh_files import SURFACE, VOLUME, Mesh
from ._mesh_grid import Grid, Mask, corners_of, elements_at, points_on, triangles_of
from ._mesh_vtk import Layout
from ._result import Array

_DETOUR_MM = 4.0  # A shorter way round a gap is a rough wall.
_CREASE = 3  # In thicknesses: how far apart along a surface the walls of a crease may meet.
_SEAM_MM = 0.01  # Nodes of a surface that are nearer differ only by rounding.
_SEARCHES = 10
_LEAST_PART = 8  # A piece of fewer cells is a speck.
_LEAST_SHARE_CUT_OFF = 0.01
_TRIANGLES_AT_ONCE = 2000
_NO_WIDTH = 1e-3  # In cells, between the faces of two parts that touch.


@dataclass(frozen=True)
class _Ways:
    graph: Any  # With lengths in mm.
    vertices: NDArray[Any]  # For each cell of tissue.
    slack: Array  # For each vertex, how far it may be from its cells.
    places: Array | None = None  # Of a surface: points all over it, each followed by a vertex.


def find_fault(
    mesh: Mesh, grid: Grid, tissue: Mask, thickness: float | None, bath: Array | None = None
) -> str:
    """What is wrong with the grid, or "". Mere points don't say which of them are joined.
    A `bath`, as balls, has been cut out of the tissue, so no thickness is to blame if it closes."""
    ways: _Ways | None
    if mesh.dimension == VOLUME:
        ways = _through_elements(mesh, grid)
    elif thickness is None:
        ways = _through_cells(mesh, grid, tissue)
    else:
        ways = _along_surface(mesh, grid, tissue) if mesh.dimension == SURFACE else None
    if ways is None:
        return ""
    active = np.ones(np.subtract(grid.shape, 1), bool)
    windows = list(product((slice(-1), slice(1, None)), repeat=3))
    for window in windows:
        active &= tissue[window]
    corners = np.array([ways.vertices[window][active] for window in windows])
    pieces = csgraph.connected_components(ways.graph, directed=False)[1]
    sizes = np.bincount(pieces[ways.vertices[tissue]], minlength=pieces.max() + 1)
    active[active] = counted = (sizes[pieces[corners]] >= _LEAST_PART).all(axis=0)
    if not active.any():
        return ""
    corners = corners[:, counted]
    walls = pieces if ways.places is None else _touching(pieces, ways.places, grid.spacing)
    between_pieces = np.where(np.ptp(walls[corners], axis=0) > 0, np.inf, 0)
    is_between = np.ptp(pieces[corners], axis=0) > 0
    if bath is not None:
        # Pieces that seem to touch may have a bath between them. A position is that of a corner.
        joints = spatial.KDTree(grid.positions(active)[is_between])
        distances, nearest = joints.query(bath[:, :3])
        is_near = distances < bath[:, 3] + (thickness or 0) + 3 * grid.spacing
        if ways.places is not None and is_near.any():
            is_near[is_near] = _parts_pieces(bath[is_near], pieces, ways.places, 2 * grid.spacing)
        between_pieces[np.flatnonzero(is_between)[nearest[is_near]]] = np.inf
    apart = np.where(is_between, between_pieces, _spread(ways.graph, corners))
    detour = apart - 3 * grid.spacing - _CREASE * (thickness or 0)
    # Large elements' centres lie far apart without any gap, so half of it must be certain.
    excess = np.minimum(detour, 2 * (detour - 2 * ways.slack[corners].max(axis=0)))
    if excess.max() > _DETOUR_MM:
        place = grid.positions(active)[excess.argmax()].round(1).tolist()
        is_thickness = thickness is not None and bath is None
        cause = f"a --thickness of {thickness:g} mm" if is_thickness else "the grid"
        return f"{cause} closes a gap that the mesh has at {place} mm"
    parts = ndimage.label(active, np.ones((3, 3, 3)))[0][active]
    _, first, counts = np.unique(parts, return_index=True, return_counts=True)
    large = pieces[corners[0, first[counts > _LEAST_SHARE_CUT_OFF * len(parts)]]]
    if len(set(large)) < len(large):
        return "the grid loses a bridge that is under two cells thick"
    return ""


def balls_around(mesh: Mesh, chosen: Mask) -> Array:
    """For each chosen element, its centre and the distance to its farthest node."""
    (elements, nodes), centres = mesh.corners, mesh.centres
    radii = np.zeros(len(centres))
    np.maximum.at(radii, elements, np.linalg.norm(centres[elements] - mesh.nodes[nodes], axis=1))
    return np.column_stack([centres, radii])[chosen]


def _touching(pieces: NDArray[Any], places: Array, reach: float) -> NDArray[Any]:
    """For each vertex, a number that surfaces share if they come within `reach` of each other."""
    owners, count = pieces[places[:, 3].astype(int)], pieces.max() + 1
    if np.ptp(owners) == 0:
        return pieces
    ends = owners[spatial.KDTree(places[:, :3]).query_pairs(reach, output_type="ndarray").T]
    graph = _graph(tuple(ends), np.ones(ends.shape[1]), count)
    return np.asarray(csgraph.connected_components(graph, directed=False)[1][pieces])


def _parts_pieces(bath: Array, pieces: NDArray[Any], places: Array, reach: float) -> Mask:
    """For each ball, whether its stretch of the bath comes within `reach` of several surfaces."""
    centres, radii = bath[:, :3], bath[:, 3]
    ends = spatial.KDTree(centres).query_pairs(2 * radii.max() + reach, output_type="ndarray").T
    graph = _graph(tuple(ends), np.ones(ends.shape[1]), len(bath))
    stretches = csgraph.connected_components(graph, directed=False)[1]
    shores = spatial.KDTree(places[:, :3]).query_ball_point(centres, radii + reach)
    touched: list[set[int]] = [set() for _ in range(stretches.max() + 1)]
    for stretch, shore in zip(stretches, shores, strict=True):
        touched[stretch].update(pieces[places[shore, 3].astype(int)])
    # One that touches none is part of a wider bath, whose shores are not among these balls.
    return np.asarray(np.array([len(surfaces) != 1 for surfaces in touched])[stretches])


def _spread(graph: Any, corners: NDArray[Any]) -> Array:
    """For each column of vertices, a distance that some two of them are at least apart."""
    spread, unseen = np.zeros(corners.shape[1]), np.full(corners.shape[1], np.inf)
    for _ in range(_SEARCHES):
        start = corners[0, unseen.argmax()]
        distances = csgraph.dijkstra(graph, directed=False, indices=start)[corners]
        with np.errstate(invalid="ignore"):
            spread = np.fmax(spread, np.ptp(distances, axis=0))
        unseen = np.minimum(unseen, distances[0])
    return spread


def _graph(ends: Any, lengths: Array, vertices: int) -> Any:
    return sparse.csr_matrix((lengths, ends), shape=(vertices, vertices))


def _through_elements(mesh: Mesh, grid: Grid) -> _Ways:
    """From each element's centre to its nodes. Nodes at one place are one if they are of different
    pieces, as a partitioned mesh has them, or of a structured grid. Otherwise they are the two
    sides of a cut."""
    (elements, nodes), centres, places = mesh.corners, mesh.centres, mesh.nodes
    lengths = np.linalg.norm(centres[elements] - places[nodes], axis=1)
    count = len(centres) + len(places)
    graph = _graph((elements, len(centres) + nodes), lengths, count)
    number, pieces = csgraph.connected_components(graph, directed=False)
    structured = mesh.layout is Layout.STRUCTURED
    if number > 1 or structured:
        _, first, same = np.unique(places.round(4), axis=0, return_index=True, return_inverse=True)
        twins = len(centres) + np.array([np.arange(len(places)), first[same.ravel()]])
        twins = twins[:, structured | (pieces[twins[0]] != pieces[twins[1]])]
        graph += _graph(tuple(twins), np.full(twins.shape[1], 1e-9), count)
    slack = np.zeros(count)
    np.maximum.at(slack, elements, lengths)
    return _Ways(graph, elements_at(mesh, grid), slack)


def _along_surface(mesh: Mesh, grid: Grid, tissue: Mask) -> _Ways:
    """Along the triangles' edges. A cell has the nearest corner of its nearest triangle."""
    surface = triangles_of(mesh)
    places = vtk_to_numpy(surface.GetPoints().GetData()).astype(float) * mesh.mm_per_unit
    corners = corners_of(surface)
    numbers = np.broadcast_to(np.arange(len(corners))[:, None], corners.shape)
    points = points_on(np.dstack([places[corners], numbers]), grid.spacing)
    cells = grid.positions(tissue)
    own = corners[points[spatial.KDTree(points[:, :3]).query(cells)[1], 3].astype(int)]
    nearest = np.linalg.norm(places[own] - cells[:, None], axis=-1).argmin(axis=1)
    vertices = np.zeros(grid.shape, int)
    vertices[tissue] = own[np.arange(len(own)), nearest]
    edges = np.sort([corners.ravel(), np.roll(corners, 1, axis=1).ravel()], axis=0)
    seams = spatial.KDTree(places).query_pairs(_SEAM_MM, output_type="ndarray")
    edges = np.unique(np.hstack([edges, seams.T]), axis=1)
    lengths = np.linalg.norm(places[edges[0]] - places[edges[1]], axis=1)
    slack = np.zeros(len(places))
    np.maximum.at(slack, edges.ravel(), np.tile(lengths, 2))
    points[:, 3] = corners[points[:, 3].astype(int), 0]
    return _Ways(_graph(tuple(edges), lengths, len(places)), vertices, slack, points)


def _through_cells(mesh: Mesh, grid: Grid, tissue: Mask) -> _Ways | None:
    """From each cell to its neighbours, but not across a gap. None if no gap lies between any."""
    surface = triangles_of(mesh)
    places = vtk_to_numpy(surface.GetPoints().GetData()).astype(float) * mesh.mm_per_unit
    triangles = ((places - grid.origin) / grid.spacing)[corners_of(surface)]
    vertices = np.cumsum(tissue).reshape(grid.shape) - 1
    links, cuts = [], 0
    for axis in range(3):
        order = np.roll(range(3), -axis)
        inside, numbers = tissue.transpose(order), vertices.transpose(order)
        both = inside[:-1] & inside[1:]
        cut = both & _gaps(triangles[..., order], both.shape)
        cuts += cut.sum()
        links.append([numbers[:-1][both & ~cut], numbers[1:][both & ~cut]])
    if cuts == 0:
        return None
    ends, count = np.concatenate(links, axis=1), int(tissue.sum())
    graph = _graph(tuple(ends), np.full(ends.shape[1], grid.spacing), count)
    return _Ways(graph, vertices, np.zeros(count))


def _gaps(triangles: Array, shape: tuple[int, ...]) -> Mask:
    """The links along the first axis that cross the surface at two places. All is in cells."""
    found = [
        _crossings(triangles[start : start + _TRIANGLES_AT_ONCE])
        for start in range(0, len(triangles), _TRIANGLES_AT_ONCE)
    ]
    places = np.concatenate(found)
    places = places[((places >= 0) & (places < shape)).all(axis=1)]
    links = np.ravel_multi_index(tuple(places.astype(int).T), shape)
    order = np.lexsort((places[:, 0], links))
    twice = (np.diff(links[order]) == 0) & (np.diff(places[order, 0]) > _NO_WIDTH)
    gaps = np.zeros(shape, bool)
    gaps.flat[links[order][1:][twice]] = True
    return gaps


def _crossings(triangles: Array) -> Array:
    """Where the lines of cells along the first axis meet them."""
    low = np.ceil(triangles[..., 1:].min(axis=1)).astype(int)
    extents = np.floor(triangles[..., 1:].max(axis=1)).astype(int) - low + 1
    counts = extents.prod(axis=1)
    owners = np.repeat(np.arange(len(triangles)), counts)
    steps = np.arange(len(owners)) - (counts.cumsum() - counts)[owners]
    lines = low[owners] + np.column_stack(np.divmod(steps, extents[owners, 1]))
    y, z = np.moveaxis(triangles[owners, :, 1:] - lines[:, None], -1, 0)
    areas = np.roll(y, 1, 1) * np.roll(z, 2, 1) - np.roll(y, 2, 1) * np.roll(z, 1, 1)
    with np.errstate(all="ignore"):
        weights = areas / areas.sum(axis=1, keepdims=True)
        hit = (weights >= 0).all(axis=1) & np.isfinite(weights).all(axis=1)
    along = (weights[hit] * triangles[owners[hit], :, 0]).sum(axis=1)
    return np.column_stack([along, lines[hit]])
