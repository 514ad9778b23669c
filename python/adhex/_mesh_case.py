"""A case: a folder with a mesh, its arrays on a grid, and a job for them."""

import json
import shlex
import shutil
from argparse import Namespace
from pathlib import Path
from typing import Any

import numpy as np
from scipy import ndimage, spatial

from . import _core, _mesh_job
from ._errors import BadInputError
from ._job import Job
from ._mesh_files import MM_PER_UNIT, VOLUME, Mesh, add_arrays, read_mesh, read_vertices, write_mesh
from ._mesh_grid import Grid, Mask, Sampler, on_grid, simulated, tissue_of, unbroken
from ._mesh_job import STIMULUS_RADIUS_MM, Beat
from ._mesh_joins import balls_around, find_fault
from ._result import Array
from ._tool import new_files, new_folder

_SIZES_MM = (2.0, 500.0)
_FARTHEST_SITE_MM = 5.0
_DEPTH_OF_VERTICES_MM = 1.5
_SHARES_OF_SPACING = (1, 0.7, 0.5)
_MOST_NODES_LOST = 0.01
_TIMES = ("activation_", "repolarisation_", "apd_")
_OUTPUTS = (".vtu", ".vtp", ".vtk", ".dat")


class _TooCoarseError(Exception):
    """What a spacing does to the mesh."""


def to_grid(options: Namespace) -> None:
    """Makes the case, whole or not at all. The default spacing shrinks until it keeps the mesh."""
    whole = read_mesh(options.mesh, options.unit)
    if labels := whole.labels_of_image(used=options.regions):
        raise BadInputError(
            f"{options.mesh} is an image, and its array {labels[0]} may mark the tissue in it. "
            "Save the tissue's voxels as NIfTI or .npy, and give that to a job as grid.mask"
        )
    fibres = options.fibres or whole.fibres_name()
    mesh = whole.body(fibres)[0]
    size = float(np.ptp(mesh.nodes, axis=0).max())
    if options.unit is None and not _SIZES_MM[0] <= size <= _SIZES_MM[1]:
        raise BadInputError(f"{options.mesh} would be {size:.3g} mm across; give its --unit")
    beats = _beats(options, whole)
    guess = _mesh_job.guess_tissue(beats, has_fibres=fibres is not None)
    resolving = _mesh_job.resolving_spacing(guess, options.thickness)
    defaults = [float(f"{resolving * share:.2g}") for share in _SHARES_OF_SPACING]
    for spacing in [options.spacing] if options.spacing else defaults:
        try:
            with new_folder(options.out) as folder:
                report = _write_job(folder, mesh, spacing, options, fibres, beats, guess)
                write_mesh(whole, folder / "mesh.vtu")
            break
        except _TooCoarseError as error:
            fault = f"at {spacing:g} mm, {error}"
    else:
        cure = "--thickness" if "--thickness" in fault else "--spacing"
        raise BadInputError(f"{fault}; lower {cure}. If it is meant, give --accept thin-tissue")
    print(*report, sep="\n")
    print(f"fibres: {fibres or 'none, so the tissue is isotropic'}")
    if bath := whole.bath(fibres).sum():
        print(f"{bath} elements have a fibre of length 0, and are left out as bath")
    if lines := whole.lines:
        print(f"{lines} elements are lines, and are left out: walls join only where they touch")
    if unused := sorted(set(whole.array_names()) - {fibres, options.regions}):
        print(f"arrays not used: {', '.join(unused)}")
    print(f"Next: adhex run {shlex.quote(str(options.out / 'job.toml'))} --out RESULT")
    print(
        f"Then: python -m adhex.mesh to-mesh {shlex.quote(str(options.out))} RESULT --out NAME.vtu"
    )


