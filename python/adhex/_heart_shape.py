"""The shape of the ventricles on a grid: their wall, and which side each part of its surface faces.

All positions are in mm in the file's world, which is right-handed. So the order and the sense of an
image's voxels never reach the fibres.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, spatial

from ._errors import BadInputError
from ._mesh_grid import Grid, Mask, simulated
from ._result import Array

_SMOOTHING_CELLS = 1.0
_LEAST_OPENING, _MOST_OPENING = 0.01, 0.33  # Of the endocardium's area.
_END = 0.93  # The quantile of a cavity's lining beyond which its end lies.
_RAYS, _LEAST_HOLE = 2000, 0.15  # Its radius in radians, from the cavity's centre.
_OPPOSITE_COSINE = -0.9
_CLEARLY_WIDER, _CLEARLY_TAPERED = 1.3, 1.15  # At the cavity's ends, and over its outer thirds.
_RV_HIGHER = 0.04  # Of the left cavity's length. The right ventricle tapers sooner.
_USUAL_COSINE = 0.87
_MOST_ASKEW_COSINE = 0.6
_BASAL_HEIGHT = 0.6
_APICAL_CELLS = 1.5
_BASAL_COSINE = 0.8
_SEEN_IN_CAVITY = 16  # Of 26 directions. Beside a flat wall, 9 to 13 meet it.
_SEEN_DEEP_DOWN = (18, 20, 22)
_LEAST_CAVITY = 0.03  # Of the wall's volume.
_LEAST_IN_ONE_PIECE = 0.7
_LEAST_ROUNDNESS = 0.2
_LEAST_THICKNESS_RATIO = 1.2

# A typical adult's, in LPS: towards the left, the back and the head.
TO_BASE = np.array([-0.61, 0.63, 0.48]) / np.linalg.norm([-0.61, 0.63, 0.48])
FROM_LPS = {"RAS": np.diag([-1.0, -1, 1]), "LPS": np.eye(3)}
_USUAL_BASES = np.array([axes @ TO_BASE for axes in FROM_LPS.values()])


class Side(IntEnum):
    EPICARDIUM = 0
    LV = 1
    RV = 2
    BASE = 3
    """A cut, or the lining of a hole within the wall. No depth is measured from it."""


@dataclass(frozen=True)
class Surface:
    """A point wherever a grid's line leaves the wall."""

    points: Array
    normals: Array
    """Out of the wall."""
    steps: NDArray[np.int64]
    """One cell along that line. Their sum over a part is its area, as a vector."""
    outside: tuple[NDArray[np.intp], ...]
    """The index of the cell beyond each point."""

    @classmethod
    def of(cls, wall: Mask, grid: Grid) -> "Surface":
        """The points lie on the smoothed wall, which is free of the cells' steps."""
        share = ndimage.gaussian_filter(wall.astype(np.float32), _SMOOTHING_CELLS)
        lines = np.vstack([np.eye(3, dtype=np.int64), -np.eye(3, dtype=np.int64)])
        found = [np.argwhere(wall & ~np.roll(wall, -line, (0, 1, 2))) for line in lines]
        inner, steps = np.vstack(found), np.repeat(lines, list(map(len, found)), axis=0)
        outside = tuple((inner + steps).T)
        within, beyond = share[tuple(inner.T)], share[outside]
        along = np.clip((within - 0.5) / np.maximum(within - beyond, 1e-6), 0.1, 0.9)
        at = inner + along[:, None] * steps
        slopes = [ndimage.map_coordinates(slope, at.T, order=1) for slope in np.gradient(share)]
        return cls(at * grid.spacing + grid.origin, unit(-np.transpose(slopes)), steps, outside)


