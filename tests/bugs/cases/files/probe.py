"""What the cases of this folder share. The program is named by the variable ADHEX."""

import contextlib
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import numpy as np

ADHEX = os.path.abspath(shutil.which(os.environ.get("ADHEX", "adhex")) or "adhex")
PACE = {"duration": 2.0, "amplitude": 0.5}
if "PYTHONPATH" in os.environ:  # The cases change their working folder.
    parts = os.environ["PYTHONPATH"].split(os.pathsep)
    os.environ["PYTHONPATH"] = os.pathsep.join(map(os.path.abspath, parts))


def main(name, findings):
    """`findings` yields pairs of whether the product was right and what was seen."""
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        found = list(findings)
    for right, seen in found:
        print("  ok " if right else "  BAD", seen)
    bad = [seen for right, seen in found if not right]
    print(f"{name} FAILS: {'; '.join(bad)}" if bad else f"{name} holds: {len(found)} checks")
    sys.exit(1 if bad else 0)


class Run:
    """`adhex run` or `adhex check` of a job, given as keys or as the path of its file."""

    def __init__(self, job, *options, command="run"):
        if isinstance(job, dict):
            Path("job.json").write_text(json.dumps(job))
            job = "job.json"
        self.out = Path(tempfile.mkdtemp(dir="."))
        words = [ADHEX, command, job, "--json", *options]
        words += ["--out", self.out, "--threads", "2"] if command == "run" else []
        ended = subprocess.run(words, capture_output=True, text=True, timeout=150)
        self.code = ended.returncode
        self.summary = json.loads((ended.stdout.splitlines() or ["{}"])[-1])
        self.error = self.summary.get("error", ended.stderr[-300:] if self.code else "")
        self.notes = self.summary.get("notes", [])

    def __getitem__(self, name):
        return np.load(self.out / f"{name}.npy")


def printed(refusal):
    """The key and the description that the refusal of an input's file asks for, with the
    defaults that it names."""
    defaults = str(refusal).split("The defaults are ")[1].split(". Replace each")[0]
    values = tomllib.loads(defaults.replace(", ", "\n"))
    line = tomllib.loads(str(refusal).split("describe it so: ")[1])
    return {key: table | values for key, table in line.items()}


def as_printed(job, **changes):
    """Python's job must be refused. Its only beat gets the printed line, with those corrections."""
    import adhex

    try:
        job.check()
    except adhex.BadInputError as refusal:
        line = {key: table | changes for key, table in printed(refusal).items()}
        return job.replace(beat=[job.keys["beat"][0] | line])
    raise AssertionError("it is read without a description")


def control(job, *options):
    """Runs a job that is beyond doubt."""
    run = Run(job, *options)
    if run.code != 0:
        raise RuntimeError(f"a sound job exits with {run.code}: {run.error}")
    return run


def sheet(shape=(48, 48, 1), duration=50.0, **keys):
    """A forward job on cells of 0.25 mm, paced near the origin."""
    return {
        "kind": "forward",
        "grid": {"shape": list(shape), "spacing": 0.25},
        "time": {"duration": duration},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.12},
        "beat": [{"stimulus": [{"center": [1, 1, 0], "radius": 1.5} | PACE]}],
    } | keys


def with_beat(job, **keys):
    return job | {"beat": [job["beat"][0] | keys]}


def mesh_tool(*words, **options):
    command = [sys.executable, "-m", "adhex.mesh", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=150, **options)


def last_line(ended):
    return (ended.stderr.strip().splitlines() or [""])[-1][:160]


def block(counts, edge):
    """The nodes of a block of cubes, and each cube's eight in VTK's order."""
    nodes = np.indices(np.add(counts, 1)).reshape(3, -1).T * np.asarray(edge, float)
    number = np.arange(len(nodes)).reshape(np.add(counts, 1))
    ring = (0, 0), (1, 0), (1, 1), (0, 1)
    cubes = [
        [number[i + a, j + b, k + c] for c in (0, 1) for a, b in ring]
        for i, j, k in itertools.product(*map(range, counts))
    ]
    return nodes, np.array(cubes)


def tetrahedra(cubes):
    """Six for each cube, round its diagonal."""
    ring = 1, 2, 3, 7, 4, 5, 1
    return np.concatenate([cubes[:, [0, a, b, 6]] for a, b in itertools.pairwise(ring)])


