"""A hollow ball of muscle has a patch with another label on its inside. VTK's SurfaceNets makes
one closed surface of the two, with the wall between them once. All that it encloses is tissue,
or `to-grid` refuses it for that cause. The control has one label."""

import json
import re
import sys
from pathlib import Path

import numpy as np
import vtk
from cases.files.probe import Run, last_line, main, mesh_tool, write_vtk
from vtk.util.numpy_support import numpy_to_vtk

INNER, OUTER, VOXEL, FIRST = 9.0, 15.0, 0.75, -17.6


def findings():
    x, y, z = np.indices((48, 48, 48)) * VOXEL + FIRST
    radius = np.sqrt(x**2 + y**2 + z**2)
    patch = (radius < 11) & (x > 0) & (y**2 + z**2 < 16) & ("control" not in sys.argv[1:])
    labels = ((radius > INNER) & (radius < OUTER)) * (1 + patch)
    image, nets = vtk.vtkImageData(), vtk.vtkSurfaceNets3D()
    image.SetDimensions(*labels.shape)
    image.SetSpacing([VOXEL] * 3)
    image.SetOrigin([FIRST] * 3)
    image.GetPointData().SetScalars(numpy_to_vtk(labels.astype("i2").ravel("F"), deep=True))
    nets.SetInputData(image)
    nets.GenerateLabels(2, 1, 2)
    nets.Update()
    write_vtk("heart.vtp", nets.GetOutput())

    ended = mesh_tool("to-grid", "heart.vtp", "--out", "case", "--site", 0, 0, -12)
    if ended.returncode != 0:
        named = re.search("manifold|inner|internal|three|more than two|shared", ended.stderr)
        yield ended.returncode == 2 and bool(named), f"exit {ended.returncode}, {last_line(ended)}"
        return
    mask, grid = np.load("case/mask.npy"), json.loads(Path("case/mesh.json").read_text())
    cells = np.linalg.norm(
        np.moveaxis(np.indices(mask.shape), 0, -1) * grid["spacing"] + grid["origin"], axis=-1
    )
    lost = ~mask & (cells > INNER + 0.6) & (cells < OUTER - 0.6)
    run = Run("case/job.toml")
    depth = f", out to a radius of {cells[lost].max():.1f} mm" if lost.any() else ""
    yield (
        not lost.any(),
        f"{lost.sum()} cells deep in the wall are no tissue{depth}, and the job exits with "
        f"{run.code}",
    )


main("walls_between_labels", findings())