@dataclass(frozen=True)
class Ventricles:
    grid: Grid
    wall: Mask
    surface: Surface
    sides: NDArray[Any]
    """A Side for each point of the surface."""
    to_base: Array
    """Across the left ventricle's opening at the base."""

    def points(self, side: Side) -> Array:
        return np.asarray(self.surface.points[self.sides == side])

    def axis(self) -> Array:
        return long_axis(self.surface, self.sides == Side.LV, self.to_base)

    def main_part(self, side: Side) -> Mask:
        """Which of the surface's points are that side's, without those round stray labels."""
        is_own, beyond = self.sides == side, np.zeros_like(self.wall)
        beyond[tuple(index[is_own] for index in self.surface.outside)] = True
        return np.asarray(is_own & largest_part(beyond)[self.surface.outside])

    def roundness(self, side: Side) -> float:
        """1 if all of a cavity's lining faces its centre. The septum bulges into the right one."""
        points, normals = self.points(side), self.surface.normals[self.sides == side]
        return float((unit(points.mean(axis=0) - points) * normals).sum(axis=1).mean())

    def require_cavities(self) -> None:
        """Refuses sides that no ventricles have, as mistaken labels give them."""
        counts = np.bincount(self.sides, minlength=len(Side))
        if not counts[Side.LV] or counts[Side.EPICARDIUM] <= counts[Side.BASE]:
            raise BadInputError("the wall needs an endocardium and an epicardium; check the labels")
        lining = np.zeros_like(self.wall)
        lining[tuple(index[self.sides == Side.LV] for index in self.surface.outside)] = True
        if largest_part(lining).sum() < _LEAST_IN_ONE_PIECE * lining.sum():
            raise BadInputError("the left ventricle would have two cavities; check the labels")
        if counts[Side.RV] and self.roundness(Side.RV) < _LEAST_ROUNDNESS:
            raise BadInputError("the wall does not surround the right ventricle; check the labels")


def unit(vectors: Any) -> Array:
    return np.asarray(vectors / np.maximum(np.linalg.norm(vectors, axis=-1, keepdims=True), 1e-12))


def largest_part(cells: Mask) -> Mask:
    parts = ndimage.label(cells, np.ones((3, 3, 3)))[0]
    return np.asarray(cells & (parts == np.bincount(parts[cells], minlength=1).argmax()))


def base_of(surface: Surface, of_lv: Mask, rv: Array, apex: Sequence[float] | None) -> Array:
    """The direction across the left cavity's opening at the base. `rv` has places in the right
    ventricle, if there is one, and `apex` is the user's."""
    steps, points = surface.steps[of_lv], surface.points[of_lv]
    if not len(points) or ((points.mean(axis=0) - points) * steps).sum() <= 0:
        raise BadInputError("the wall does not surround the left ventricle; check the labels")
    opening, centre = steps.sum(axis=0), points.mean(axis=0)
    if np.linalg.norm(opening) > _MOST_OPENING * len(points):
        raise BadInputError(
            "the left ventricle's cavity is flatter than half a ball; check the labels, and the "
            "slices' distance in the file"
        )
    # That sum is the difference of two openings, if there are two.
    through = _way_through(unit(points - centre))
    cancels = np.linalg.norm(opening) <= _LEAST_OPENING * len(points)
    way = through if cancels else unit(opening)
    if way is None:
        raise BadInputError(
            "the left ventricle's cavity has no opening, so its base can't be told from its apex; "
            "leave the valves out of the wall, or cut the heart at its base"
        )
    if apex is not None and (centre - apex) @ way < 0:
        if through is None:
            raise BadInputError("--apex lies towards the left ventricle's only opening")
        return -way
    if apex is not None or through is None:
        return way
    # A stack that ends before the apex leaves two openings, and the base's need not be the wider.
    heights = (points - centre) @ way
    ends = [points[sign * heights > np.quantile(sign * heights, _END)] for sign in (1, -1)]
    signs = [
        _wider_end(points, heights, ends),
        _sign_beyond((rv - centre).mean(0) @ way / np.ptp(heights), _RV_HIGHER) if len(rv) else 0,
        _sign_beyond(max(_USUAL_BASES @ way, key=abs), _USUAL_COSINE),
    ]
    if sum(signs) == 0:
        first, second = (" ".join(f"{mm:.0f}" for mm in end.mean(axis=0)) for end in ends)
        raise BadInputError(
            "the left ventricle is open at both ends, and its shape and lie don't tell which is "
            f"the apex; give --apex {first} or --apex {second}, which are those ends in mm"
        )
    return way if sum(signs) > 0 else -way


