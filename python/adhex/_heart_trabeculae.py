"""Papillary muscles and trabeculae, which a segmentation may count to the wall.

They are muscle, but no part of the wall's depth. Seen from the wall's other side, they are narrow
bumps in its thickness, and a morphological opening of that thickness leaves the compact wall.
"""

import math

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, spatial

from ._heart_shape import Side, Surface, Ventricles, largest_part, nearest_of
from ._mesh_grid import Mask
from ._result import Array

_WIDEST = 0.6  # A bump's radius on the other side, against the left lining's from its centre.
_LEAST_CELLS = 1.2  # A bump's height. Any lining is about that rough.
_LEAST_CURVATURE, _FOOT = 0.9, 0.4  # In terms of that radius.
_FOOT_HEIGHT_CELLS = 0.1
_THINNEST_CELLS = 2  # Of the wall that is left.
_PATCH_POINTS = 40
_RIM_CELLS = 3  # Beside a cut, the sides are not told apart well.
_MOST_POINTS = 6000


def compact_wall(heart: Ventricles, resolution: float) -> Ventricles:
    """The heart as if all that juts into a cavity were blood. An image shows no bump that is lower
    than its `resolution`, since its contours are about that far off."""
    least = _LEAST_CELLS * max(heart.grid.spacing, resolution)
    radius = _WIDEST * np.sqrt(heart.points(Side.LV).var(axis=0).sum())
    for side, other in (Side.LV, Side.RV), (Side.RV, Side.LV):
        if side in heart.sides and (bumps := _bumps(heart, side, other, radius, least)).any():
            wall = largest_part(heart.wall & ~bumps)
            surface = Surface.of(wall, heart.grid)
            sides = heart.sides[nearest_of(heart.surface.points, surface.points)[1]]
            sides[bumps[surface.outside]] = side
            heart = Ventricles(heart.grid, wall, surface, sides, heart.to_base)
    return heart


def _bumps(heart: Ventricles, side: Side, other: Side, radius: float, least: float) -> Mask:
    spacing, cut, is_lining = heart.grid.spacing, heart.points(Side.BASE), heart.main_part(side)
    lining, normals = heart.surface.points[is_lining], heart.surface.normals[is_lining]
    places, rim = heart.grid.positions(heart.wall), _RIM_CELLS * spacing
    to_lining, at_lining = nearest_of(lining, places, radius)
    is_near = to_lining < radius
    places, to_lining, at_lining = places[is_near], to_lining[is_near], at_lining[is_near]
    # A bump lies beyond the usual thickness from the epicardium, and from the septum's far side.
    heights = np.full(len(places), np.inf)
    for far_side in (
        heart.surface.points[heart.main_part(one)] for one in (Side.EPICARDIUM, other)
    ):
        if len(some := far_side[nearest_of(cut, far_side, rim)[0] > rim]):
            some = np.random.default_rng(0).permutation(some)[:_MOST_POINTS]
            thickness = _opened(nearest_of(lining, some)[0], some, radius)
            usual = np.maximum(thickness, _THINNEST_CELLS * spacing)[nearest_of(some, far_side)[1]]
            distances, nearest = nearest_of(far_side, places)
            heights = np.minimum(heights, distances - usual[nearest])
    # A wall is also thick where it meets another, but it does not jut out there.
    is_top = np.isfinite(heights) & (heights > least)
    is_top &= (to_lining < spacing) & (nearest_of(cut, places, rim)[0] > rim)
    is_top[is_top] = _curvatures(lining, normals, at_lining[is_top]) * radius > _LEAST_CURVATURE
    near, tops, feet = (np.zeros_like(heart.wall) for _ in range(3))
    near[heart.wall] = is_near
    tops[near], feet[near] = is_top, heights > _FOOT_HEIGHT_CELLS * spacing
    reach = math.ceil(_FOOT * radius / spacing)
    return np.asarray(ndimage.binary_dilation(tops, np.ones((3, 3, 3)), reach, feet))


def _curvatures(points: Array, normals: Array, at: NDArray[np.intp]) -> Array:
    """The surface's mean curvature at those points. It is positive where the wall bulges."""
    patches = spatial.KDTree(points).query(points[at], min(_PATCH_POINTS, len(points)))[1]
    offsets = points[patches] - points[patches].mean(axis=1, keepdims=True)
    return np.asarray((offsets * normals[patches]).sum(axis=(1, 2)) / (offsets**2).sum(axis=(1, 2)))


def _opened(values: Array, points: Array, radius: float) -> Array:
    """The least within the radius, and then the greatest of those. Slopes and hollows stay."""
    pairs = spatial.KDTree(points).query_pairs(radius, output_type="ndarray")
    for extreme in np.minimum, np.maximum:
        before, values = values, values.copy()
        for one, another in pairs.T, pairs.T[::-1]:
            extreme.at(values, one, before[another])
    return values
