"""What a segmentation does not show, by rule: fibres, a fast layer, sinus sites and electrodes.

The depth in the wall is a ratio of distances to its two sides (Potse et al. 2006), and the septum
belongs to the left ventricle. The sites follow Durrer et al. (1970).
"""

import math
from argparse import Namespace
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import product

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, spatial
from scipy.spatial.transform import Rotation

from ._errors import BadInputError
from ._heart_shape import FROM_LPS, TO_BASE, Side, Ventricles, nearest_of, unit
from ._heart_trabeculae import compact_wall
from ._mesh_grid import Mask
from ._result import Array

_SMOOTHING_CELLS = 3
_PATCH_POINTS = 40
_RIPPLE_PASSES = 3
_ROUNDED_CELLS = 2
_FARTHEST_WALL = 1.8  # From a lone cavity, in usual thicknesses.
_MOST_STRAY = 0.04
_SWAPPED_RATIO = 1.5
_SWAPPED_ROUNDNESS = 0.1  # The left cavity is usually the rounder by 0.13 to 0.35.
_MOST_TURN_DEGREES = 50
_MOST_TILT_DEGREES = 30  # Of the long axis alone.

# A typical adult's, in LPS.
_TO_RV = unit(np.array([-0.72, -0.69, 0.0]))
_USUAL_RADIUS_MM = 43.0  # The wall's root mean square distance from its centre.
_ELECTRODES_MM = {  # From that centre.
    # A body's surface raises the potentials of the limbs more than those of the chest. A job's bath
    # has no surface, so these three lie half as far out as the shoulders and the hip.
    "RA": (-95, 10, 100),
    "LA": (65, 10, 100),
    "LL": (25, 10, -150),
    "V1": (-55, -72, 25),
    "V2": (-10, -80, 25),
    "V3": (28, -80, 3),
    "V4": (65, -68, -20),
    "V5": (105, -28, -20),
    "V6": (125, 30, -20),
}
_MIRRORED_FROM_LPS = {
    name: np.diag([1.0 if letter in "LPS" else -1 for letter in name])
    for name in ("LAS", "RPS", "RAI", "LPI")
}


@dataclass(frozen=True)
class Site:
    name: str
    side: Side
    is_of_lv_wall: bool
    height: float
    """From 0 at the apex to 1 at the base."""
    degrees: float
    """Round the long axis, from the septum's middle towards the front wall."""
    start: float
    """In ms."""


# Sites nearer the apex would shrink the limb leads, or invert them: see journal/hearts.md.
_SITES = [
    Site("left septum", Side.LV, True, 0.75, 0, 0),
    Site("left anterior wall", Side.LV, True, 0.8, 70, 0),
    Site("left posterior wall", Side.LV, True, 0.7, -70, 0),
    Site("right septum", Side.RV, True, 0.7, 0, 5),
    Site("right free wall", Side.RV, False, 0.75, 30, 5),
]
PACING_SITES = [
    Site("right apex", Side.RV, True, 0.25, 0, 0),
    Site("left apex", Side.LV, True, 0.1, 0, 0),
]


def _frame(to_base: Array, to_rv: Array) -> Array:
    """Rows towards the septum, the front wall and the base. A heart is no mirror image of itself,
    so the first and the last give the second."""
    to_front = unit(np.cross(to_base, to_rv))
    return np.array([np.cross(to_front, to_base), to_front, to_base])


def _degrees_of(turn: Array) -> float:
    return math.degrees(Rotation.from_matrix(turn).magnitude())


def _without_ripples(points: Array, normals: Array, patches: NDArray[np.intp]) -> Array:
    """The cells' steps leave them. Each point moves towards its patch, less what that patch moves
    on average, so a curved surface does not shrink."""
    normals = unit(normals[patches].sum(axis=1))
    for _ in range(_RIPPLE_PASSES):
        shifts = ((points[patches].mean(axis=1) - points) * normals).sum(axis=1)
        points = points + (shifts - shifts[patches].mean(axis=1))[:, None] * normals
    return points