def _write_job(
    folder: Path,
    mesh: Mesh,
    spacing: float,
    options: Namespace,
    fibres: str | None,
    beats: list[Beat],
    guess: dict[str, float],
) -> list[str]:
    """With its arrays. Returns what to tell of it."""
    grid, tissue = _voxelise(mesh, options, spacing)
    arrays = _arrays(mesh, grid, tissue, options, fibres)
    if options.thickness and mesh.bath(fibres).any() and not _accepts_thin_tissue(options):
        dry, wet = mesh.body(fibres, dry=True)[0], balls_around(mesh, mesh.bath(fibres))
        if fault := find_fault(dry, grid, arrays["mask"], options.thickness, wet):
            raise _TooCoarseError(fault)
    cells = simulated(arrays["mask"])
    if not cells.any():
        raise BadInputError(f"no tissue is two cells thick at {spacing:g} mm; lower --spacing")

    bounds = _mesh_job.scale_bounds(has_fibres=fibres is not None)
    course = _mesh_job.stimulus_for(guess["sigma_l"] * (bounds[1] if options.electrodes else 1))
    places = [_stimulus_place(i, beat, grid, cells, arrays) for i, beat in enumerate(beats)]
    job: dict[str, Any] = {
        "kind": "fit" if options.electrodes else "forward",
        "grid": {"mask": "mask.npy", "spacing": spacing, "origin": grid.origin.tolist()},
        "time": {"duration": _mesh_job.duration(beats, guess, mesh.nodes)},
        "tissue": guess | ({"fibres": "fibres.npy"} if fibres else {}),
        "beat": [{"stimulus": [place | course]} for place in places],
    }
    if options.accept:
        job = {"accept": options.accept} | job
    if options.electrodes:
        job["fit"] = {"parameters": ["scale"], "bounds": {"scale": bounds}, "held_out": 0.2}
        job["fit"] |= {"regions": "regions.npy"} if options.regions else {}
    for number, table in enumerate(options.electrodes):
        file = _core.array_file_of(table)
        name = f"electrodes_{number}_{file.name}"
        job["beat"][number]["electrodes"] = name + str(table).removeprefix(str(file))
        shutil.copyfile(file, folder / name)
    for name, values in arrays.items():
        np.save(folder / f"{name}.npy", values)
    (folder / "job.toml").write_text(_mesh_job.as_toml(job), encoding="utf-8")
    unit = next(name for name, mm in MM_PER_UNIT.items() if mm == mesh.mm_per_unit)
    case = {"unit": unit, "fibres": fibres} | job["grid"]
    (folder / "mesh.json").write_text(json.dumps(case), encoding="utf-8")
    if not _accepts_thin_tissue(options):
        _ask_the_engine(job, folder)
    report = [f"{cells.sum()} cells of {spacing:g} mm, {cells.sum() * spacing**3 / 1e3:.3g} ml"]
    if bath := (tissue & ~arrays["mask"]).sum():
        report.append(f"{bath} cells have a fibre of length 0, and are left out as bath")
    return report


def _accepts_thin_tissue(options: Namespace) -> bool:
    return bool({"thin-tissue", "all"} & {*options.accept})


def _voxelise(mesh: Mesh, options: Namespace, spacing: float) -> tuple[Grid, Mask]:
    """A wall under two cells thick is not simulated, and a gap under one cell wide may close."""
    grid = Grid.around(mesh.nodes, spacing, (options.thickness or 0) / 2)
    tissue = tissue_of(mesh, grid, options.thickness)
    if _accepts_thin_tissue(options):
        return grid, tissue
    cells = unbroken(tissue)
    lost = Sampler(grid, cells, mesh.nodes).far.mean() if cells.any() else 1
    if lost > _MOST_NODES_LOST:
        raise _TooCoarseError(
            f"{lost:.0%} of the mesh's nodes lie on walls under two cells thick, or beyond them"
        )
    if fault := find_fault(mesh, grid, tissue, options.thickness):
        raise _TooCoarseError(fault)
    return grid, tissue


def _ask_the_engine(job: dict[str, Any], folder: Path) -> None:
    """Of the mask alone. What else it may say of the job is cured in the job's file."""
    keys = {key: job[key] for key in ("grid", "time")} | {"kind": "forward"}
    keys["accept"] = sorted({*_core.doubt_names()} - {"all"})  # With that, none is looked for.
    keys["tissue"] = {key: job["tissue"][key] for key in ("sigma_l", "sigma_t")}
    keys["beat"] = [{"stimulus": beat["stimulus"]} for beat in job["beat"]]
    for note in Job(keys, folder).check()["notes"]:
        finding, doubted, _ = note.partition(" (accepted: thin-tissue)")
        if doubted:
            raise _TooCoarseError(finding)