def write_carp(stem, nodes, kind, elements, fibres=None, tags=None):
    """`nodes` are in mm, and are written in micrometres."""
    np.savetxt(f"{stem}.pts", 1000 * nodes, "%.3f", header=str(len(nodes)), comments="")
    tags = np.ones(len(elements), int) if tags is None else tags
    rows = [" ".join(map(str, [kind, *row, tag])) for row, tag in zip(elements, tags, strict=False)]
    Path(f"{stem}.elem").write_text("\n".join([str(len(rows)), *rows, ""]))
    if fibres is not None:
        np.savetxt(f"{stem}.lon", fibres, "%.6f", header="1", comments="")


def vtk_mesh(nodes, kind, elements, on_elements=(), on_nodes=()):
    import vtk
    from vtk.util.numpy_support import numpy_to_vtk

    data, points = vtk.vtkUnstructuredGrid(), vtk.vtkPoints()
    points.SetData(numpy_to_vtk(np.ascontiguousarray(nodes), deep=True))
    data.SetPoints(points)
    for element in np.asarray(elements).tolist():
        data.InsertNextCell(kind, len(element), element)
    for on, arrays in (data.GetCellData(), on_elements), (data.GetPointData(), on_nodes):
        for name, values in dict(arrays).items():
            array = numpy_to_vtk(np.ascontiguousarray(values), deep=True)
            array.SetName(name)
            on.AddArray(array)
    return data


def write_vtk(name, data, binary=True):
    import vtk

    suffix = Path(name).suffix
    if suffix in (".stl", ".ply", ".vtp"):
        surface = vtk.vtkGeometryFilter()
        surface.SetInputData(data)
        surface.Update()
        data = surface.GetOutput()
    writer = {
        ".vtu": vtk.vtkXMLUnstructuredGridWriter,
        ".vtp": vtk.vtkXMLPolyDataWriter,
        ".vtk": vtk.vtkDataSetWriter,
        ".stl": vtk.vtkSTLWriter,
        ".ply": vtk.vtkPLYWriter,
    }[suffix]()
    if suffix in (".vtk", ".stl", ".ply"):
        writer.SetFileType(2 if binary else 1)
    writer.SetInputData(data)
    writer.SetFileName(str(name))
    writer.Write()


def right_or_refused(what, run, measure, right, within, cause):
    """Holds if the run gives the right value, or exits with 2 and names the cause."""
    if run.code != 0:
        named = run.code == 2 and re.search(cause, run.error, re.IGNORECASE)
        return bool(named), f"{what}: exit {run.code}, {run.error[:140]}"
    seen = measure(run)
    return abs(seen - right) <= within, f"{what}: {seen:.4g} for {right:.4g}"


def loss(run):
    return run.summary["loss"]


def write_table(name, header, rows, mark=","):
    lines = [header] if header else []
    Path(name).write_text("\n".join([*lines, *(mark.join(map(str, row)) for row in rows), ""]))
    return name


def write_named(name, axes, **arrays):
    """HDF5 with coordinates in mm along named axes, as netCDF-4 has them."""
    import h5py

    with h5py.File(name, "w") as file:
        for axis, places in axes.items():
            file[axis] = places
            file[axis].make_scale(axis)
            if np.asarray(places).dtype.kind == "f":
                file[axis].attrs["units"] = "mm"
        for key, values in arrays.items():
            file[key] = values
            for dimension, axis in zip(file[key].dims, axes, strict=False):
                dimension.attach_scale(file[axis])


def electrodes_of(times, count=40, seed=0):
    """Rows of x, y, z and time, from a map of sheet()."""
    i, j = np.random.default_rng(seed).integers(8, 47, (2, count))
    return np.c_[0.25 * i, 0.25 * j, np.zeros(count), times[i, j, 0]].tolist()


def on_nodes(file, name):
    import vtk
    from vtk.util.numpy_support import vtk_to_numpy

    reader = vtk.vtkXMLUnstructuredGridReader()
    reader.SetFileName(str(file))
    reader.Update()
    return vtk_to_numpy(reader.GetOutput().GetPointData().GetArray(name))
