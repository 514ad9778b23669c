"""A segmentation, as a label image or a labelled mesh, becomes ventricles on a grid."""

from argparse import Namespace
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
from numpy.typing import NDArray
from scipy import ndimage

from ._errors import BadInputError
from ._heart_levels import LEAST_COVER, LV, RV, WALL, Levels, levels_of
from ._heart_shape import (
    Side,
    Surface,
    Ventricles,
    base_of,
    between_pools,
    cavities_of,
    cut_of,
    largest_part,
    nearest_of,
    with_rv_wall,
)
from ._mesh_files import MM_PER_UNIT, SURFACE, Mesh, read_mesh
from ._mesh_grid import Grid, Mask, corners_of, tissue_of, triangles_of
from ._mesh_vtk import READERS
from ._result import Array
from ._tool import decoding

_MARGIN_CELLS = 3
_MOST_LABELS = 256
_LEAST_NOTED = 0.001
_LARGEST_SPECK = 0.005  # Of a pool.
_LEAST_SURELY_MM = 20
_MOST_SIZE_MISFIT = 0.02
_CELLS_OF_A_WALL = 3  # That lies askew.
_MOST_MISLAID = 0.03  # Of a lining, which is told roughly where a ring ends.
_WIDEST_GAP_VOXELS = 2
_UNITS_OF_NIFTI = {"meter": "m", "micron": "um"}


def read_segmentation(options: Namespace) -> "LabelImage | LabelledMesh":
    if options.rv and not options.lv:
        raise BadInputError("--rv needs --lv")
    given = [*options.wall, *options.lv, *options.rv, *options.base]
    if len(set(given)) < len(given):
        raise BadInputError("a label is given twice")
    if options.segmentation.name.lower().endswith((".nii", ".nii.gz")):
        return LabelImage.read(options)
    if options.segmentation.suffix.lower() not in {*READERS, ".pts", ".elem"}:
        raise BadInputError(
            f"{options.segmentation}: save an image as .nii or .nii.gz, and a mesh as one of "
            f"{' '.join(READERS)} .pts"
        )
    return LabelledMesh.read(options)


def _require_labels(file: Path, wanted: list[int], present: NDArray[Any]) -> None:
    if absent := set(wanted) - set(present.tolist()):
        raise BadInputError(f"{file} has no label {min(absent)}, only {_listed(present)}")


def _listed(labels: NDArray[Any]) -> str:
    return ", ".join(f"{label:g}" for label in labels[:20])


def _without_specks(pool: Mask) -> Mask:
    """One within the wall would pass for an endocardium."""
    parts = ndimage.label(pool)[0]
    return np.asarray(pool & (np.bincount(parts.ravel()) > _LARGEST_SPECK * pool.sum())[parts])


def _in_one_piece(wall: Mask, notes: list[str]) -> Mask:
    if not wall.any():
        raise BadInputError("no cell lies in the wall; lower --spacing")
    largest = largest_part(wall)
    if (lost := 1 - largest.sum() / wall.sum()) > _LEAST_NOTED:
        notes.append(f"{lost:.1%} of the muscle does not touch the rest, and is left out")
    return largest