def _beats(options: Namespace, mesh: Mesh) -> list[Beat]:
    recordings = [_mesh_job.read_electrodes(table) for table in options.electrodes]
    paced = [
        read_vertices(site, mesh) if isinstance(site, Path) else np.array([site])
        for site in options.sites
    ]
    if not recordings:
        if not paced:
            raise BadInputError("give --electrodes to fit, or a --site or a --stimulus to simulate")
        return [Beat(places) for places in paced]
    if paced and len(paced) != len(recordings):
        raise BadInputError(f"{len(recordings)} tables need as many sites, not {len(paced)}")
    for table, recorded in zip(options.electrodes, recordings, strict=True) if not paced else ():
        paced.append(np.array([_mesh_job.earliest_place(recorded)]))
        print(
            f"{table}: the fit will refine the site from its earliest electrode, at "
            f"{paced[-1][0].round(2).tolist()} mm; give --site if you know it better"
        )
    return list(map(Beat, paced, recordings))


def _arrays(
    mesh: Mesh, grid: Grid, tissue: Mask, options: Namespace, fibres: str | None
) -> dict[str, Any]:
    """A fibre of length 0 marks the bath, as in openCARP."""
    arrays = {"mask": tissue}
    for key, name, components in ("fibres", fibres, 3), ("regions", options.regions, 1):
        if name:
            arrays[key] = on_grid(mesh, name, components, grid, arrays["mask"])
    if fibres:
        arrays["mask"] = tissue & arrays["fibres"].any(axis=-1)
    return arrays


def _stimulus_place(
    number: int, beat: Beat, grid: Grid, cells: Mask, arrays: dict[str, Any]
) -> dict[str, Any]:
    """Adds the beat's region to `arrays`, if it is paced at several nodes or beside a gap."""
    places = grid.positions(cells)
    distances = beat.distances(places)
    if distances.min() > _FARTHEST_SITE_MM:
        raise BadInputError(
            f"beat {number} starts {distances.min():.3g} mm from the tissue; sites and electrodes "
            "are in mm, in the mesh's frame"
        )
    site, reach = None, max(_DEPTH_OF_VERTICES_MM, 2 * grid.spacing)
    if len(beat.paced) == 1:
        site = beat.paced[0] if distances.min() <= grid.spacing else places[distances.argmin()]
        beat, reach = Beat(site[None]), max(STIMULUS_RADIUS_MM, 3 * grid.spacing)
        distances = beat.distances(places)
    near = distances <= reach
    paced = near & _joined_to(beat, places, cells, distances <= 1.5 * reach)
    if site is not None and paced[near].all():
        return {"center": site.round(6).tolist(), "radius": reach}
    if site is not None:
        print(f"beat {number} starts beside a gap, so its site is a region, which no fit moves")
    region = arrays[f"stimulus_{number}"] = np.zeros(grid.shape, bool)
    region[cells] = paced
    return {"region": f"stimulus_{number}.npy"}


def _joined_to(beat: Beat, places: Array, cells: Mask, near: Mask) -> Mask:
    """For each cell, whether `near` ones lead to it from one at which the beat starts."""
    far, element = np.ones(cells.shape, bool), np.ones((2, 2, 2))
    far[cells] = ~near
    # A front passes only between elements that share a corner.
    elements = ndimage.binary_erosion(cells, element) & ~ndimage.binary_erosion(far, element)
    labels = ndimage.label(elements, np.ones((3, 3, 3)))[0]
    parts = ndimage.grey_dilation(labels, footprint=element, mode="constant")[cells]
    starts = spatial.KDTree(places[near]).query(beat.paced)[1] if near.any() else []
    return np.isin(parts, parts[near][starts])


