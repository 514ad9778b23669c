"""From a segmentation of the ventricles to a job that simulates a sinus beat and its ECG.

It needs `adhex[heart]`, and is run as `python -m adhex.heart`.
"""

import argparse
import math
import shlex
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import nibabel
import numpy as np
from scipy import ndimage

from ._errors import BadInputError
from ._heart_files import LabelImage, LabelledMesh, read_segmentation
from ._heart_rules import PACING_SITES, Anatomy
from ._heart_shape import Ventricles
from ._job import Job
from ._mesh_files import MM_PER_UNIT
from ._mesh_grid import Grid, Mask, unbroken
from ._mesh_job import STIMULUS_RADIUS_MM, as_toml
from ._tool import finite, new_folder, positive, run

_SIZES_MM = (5.0, 300.0)
_SPACINGS_MM = (1.0, 0.7, 0.5)
_CELLS_ACROSS = 60  # At least, by default.
_MOST_WALL_LOST = 0.003
_FAST_LAYER_MM = 1.5
_VELOCITIES = {"velocity_l": 0.65, "velocity_t": 0.4}
_FAST_VELOCITY = 1.7
# The thin fast layer drains little. A stronger one drives cells so far past their peak that the
# automatic step is unstable there: see journal/bugs/patient-11.md.
_STIMULUS = {"radius": STIMULUS_RADIUS_MM, "duration": 2.0, "amplitude": 2.0}
_MS_PER_MM = 1.5  # The run's length, for the heart's size.
_FIT = {
    "kind": "fit",
    "beat": [
        {
            "observed_signals": "beat.csv",
            "signal_gain": "groups",
            "sites": "find",
            "site_region": "endocardium.nii.gz",
        }
    ],
    "fit": {
        "parameters": ["scale"],
        "bounds": {"scale": [0.4, 1.6]},
        "iterations": 30,
        "samples": 16,
    },
}


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m adhex.heart", description=__doc__)
    parser.set_defaults(action=_make_case)
    add = parser.add_argument
    add("segmentation", type=Path, help="a NIfTI image of labels, or a mesh of the muscle")
    add("--out", type=Path, required=True, help="a new folder for the case")
    labels: dict[str, Any] = {"type": int, "nargs": "+", "default": [], "metavar": "LABEL"}
    add("--wall", help="an image's muscle", **labels)
    add("--lv", help="the left ventricle's blood; on a mesh, its endocardium", **labels)
    add("--rv", help="the same for the right ventricle", **labels)
    add("--base", help="a mesh's cut at the base. All other labels are epicardium", **labels)
    add("--array", help="a mesh's array of labels, if it has several arrays")
    add("--unit", choices=MM_PER_UNIT, help="of the file; by default mm, or an image's own")
    add("--spacing", type=positive, metavar="MM", help="by default 1, or less for thin walls")
    add("--rv-wall", type=positive, default=4.0, metavar="MM", help="if it has no label; 4")
    angles: dict[str, Any] = {"type": finite, "nargs": 2, "metavar": ("INNER", "OUTER")}
    add("--helix", default=[60.0, -60.0], help="the fibres' angles in degrees; 60 -60", **angles)
    # Off, since trabeculae would bend the wall's fibres. Turn it on if the labels have none, and
    # the wall has a narrow thickening, which then keeps its depth. See journal/hearts.md.
    add("--compact", action="store_true", help="take no bump of the wall for a trabecula")
    # It answers the refusal of a heart that lies as in a mirror. It is unset because a wrong answer
    # winds the fibres the wrong way. Give it once you know the file's frame. See journal/hearts.md.
    add("--mirrored", choices=["yes", "no"], help="whether the file's frame is left-handed")
    # It answers the refusal of a ventricle that is open at both ends. See journal/hearts.md.
    add("--apex", type=finite, nargs=3, metavar=("X", "Y", "Z"), help="in mm, if it is asked for")
    return parser