class Anatomy:
    """Each array has a value for each of `cells`."""

    def __init__(
        self, whole: Ventricles, cells: Mask, resolution: float, options: Namespace
    ) -> None:
        self._cells, self._spacing = cells, whole.grid.spacing
        self.places = whole.grid.positions(cells)
        whole.require_cavities()
        heart = whole if options.compact else compact_wall(whole, resolution)
        self.is_trabecular = ~heart.wall[cells]
        lv, rv = heart.points(Side.LV), heart.points(Side.RV)
        axis = heart.axis()
        self.has_rv = len(rv) > 0
        self.is_mirrored = options.mirrored == "yes"
        self._scanners = _MIRRORED_FROM_LPS if self.is_mirrored else FROM_LPS
        # Only its lie in the scanner tells on which side a lone ventricle has its septum.
        likeliest = max(self._scanners.values(), key=lambda axes: axis @ axes @ TO_BASE)
        tilt = math.degrees(math.acos(min(axis @ likeliest @ TO_BASE, 1)))
        self.knows_septum = self.has_rv or tilt < _MOST_TURN_DEGREES
        to_rv = rv.mean(axis=0) - lv.mean(axis=0) if self.has_rv else likeliest @ _TO_RV
        self.frame = _frame(axis, to_rv)
        self.frame[1] *= -1 if self.is_mirrored else 1
        own = (self.places - lv.mean(axis=0)) @ self.frame.T
        top = np.quantile((lv - lv.mean(axis=0)) @ axis, 0.99)
        self.heights = (own[:, 2] - own[:, 2].min()) / (top - own[:, 2].min())
        self._turns = np.arctan2(own[:, 1], own[:, 0])

        reach = 2 * _ROUNDED_CELLS * self._spacing
        self._to_cut = nearest_of(heart.points(Side.BASE), self.places, reach)[0]
        sides = Side.LV, Side.RV, Side.EPICARDIUM
        (to_lv, at_lv), (to_rv, at_rv), (to_epi, at_epi) = (self._way_to(heart, s) for s in sides)
        self.distances = {Side.LV: to_lv, Side.RV: to_rv}
        if self.is_trabecular.any():
            self.distances = {side: self._way_to(whole, side)[0] for side in self.distances}
            is_left = to_lv < to_rv
            to_lv[self.is_trabecular & is_left] = to_rv[self.is_trabecular & ~is_left] = 0
        # A cell belongs to the wall that is thinnest there.
        self.is_of_lv = to_lv + np.minimum(to_rv, to_epi) < to_rv + to_epi
        is_septal = self.is_of_lv & (to_rv < to_epi)
        inner, outer = np.where(self.is_of_lv, to_lv, to_rv), np.where(is_septal, to_rv, to_epi)
        thickness = inner + outer
        of_rv, of_lv = thickness[~self.is_of_lv], thickness[self.is_of_lv & ~is_septal]
        if len(of_rv) and len(of_lv) and np.median(of_rv) > _SWAPPED_RATIO * np.median(of_lv):
            raise BadInputError(
                f"the left ventricle's wall is {np.median(of_lv):.2g} mm thick and the right one's "
                f"{np.median(of_rv):.2g}, so --lv and --rv look swapped"
            )
        if self.has_rv and heart.roundness(Side.RV) > heart.roundness(Side.LV) + _SWAPPED_ROUNDNESS:
            raise BadInputError(
                "the septum bulges into the left ventricle, so --lv and --rv look swapped"
            )
        if not self.has_rv and (to_lv > _FARTHEST_WALL * np.median(thickness)).mean() > _MOST_STRAY:
            raise BadInputError(
                "much of the wall lies far from the left ventricle's cavity; give --rv, or leave "
                "the other chambers out of the wall"
            )
        if not options.mirrored and self._lies_mirrored():
            raise BadInputError(
                "the heart lies as a patient's does in a mirror, so its fibres might wind the "
                "wrong way; give --mirrored yes if the file's frame is left-handed, or --mirrored "
                "no if the heart was only turned"
            )
        self.depth = inner / np.maximum(thickness, 1e-9)
        self._outward = unit(
            np.where(is_septal[:, None], at_rv, at_epi)
            - np.where(self.is_of_lv[:, None], at_lv, at_rv)
        )

    def _lies_mirrored(self) -> bool:
        """The ventricles are almost their own mirror image, but their place in a chest is not."""

        def misfit(axes: Array) -> float:
            usual = _frame(axes @ TO_BASE, axes @ _TO_RV)
            if self.has_rv:
                return _degrees_of(self.frame.T @ usual) / _MOST_TURN_DEGREES
            return math.degrees(math.acos(min(self.frame[2] @ usual[2], 1))) / _MOST_TILT_DEGREES

        flips = [np.diag(signs) for signs in product((1.0, -1.0), repeat=3)]
        # A script may have written an array's axes as z, y, x. That hardly moves the long axis.
        reversals = [axes[::-1] for axes in FROM_LPS.values()] if self.has_rv else []
        axes = min(flips + reversals, key=misfit)
        return bool(np.linalg.det(axes) < 0 and misfit(axes) < 1)

    def _way_to(self, heart: Ventricles, side: Side) -> tuple[Array, Array]:
        """The distance to that side, and its nearest point."""
        points, normals = heart.points(side), heart.surface.normals[heart.sides == side]
        if not len(points):
            return np.full(len(self.places), np.inf), self.places
        # Smoothing has rounded the edges of a cut, so the side is continued there from below.
        cut, margin = heart.points(Side.BASE), _ROUNDED_CELLS * self._spacing
        is_flat = nearest_of(cut, points, margin)[0] > margin
        if is_flat.any():
            points, normals = points[is_flat], normals[is_flat]
        count = min(_PATCH_POINTS, len(points))
        patches = spatial.KDTree(points).query(points, range(1, count + 1), workers=-1)[1]
        points = _without_ripples(points, normals, patches)
        distances, numbers = nearest_of(points, self.places)
        nearest, facing = points[numbers], normals[numbers]
        # One point's normal is too rough to be continued that far.
        at_cut = self._to_cut < 2 * margin
        nearest[at_cut] = points[patches[numbers[at_cut]]].mean(axis=1)
        facing[at_cut] = unit(normals[patches[numbers[at_cut]]].sum(axis=1))
        to_plane = np.maximum(((nearest - self.places) * facing).sum(axis=1), 0)
        # Close to the side, the gaps between its points would count as well.
        is_near = (distances < 2 * self._spacing) | at_cut
        is_beside = is_near & (distances**2 - to_plane**2 < (2 * margin) ** 2)
        nearest[is_beside] = (self.places + to_plane[:, None] * facing)[is_beside]
        return np.where(is_beside, to_plane, distances), nearest

    def _smoothed(self, vectors: Array) -> Array:
        smooth, field = np.empty_like(vectors), np.zeros(self._cells.shape, np.float32)
        for axis in range(3):
            field[self._cells] = vectors[:, axis]
            smooth[:, axis] = ndimage.gaussian_filter(field, _SMOOTHING_CELLS, truncate=2)[
                self._cells
            ]
        return unit(smooth)

    def fibres(self, inner_degrees: float, outer_degrees: float) -> Array:
        """In the wall's plane. A positive helix angle winds as a right-handed screw does."""
        outward = self._smoothed(self._outward)
        around = np.cross(self.frame[2], outward)
        around[~around.any(axis=1)] = self.frame[0]  # At the apex itself, any way is round.
        around = unit(around)
        helix = np.radians(inner_degrees + (outer_degrees - inner_degrees) * self.depth)[:, None]
        helix *= -1 if self.is_mirrored else 1
        return unit(np.cos(helix) * around + np.sin(helix) * np.cross(outward, around))

    def fast_layer(self, thickness: float) -> Mask:
        """It stands for the Purkinje network."""
        return np.asarray(np.minimum(*self.distances.values()) < thickness)

    def sites(self, wanted: Sequence[Site] = _SITES) -> dict[Site, Array]:
        """Those of them that the heart has."""
        found = {}
        for site in wanted:
            lining = self.distances[site.side] < self._spacing
            lining &= self.is_of_lv == site.is_of_lv_wall
            turn = np.angle(np.exp(1j * (self._turns - np.radians(site.degrees))))
            misses = np.hypot(turn / np.pi, self.heights - site.height)
            if lining.any():
                found[site] = self.places[lining][misses[lining].argmin()]
        return found

    def electrodes(self) -> tuple[dict[str, Array], str | None]:
        """On a typical chest of the heart's size. Also returns the scanner's frame, if the heart
        lies in one as hearts do. Otherwise the chest is turned to suit the heart."""
        turn, scanner = self.frame.T @ _frame(TO_BASE, _TO_RV), None
        for name, from_lps in self._scanners.items():
            if _degrees_of(from_lps @ turn) < _MOST_TURN_DEGREES:
                turn, scanner = from_lps, name
                break
        centre = self.places.mean(axis=0)
        scale = np.sqrt(self.places.var(axis=0).sum()) / _USUAL_RADIUS_MM
        return {name: centre + scale * turn @ at for name, at in _ELECTRODES_MM.items()}, scanner