def to_mesh(options: Namespace) -> None:
    """Writes a result's maps and fields on the case's own nodes."""
    out: Path = options.out
    if out.suffix.lower() not in _OUTPUTS:
        raise BadInputError(f"{out}: the name must end in one of {' '.join(_OUTPUTS)}")
    case = _read_json(options.case / "mesh.json")
    mesh = read_mesh(options.case / "mesh.vtu", case["unit"])
    cells = simulated(np.load(options.case / "mask.npy"))
    grid = Grid(np.array(case["origin"]), case["spacing"], cells.shape)
    fields = _fields(options.result, grid)
    fibres = case.get("fibres", mesh.fibres_name())
    has_outside = mesh.dimension == VOLUME or bool(mesh.bath(fibres).any())
    at_nodes = Sampler(grid, cells, mesh.nodes, has_outside and ~mesh.body(fibres, dry=True)[1])
    at_elements = Sampler(grid, cells, mesh.centres, mesh.bath(fibres)) if mesh.dimension else None
    if fibres and "fibres" in fields:
        _replace_fibres(mesh, fibres, fields["fibres"], at_nodes, at_elements)
    if out.suffix.lower() == ".dat":
        files = _for_carp(out, fields, at_nodes, "")
        if at_elements:
            files |= _for_carp(out, fields, at_elements, ".elem")
        with new_files(*files) as drafts:
            for file, values in zip(drafts, files.values(), strict=True):
                np.savetxt(file, values, "%.9g", header="1" * (file.suffix == ".lon"), comments="")
    else:
        with new_files(out) as (draft,):
            add_arrays(mesh.data.GetPointData(), {k: _read(at_nodes, v) for k, v in fields.items()})
            write_mesh(mesh, draft)
    print(f"{', '.join(fields)} on {len(mesh.nodes)} nodes")
    if at_nodes.far.any():
        print(f"{at_nodes.far.sum()} nodes lie outside the simulated tissue, and have no values")


def _replace_fibres(
    mesh: Mesh, name: str, fitted: Array, at_nodes: Sampler, at_elements: Sampler | None
) -> None:
    """Or `to-grid` would take the first guess from the mesh that is written."""
    given, of_elements = mesh.array(name, 3)
    sampler = at_elements if at_elements and of_elements else at_nodes
    values = np.where(sampler.far[:, None], given, sampler.nearest(fitted))
    add_arrays(mesh.data.GetCellData() if of_elements else mesh.data.GetPointData(), {name: values})


def _read_json(file: Path) -> Any:
    if not file.is_file():
        raise BadInputError(f"there is no file {file}")
    return json.loads(file.read_text(encoding="utf-8"))


def _fields(result: Path, grid: Grid) -> dict[str, Array]:
    """Not the gradients, which are by a cell's value and mean nothing at a node."""
    job = _read_json(result / "result.json")["job"]
    own = [*grid.shape, *[grid.spacing] * 3, *grid.origin]
    if not np.allclose([*job["shape"], *job["spacing"], *job["origin"]], own, rtol=0):
        raise BadInputError(f"{result} is not on the grid of this case")
    files = [
        file
        for file in sorted(result.glob("*.npy"))
        if not file.name.startswith(("grad_", "traces_", "signals_", "held_out_"))
    ]
    if not files:
        raise BadInputError(f"{result} has no maps or fields as .npy; fetch it with --format npy")
    return {file.stem: np.load(file) for file in files}


def _read(sampler: Sampler, field: Array) -> Array:
    """Fibres have no sign, so they are not mixed."""
    return sampler.interpolated(field) if field.shape[3:] == () else sampler.nearest(field)


def _for_carp(out: Path, fields: dict[str, Array], at: Sampler, kind: str) -> dict[Path, Array]:
    """Its maps have -1 for no time, and its fibres 0 in the bath."""
    files = {}
    for name, field in fields.items():
        values = _read(at, field)
        if values.ndim == 1:
            values = np.nan_to_num(values, nan=-1) if name.startswith(_TIMES) else values
            files[out.with_name(f"{out.stem}.{name}{kind}.dat")] = values
        elif kind:
            files[out.with_suffix(".lon")] = np.nan_to_num(values)
    return files