@dataclass(frozen=True)
class LabelImage:
    """Cut to the heart."""

    affine: Array
    outline: Array
    """The corners of a box round the heart."""
    levels: Levels
    resolution: float
    """The voxels' longest side, in mm."""
    options: Namespace

    @classmethod
    def read(cls, options: Namespace) -> "LabelImage":
        labels, step, affine = _read_nifti(options.segmentation, options.unit)
        classes = _classes_of(labels, step, options)
        classes[~_joined_part(classes > 0)] = 0
        box = ndimage.find_objects(np.minimum(classes, 1))[0]
        sizes = np.linalg.norm(affine[:3, :3], axis=0)
        # Voxels that are much finer than the cells add nothing but time.
        extent = max((one.stop - one.start) * size for one, size in zip(box, sizes, strict=True))
        strides = np.maximum(0.9 * (options.spacing or min(extent / 100, 1)) // sizes, 1).astype(
            int
        )
        classes = np.pad(classes[box][tuple(slice(None, None, one) for one in strides)], 1)
        cut = np.diag([*strides, 1])
        cut[:3, 3] = np.array([one.start for one in box]) - strides
        affine, sizes = affine @ cut, sizes * strides
        outer = classes > 0
        voxels = np.argwhere(outer & ~ndimage.binary_erosion(outer))
        places = voxels @ affine[:3, :3].T + affine[:3, 3]
        half = abs(affine[:3, :3]).sum(axis=1) / 2
        outline = np.array([places.min(axis=0) - half, places.max(axis=0) + half])
        return cls(affine, outline, levels_of(classes, sizes), sizes.max(), options)

    def _inside(self, level: Array, grid: Grid) -> Mask:
        to_voxels = np.linalg.solve(self.affine, grid.affine())
        to_voxels[:3, 3] += 1e-3  # Cells on the voxels' faces would all fall outside.
        at_cells = ndimage.affine_transform(level, to_voxels, 0, grid.shape, order=1, cval=1)
        return np.asarray(at_cells < 0)

    def on_grid(self, spacing: float, notes: list[str]) -> Ventricles:
        rv_wall, apex = self.options.rv_wall, self.options.apex
        grid = Grid.around(self.outline, spacing, _MARGIN_CELLS * spacing + rv_wall)
        solid, *pools = (self._inside(one, grid) for one in (self.levels.solid, *self.levels.pools))
        if not self.options.lv:
            wall = solid & ~pools[0] | self._rings(pools[0] & solid, grid) if pools else solid
            wall = _in_one_piece(wall, notes)
            return between_pools(grid, wall, *cavities_of(wall), apex)
        lv = _without_specks(pools[0] & solid)
        rv = _without_specks(pools[1] & (solid if self.levels.holds_rv else ~solid))
        wall = _in_one_piece(solid & ~lv & ~rv | self._rings(lv, grid), notes)
        found = between_pools(grid, wall, lv, rv := rv & ~wall, apex)
        if rv.any() and found.wall[Surface.of(rv, grid).outside].mean() < LEAST_COVER:
            notes.append(f"the right ventricle had no free wall, and got one of {rv_wall:g} mm")
            return with_rv_wall(found, lv, rv, rv_wall, apex)
        return found

    def _rings(self, blood: Mask, grid: Grid) -> Mask:
        """The least wall that conducts, wherever a stack's wall closes round that blood. A contour
        is about a pixel off, so this takes no more than two."""
        if self.levels.rings is None:
            return np.zeros_like(blood)
        pixel = np.linalg.norm(self.affine[:3, :3], axis=0).min()
        reach = min(_CELLS_OF_A_WALL * grid.spacing, 2 * pixel)
        is_near = ndimage.distance_transform_edt(~blood, grid.spacing) < reach
        return np.asarray(is_near & ~blood & self._inside(self.levels.rings, grid))

    def has_holes(self, heart: Ventricles, cells: Mask) -> bool:
        """Whether the left cavity gets out between the cells, where the labels close round it."""
        if self.levels.rings is None:
            return False
        parts = ndimage.label(self._inside(self.levels.rings, heart.grid) & ~cells)[0]
        beyond = parts[~self._inside(self.levels.solid, heart.grid) & ~heart.wall]
        lined = parts[heart.surface.outside][heart.sides == Side.LV]
        return bool(np.isin(lined[lined > 0], beyond).sum() > len(lined) * _MOST_MISLAID)