def _wider_end(points: Array, heights: Array, ends: list[Array]) -> int:
    """1 for the first, -1 for the second, or 0. An apex tapers over a third of the cavity. A base
    may be as narrow, but only in its last slice."""

    def width(ring: Array) -> float:
        return float(np.linalg.norm(ring - ring.mean(axis=0), axis=1).mean())

    shares = (heights - heights.min()) / np.ptp(heights)
    thirds = [points[abs(shares - middle) < 1 / 12] for middle in (3 / 4, 1 / 4)]
    at_ends = _sign_beyond(np.log(width(ends[0]) / width(ends[1])), np.log(_CLEARLY_WIDER))
    within = _sign_beyond(np.log(width(thirds[0]) / width(thirds[1])), np.log(_CLEARLY_TAPERED))
    return at_ends if at_ends == within else 0


def _way_through(lining: Array) -> Array | None:
    """The direction between two opposite openings, from those in which a cavity's centre has its
    lining."""
    ways = unit(np.random.default_rng(0).normal(size=(_RAYS, 3)))
    ways = ways[np.isinf(nearest_of(lining, ways, _LEAST_HOLE)[0])]
    if not len(ways) or (cosines := ways @ ways.T).min() > _OPPOSITE_COSINE:
        return None
    is_first = cosines[cosines.min(axis=1).argmin()] > 0
    return unit(ways[is_first].mean(axis=0) - ways[~is_first].mean(axis=0))


def _sign_beyond(value: float, least: float) -> int:
    return int(np.sign(value)) if abs(value) > least else 0


def long_axis(surface: Surface, of_lv: Mask, to_base: Array) -> Array:
    """From the apex to the base. The base may be cut askew, so the axis is laid through the centres
    of two of the cavity's rings."""
    points = surface.points[of_lv]
    # The points lie more densely where the surface is askew to the grid.
    axis, areas = to_base, abs((surface.normals * surface.steps)[of_lv].sum(axis=1)) + 1e-9
    for _ in range(12):
        ranks = (points @ axis).argsort().argsort() / len(points)
        rings = abs(ranks - 0.6) < 0.15, ranks < 0.3
        upper, lower = (np.average(points[ring], 0, areas[ring]) for ring in rings)
        axis = unit(upper - lower)
    # A cavity that is wider than long draws the rings to its widest direction.
    return axis if axis @ to_base > _MOST_ASKEW_COSINE else to_base


def between_pools(
    grid: Grid, wall: Mask, lv: Mask, rv: Mask, apex: Sequence[float] | None
) -> Ventricles:
    """The wall faces a pool that it touches, and else the base or the outside."""
    surface, around = Surface.of(wall, grid), np.ones((3, 3, 3))
    sides = np.full(len(surface.points), Side.EPICARDIUM)
    holes = ndimage.binary_fill_holes(wall | lv | rv)
    sides[holes[surface.outside]] = Side.BASE
    # A segmentation may leave a gap of a voxel between a pool and its wall.
    for pools in [ndimage.binary_dilation(pool, around) for pool in (lv, rv)], (lv, rv):
        for side, pool in zip((Side.LV, Side.RV), pools, strict=True):
            sides[pool[surface.outside]] = side
    to_base = base_of(surface, sides == Side.LV, grid.positions(rv), apex)
    sides[cut_of(surface, sides, to_base, grid.spacing) & ~(lv | rv)[surface.outside]] = Side.BASE
    return Ventricles(grid, wall, surface, sides, to_base)


def cut_of(surface: Surface, sides: NDArray[Any], to_base: Array, spacing: float) -> Mask:
    """The points at which the heart was cut off, where no label says so."""
    axis = long_axis(surface, sides == Side.LV, to_base)
    heights = surface.points @ axis
    is_basal = heights > heights.min() + _BASAL_HEIGHT * np.ptp(heights[sides == Side.LV])
    upward = np.maximum(surface.normals @ axis, surface.normals @ to_base)
    # The epicardium faces away from the blood. A cut faces up, beside it.
    lining = surface.points[np.isin(sides, [Side.LV, Side.RV])]
    distances, nearest = nearest_of(lining, surface.points)
    away = (unit(surface.points - lining[nearest]) * surface.normals).sum(axis=1)
    is_rim = distances < 2 * spacing
    is_cut = upward > np.where(is_rim, 0.5, np.clip(away, 0.3, _BASAL_COSINE))
    at_base = is_basal & (is_cut | (is_rim & (away < 0) & (sides == Side.EPICARDIUM)))
    # A stack of slices may also end before the apex, and leave the cavity open there.
    is_lowest = heights < heights[sides == Side.LV].min() + _APICAL_CELLS * spacing
    is_open = heights[sides == Side.LV].min() < heights.min() + _APICAL_CELLS * spacing
    at_apex = is_lowest & (-surface.normals @ axis > np.clip(away, 0.3, _BASAL_COSINE))
    return np.asarray(at_base | (at_apex & is_open))


