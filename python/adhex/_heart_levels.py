"""An image's labels as distances that are negative inside, which can be read between its voxels.

A stack of thick slices has each distance within its own slice. The wall is the difference of two of
them, so between two slices it is as thick as in those slices, however far it has moved aside.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, spatial

from ._mesh_grid import Mask
from ._result import Array

WALL, LV, RV = 1, 2, 3
LEAST_COVER = 0.6  # A septum alone covers about a third of the right ventricle's blood.
_THICK_SLICES = 2  # Times a pixel.
_WIDEST_SLIVER_PIXELS = 5  # Between a ring and its convex hull.


@dataclass(frozen=True)
class Levels:
    solid: Array
    """The wall with the blood that it holds."""
    pools: list[Array]
    """The left and the right ventricle's blood; or all blood of a stack that has no such labels."""
    holds_rv: bool = True
    """If not, the second pool is the whole heart, and its blood is what lies beyond the solid."""
    rings: Array | None = None
    """Of a stack: negative between two slices whose walls close round the left ventricle."""


def levels_of(classes: NDArray[np.uint8], sizes: Array) -> Levels:
    """The classes have a margin of 0 all round."""
    if sizes.max() >= _THICK_SLICES * np.median(sizes):
        return _Stack(classes, sizes).levels()
    pools = _extended(classes, sizes) if (classes == LV).any() else []
    return Levels(_level_of(classes > 0, sizes), [_level_of(pool, sizes) for pool in pools])


def _level_of(inside: Mask, sizes: Array) -> Array:
    if not inside.any():
        return np.ones(inside.shape)
    distance = ndimage.distance_transform_edt
    return np.asarray(distance(~inside, sizes) - distance(inside, sizes))


def _extended(classes: NDArray[np.uint8], sizes: Array) -> list[Mask]:
    """A pool that goes on beyond the heart leaves no lip of wall where it is open."""
    nearest = ndimage.distance_transform_edt(classes == 0, sizes, False, True)
    return [classes[tuple(nearest)] == number for number in (LV, RV)]


def _hollows_of(wall: Mask) -> Mask:
    """What a slice's wall surrounds, even if it does not close."""
    if not wall.any():
        return wall
    corners = np.argwhere(wall)[:, None] + [(-0.5, -0.5), (-0.5, 0.5), (0.5, -0.5), (0.5, 0.5)]
    planes = spatial.ConvexHull(corners.reshape(-1, 2)).equations
    in_hull = (np.moveaxis(np.indices(wall.shape), 0, -1) @ planes[:, :2].T < -planes[:, 2]).all(2)
    enclosed = ndimage.binary_fill_holes(wall)
    bays = ndimage.binary_opening(in_hull & ~enclosed, np.ones((_WIDEST_SLIVER_PIXELS,) * 2))
    return np.asarray(ndimage.binary_fill_holes(enclosed | bays) & ~wall)


class _Stack:
    def __init__(self, classes: NDArray[np.uint8], sizes: Array) -> None:
        self._axis, self._thickness = int(sizes.argmax()), float(sizes.max())
        self._pixel, self._slices = (
            np.delete(sizes, self._axis),
            np.moveaxis(classes, self._axis, 0),
        )

    def levels(self) -> Levels:
        slices, holds_rv = self._slices, True
        wall, lv, rv = slices == WALL, slices == LV, slices == RV
        enclosed = np.array([ndimage.binary_fill_holes(one) for one in wall]) & ~wall
        if not lv.any():
            hollows = np.array([_hollows_of(one) for one in wall])
            solid = self._solid(wall | hollows)
            pools, is_ring = [self._pool(hollows, solid)], _has_any(enclosed)
        else:
            beside_rv = ndimage.binary_dilation(rv, np.ones((1, 3, 3))) & ~rv
            holds_rv = not rv.any() or wall[beside_rv].mean() >= LEAST_COVER
            held = slices if holds_rv else np.where(rv, 0, slices)
            solid = self._solid(held > 0)
            extended = np.array([_extended(one, self._pixel) for one in held]).swapaxes(0, 1)
            pools = [self._pool(pool, solid) for pool in extended]
            pools[1] = pools[1] if holds_rv else self._solid(slices > 0)
            is_ring = _has_any(lv) & ~_has_any(lv & ~enclosed)
        rings = np.broadcast_to(np.where(is_ring, -1e-3, 1)[:, None, None], slices.shape)
        solid, rings, *pools = (np.moveaxis(one, 0, self._axis) for one in (solid, rings, *pools))
        return Levels(solid, pools, holds_rv, rings)

    def _solid(self, inside: Mask) -> Array:
        """It ends half way to an empty slice, with a rounded edge."""
        levels = np.array([_level_of(one, self._pixel) for one in inside])
        is_empty = ~_has_any(inside)
        levels[is_empty] = np.maximum(abs(levels[_nearest(~is_empty)]), self._thickness)[is_empty]
        return levels

    def _pool(self, inside: Mask, solid: Array) -> Array:
        """It goes on beyond the solid's last slice. In a slice of wall alone it has shrunk away, as
        far inside the solid as it lies in its own slices."""
        levels = np.array([_level_of(one, self._pixel) for one in inside])
        has_pool, has_solid = _has_any(inside), _has_any(solid < 0)
        if not has_pool.any():
            return levels
        is_lining = (abs(levels) <= self._pixel.max()) & has_pool[:, None, None] & (solid < 0)
        wall = -np.median(solid[is_lining])
        levels[~has_pool] = np.maximum(solid + wall, self._thickness)[~has_pool]
        return np.asarray(levels[_nearest(has_solid)])


def _has_any(slices: Mask) -> Mask:
    return np.asarray(slices.any(axis=(1, 2)))


def _nearest(is_wanted: Mask) -> NDArray[np.intp]:
    """For each slice, the number of the nearest wanted one."""
    return np.asarray(ndimage.distance_transform_edt(~is_wanted, None, False, True)[0])