def _read_nifti(file: Path, unit: str | None) -> tuple[NDArray[Any], float, Array]:
    """Its voxels, the step between their stored values if they are scaled, and its affine in mm."""
    with decoding(file, "NIfTI"):
        image: Any = nibabel.load(file)
        if len(image.shape) < 3 or min(image.shape[:3]) < 2 or max(image.shape[3:], default=1) > 1:
            raise BadInputError(f"{file} has the shape {image.shape}; give one volume of labels")
        labels = np.asarray(image.dataobj).reshape(image.shape[:3])
        own_unit = _UNITS_OF_NIFTI.get(image.header.get_xyzt_units()[0], "mm")
    if not (image.header["sform_code"] or image.header["qform_code"]):
        raise BadInputError(
            f"{file} has no sform or qform, so the heart may be mirrored, and its fibres would "
            "then wind the wrong way; save it with its orientation"
        )
    affine = np.diag([*[MM_PER_UNIT[unit or own_unit]] * 3, 1]) @ image.affine
    if not np.isfinite(affine).all() or np.linalg.matrix_rank(affine) < 4:
        raise BadInputError(f"{file} has an affine that places no volume")
    _require_one_geometry(file, image)
    slope, is_whole = abs(image.dataobj.slope), image.get_data_dtype().kind in "iu"
    return labels, slope if is_whole and slope < 1 else 0, affine


def _require_one_geometry(file: Path, image: Any) -> None:
    """A header states the voxels' sizes and their handedness twice. Tools differ in which they
    believe, and some public data sets have an sform of ones."""
    sizes, stated = np.linalg.norm(image.affine[:3, :3], axis=0), image.header.get_zooms()[:3]
    is_unset = stated == (1, 1, 1) and not image.header["qform_code"]
    if not is_unset and not np.allclose(sizes, stated, rtol=_MOST_SIZE_MISFIT, atol=0):
        raise BadInputError(
            f"{file} has voxels of {_listed(sizes.round(3))} by its sform, and of "
            f"{_listed(np.round(stated, 3))} by its pixdim; save it with the true ones in both"
        )
    if image.header["qform_code"] and np.linalg.det(image.affine) * image.header["pixdim"][0] < 0:
        raise BadInputError(
            f"{file} has an sform and a qform that are mirror images, so its fibres might wind "
            "the wrong way; save it with the true one in both"
        )


def _classes_of(labels: NDArray[Any], step: float, options: Namespace) -> NDArray[np.uint8]:
    """WALL, LV or RV in each voxel, or 0."""
    file = options.segmentation
    if options.base or options.array:
        raise BadInputError("--base and --array are for a mesh, and this is an image")
    labels = np.nan_to_num(labels) if labels.dtype.kind == "f" else labels
    labels = np.where(abs(labels) <= step / 2, 0, labels) if step else labels
    values = labels[labels != 0]
    whole = np.rint(values.astype(np.float32))
    present = np.unique(whole)
    if not 0 < len(present) <= _MOST_LABELS or abs(values - whole).max() > 0.01 + step / 2:
        raise BadInputError(f"{file} holds no labels, which are a few whole numbers beside 0")
    if not options.wall and (len(present) > 1 or options.lv):
        raise BadInputError(
            f"{file} has the labels {_listed(present)}; say which are the muscle and the two "
            "ventricles' blood, as in --wall 2 --lv 3 --rv 1"
        )
    groups = [options.wall or present.tolist(), options.lv, options.rv]
    _require_labels(file, given := [label for group in groups for label in group], present)
    if len(unused := np.setdiff1d(present, given)):
        print(f"labels not used, and so outside the heart: {_listed(unused)}")
    classes = np.zeros(labels.shape, np.uint8)
    numbered = zip((WALL, LV, RV), groups, strict=True)
    classes[labels != 0] = sum(number * np.isin(whole, group) for number, group in numbered)
    return classes


def _joined_part(labelled: Mask) -> Mask:
    """Without the islands that a network leaves elsewhere in the chest."""
    box = ndimage.find_objects(labelled.view(np.uint8))[0]
    joined = np.zeros_like(labelled)
    grown = ndimage.maximum_filter(labelled[box], _WIDEST_GAP_VOXELS + 1)
    joined[box] = labelled[box] & largest_part(grown)
    if (lost := 1 - joined.sum() / labelled.sum()) > _LEAST_NOTED:
        print(f"{lost:.1%} of the labelled voxels lie apart from the heart, and are left out")
    return joined