def _make_case(options: argparse.Namespace) -> None:
    with new_folder(options.out) as folder:
        notes: list[str] = []
        segmentation = read_segmentation(options)
        heart, cells = _on_a_grid(segmentation, options.spacing, notes)
        anatomy, spacing = (
            Anatomy(heart, cells, segmentation.resolution, options),
            heart.grid.spacing,
        )
        size = float(np.ptp(anatomy.places, axis=0).max())
        is_fast = anatomy.fast_layer(
            max(_FAST_LAYER_MM * min(size / _CELLS_ACROSS, 1), 1.5 * spacing)
        )
        fields = {
            "mask": np.ones(len(is_fast), np.uint8),
            "regions": np.where(is_fast, 3, np.where(anatomy.is_of_lv, 1, 2)).astype(np.uint8),
            "endocardium": anatomy.fast_layer(1.5 * spacing).astype(np.uint8),
            "depth": anatomy.depth,
            "fibres": anatomy.fibres(*options.helix),
        } | {key: np.where(is_fast, _FAST_VELOCITY, slow) for key, slow in _VELOCITIES.items()}
        for name, values in fields.items():
            _write_image(folder / f"{name}.nii.gz", values, heart.grid, cells)
        electrodes, scanner = anatomy.electrodes()
        rows = [f"{name},{x:.2f},{y:.2f},{z:.2f}\n" for name, (x, y, z) in electrodes.items()]
        (folder / "electrodes.csv").write_text("name,x,y,z\n" + "".join(rows), encoding="utf-8")
        job = _job(anatomy, size)
        for name, keys in {"job": job, "fit": job | _FIT, "paced": _paced(anatomy, job)}.items():
            (folder / f"{name}.toml").write_text(as_toml(keys), encoding="utf-8")
        Job.load(folder / "job.toml").check()

    print(f"{cells.sum()} cells of {spacing:g} mm, {cells.sum() * spacing**3 / 1e3:.3g} ml", end="")
    print(f", of which the left ventricle has {anatomy.is_of_lv.mean():.0%}", *notes, sep="\n")
    if anatomy.is_trabecular.any():
        print(f"{anatomy.is_trabecular.mean():.1%} of the cells are taken for trabeculae")
    print(f"from the apex, the base lies towards {anatomy.frame[2].round(2).tolist()}")
    if not anatomy.knows_septum:
        print(
            "the ventricle lies in no scanner's frame, so the septum's side is a guess; give --rv"
        )
    for site, place in anatomy.sites().items():
        print(f"site at {place.round(1).tolist()} mm and {site.start:g} ms: {site.name}")
    lie = f"upright in {scanner}" if scanner else "turned to suit the heart's axes"
    print(f"electrodes.csv has a typical chest, {lie}; replace it if you know the patient's")
    print(f"Next: adhex run {shlex.quote(str(options.out / 'job.toml'))} --out RESULT")


def _on_a_grid(
    segmentation: LabelImage | LabelledMesh, given: float | None, notes: list[str]
) -> tuple[Ventricles, Mask]:
    """With its simulated cells. The default spacing shrinks until it keeps the wall."""
    size = float(np.ptp(segmentation.outline, axis=0).max())
    if not _SIZES_MM[0] <= size <= _SIZES_MM[1]:
        raise BadInputError(f"the heart would be {size:.3g} mm across; check --unit and the labels")
    defaults = [float(f"{one * min(size / _CELLS_ACROSS, 1):.2g}") for one in _SPACINGS_MM]
    for spacing in [given] if given else defaults:
        notes.clear()
        heart = segmentation.on_grid(spacing, notes)
        cells = unbroken(heart.wall)
        # A rough surface loses its bumps, which does no harm.
        kept = ndimage.binary_dilation(cells, np.ones((3, 3, 3)))
        if (lost := 1 - kept[heart.wall].mean()) > _MOST_WALL_LOST:
            fault = f"{lost:.1%} of the wall is under two cells thick"
        elif segmentation.has_holes(heart, cells):
            fault = "the wall is so thin between two slices that it has a hole"
        else:
            return heart, cells
    raise BadInputError(f"at {spacing:g} mm, {fault}; lower --spacing")


def _write_image(file: Path, values: Any, grid: Grid, cells: Mask) -> None:
    """Vectors lie along the world's axes, as a job reads them."""
    is_label = values.dtype == np.uint8
    field = np.full(
        (*grid.shape, *values.shape[1:]),
        0 if is_label else np.nan,
        np.uint8 if is_label else np.float32,
    )
    field[cells] = values
    image_of: Any = nibabel.Nifti1Image
    image = image_of(field, grid.affine())
    image.header.set_xyzt_units("mm")
    image.to_filename(file)


def _job(anatomy: Anatomy, size: float) -> dict[str, Any]:
    sites = [
        {"center": place.round(3).tolist(), "start": site.start} | _STIMULUS
        for site, place in anatomy.sites().items()
    ]
    return {
        "kind": "forward",
        "grid": {"mask": "mask.nii.gz"},
        "time": {"duration": 10.0 * math.ceil(_MS_PER_MM * size / 10 + 1), "trace_interval": 1.0},
        "tissue": {key: f"{key}.nii.gz" for key in _VELOCITIES}
        | {"fibres": "fibres.nii.gz:axes=RAS"},
        "signals": {"positions": "electrodes.csv", "leads": "12-lead"},
        "beat": [{"stimulus": sites}],
    }


def _paced(anatomy: Anatomy, job: dict[str, Any]) -> dict[str, Any]:
    """It continues the fit. One site takes longer than the sinus beat's five."""
    place = next(iter(anatomy.sites(PACING_SITES).values()))
    # It must keep the fit's grid, however slow that found the tissue.
    return (
        {"accept": ["coarse-grid"]}
        | job
        | {
            "time": job["time"] | {"duration": 1.5 * job["time"]["duration"]},
            "beat": [{"stimulus": [{"center": place.round(3).tolist()} | _STIMULUS]}],
            "fit": {"continue_from": "fit"},
        }
    )


def main(arguments: Sequence[str] | None = None) -> int:
    """Returns the exit code, as the `adhex` command has them."""
    return run(_parser(), arguments)


if __name__ == "__main__":
    sys.exit(main())