def with_rv_wall(
    heart: Ventricles, lv: Mask, rv: Mask, thickness: float, apex: Sequence[float] | None
) -> Ventricles:
    """With a wall round the right ventricle's blood, which stays open at the base."""
    grid, axis = heart.grid, heart.axis()
    distances = ndimage.distance_transform_edt(~rv, grid.spacing)
    grown = (distances <= thickness + grid.spacing / 4) & ~(lv | rv | heart.wall)
    slopes = np.gradient(ndimage.gaussian_filter(rv.astype(np.float32), thickness / grid.spacing))
    away = -unit(np.transpose([slope[grown] for slope in slopes]))
    heights, of_blood = grid.positions(grown) @ axis, grid.positions(rv) @ axis
    grown[grown] = (away @ axis < _BASAL_COSINE) | (heights < np.quantile(of_blood, _BASAL_HEIGHT))
    return between_pools(
        grid, largest_part(heart.wall | simulated(heart.wall | grown)), lv, rv, apex
    )


def cavities_of(wall: Mask) -> tuple[Mask, Mask]:
    """The pools of a wall that has no labels: the cells that see it in most directions. The left
    ventricle has the thicker wall, and may be alone."""
    walls_seen = np.zeros(wall.shape, np.uint8)
    for direction in product((-1, 0, 1), repeat=3):
        if any(direction):
            walls_seen += _sees(wall, direction)
    hollow = (walls_seen >= _SEEN_IN_CAVITY) & ~wall
    # Two cavities may meet above the septum, so they are told apart further down.
    for least in _SEEN_DEEP_DOWN:
        parts = ndimage.label(hollow & (walls_seen >= least))[0]
        sizes = np.bincount(parts[parts > 0], minlength=3)
        pools = [
            parts == n for n in np.argsort(-sizes)[:2] if sizes[n] > _LEAST_CAVITY * wall.sum()
        ]
        if len(pools) != 1:
            break
    if not pools and least == _SEEN_DEEP_DOWN[0]:
        raise BadInputError("the wall has no cavity; if its label covers the blood, separate them")
    if len(pools) < 2:
        return largest_part(hollow), np.zeros_like(wall)
    while (free := hollow & ~pools[0] & ~pools[1]).any():
        gains = [ndimage.binary_dilation(pool) & free for pool in pools]
        if not (gains[0] | gains[1]).any():
            break
        pools = [pools[0] | gains[0], pools[1] | gains[1] & ~gains[0]]
    first, second = (ndimage.distance_transform_edt(~pool)[wall] for pool in pools)
    reaches = np.median(first[first < second]), np.median(second[second < first])
    if max(reaches) < _LEAST_THICKNESS_RATIO * min(reaches):
        raise BadInputError(
            "the walls of the two cavities are about as thick, so either may be the left "
            "ventricle; label them, and give --lv and --rv"
        )
    return (pools[0], pools[1]) if reaches[0] > reaches[1] else (pools[1], pools[0])


def _sees(wall: Mask, direction: tuple[int, ...]) -> Mask:
    """Whether a ray from each cell meets the wall. Its length doubles with each pass."""
    seen, length = wall.copy(), 1
    while length < max(wall.shape):
        ahead = {1: slice(length, None), 0: slice(None), -1: slice(-length)}
        seen[tuple(ahead[-one] for one in direction)] |= seen[tuple(map(ahead.get, direction))]
        length *= 2
    return seen


def nearest_of(
    points: Array, places: Array, reach: float = np.inf
) -> tuple[Array, NDArray[np.intp]]:
    """For each place, the distance to the nearest point and its number."""
    # From afar, many points of a surface are almost as near, which a compact tree tells slowly.
    tree = spatial.KDTree(points, leafsize=64, compact_nodes=False, balanced_tree=False)
    distances, numbers = tree.query(places, distance_upper_bound=reach, workers=-1)
    return distances, numbers