@dataclass(frozen=True)
class LabelledMesh:
    mesh: Mesh
    places: Array
    """Of the labelled nodes or faces. There are none if the cavities are to be found."""
    sides: NDArray[Any]
    apex: list[float] | None
    resolution: float = 0

    @property
    def outline(self) -> Array:
        return self.mesh.nodes

    @classmethod
    def read(cls, options: Namespace) -> "LabelledMesh":
        file = options.segmentation
        whole = read_mesh(file, options.unit)
        if whole.dimension < SURFACE or whole.labels_of_image(used=None) or options.wall:
            raise BadInputError(
                f"{file}: give a closed surface or a volume mesh of the muscle alone, or a NIfTI "
                "image with --wall"
            )
        mesh = whole.body(whole.fibres_name())[0]
        if not options.unit and (size := np.ptp(mesh.nodes, axis=0).max()) < _LEAST_SURELY_MM:
            raise BadInputError(
                f"{file} is {size:.3g} across, as a mouse's heart is in mm, or a human one in cm "
                "or m; give its --unit"
            )
        if not options.lv:
            if options.base or options.array:
                raise BadInputError("--base and --array need --lv")
            return cls(mesh, np.empty((0, 3)), np.empty(0), options.apex)
        surface = Mesh(triangles_of(mesh), mesh.mm_per_unit)
        names = [options.array] if options.array else whole.array_names()
        if len(names) != 1:
            raise BadInputError(f"{file} has the arrays {names}; give its labels' as --array")
        labels, of_faces = surface.array(names[0], 1)
        if of_faces and (faces := whole.faces()):
            # Listed faces have labels of their own, and may cover only part of the surface.
            labels = _with_labels_of(faces, surface, names[0])
        _require_labels(file, [*options.lv, *options.rv, *options.base], np.unique(labels))
        groups = {Side.LV: options.lv, Side.RV: options.rv, Side.BASE: options.base}
        sides = sum(side * np.isin(labels, group) for side, group in groups.items())
        places = surface.centres if of_faces else surface.nodes
        return cls(mesh, places, np.asarray(sides), options.apex)

    def on_grid(self, spacing: float, notes: list[str]) -> Ventricles:
        grid = Grid.around(self.outline, spacing, _MARGIN_CELLS * spacing)
        wall = _in_one_piece(tissue_of(self.mesh, grid, None), notes)
        if not len(self.places):
            return between_pools(grid, wall, *cavities_of(wall), self.apex)
        surface = Surface.of(wall, grid)
        sides = self.sides[nearest_of(self.places, surface.points)[1]]
        to_base = base_of(surface, sides == Side.LV, surface.points[sides == Side.RV], self.apex)
        if Side.BASE not in self.sides:
            sides[cut_of(surface, sides, to_base, spacing) & (sides == Side.EPICARDIUM)] = Side.BASE
        return Ventricles(grid, wall, surface, sides, to_base)

    def has_holes(self, heart: Ventricles, cells: Mask) -> bool:
        """No wall of a mesh is interpolated."""
        return False


def _with_labels_of(faces: Mesh, surface: Mesh, name: str) -> NDArray[Any]:
    """The labels of the surface's triangles, where those that lie in a listed face take its own."""
    listed = Mesh(triangles_of(faces), faces.mm_per_unit)
    distances, nearest = nearest_of(listed.centres, surface.centres)
    corner = surface.nodes[corners_of(surface.data)[:, 0]]
    is_listed = distances < 0.75 * np.linalg.norm(corner - surface.centres, axis=1)
    return np.where(is_listed, listed.array(name, 1)[0][nearest], surface.array(name, 1)[0])
