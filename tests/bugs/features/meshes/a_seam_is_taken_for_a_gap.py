"""A solid ring as a structured grid, whose first and last nodes coincide, as they must in such a
grid. There is no gap that a spacing could keep. The control leaves a quarter of the ring out."""

import numpy as np
import vtk
from cases.files.probe import last_line, main, mesh_tool, write_vtk
from cases.readers.kit import CONTROL
from vtk.util.numpy_support import numpy_to_vtk


def findings():
    angles = np.linspace(0, (1.5 if CONTROL else 2) * np.pi, 41)
    z, angle, radius = np.meshgrid(np.arange(5.0), angles, np.arange(5.0, 9), indexing="ij")
    nodes = np.stack([radius * np.cos(angle), radius * np.sin(angle), z], axis=-1)
    ring, points = vtk.vtkStructuredGrid(), vtk.vtkPoints()
    points.SetData(numpy_to_vtk(nodes.reshape(-1, 3), deep=True))
    ring.SetDimensions(4, 41, 5)
    ring.SetPoints(points)
    write_vtk("ring.vtk", ring)
    made = mesh_tool("to-grid", "ring.vtk", "--site", 0, 6, 2, "--out", "case")
    yield made.returncode == 0, f"to-grid exits with {made.returncode}: {last_line(made)}"


main("a_seam_is_taken_for_a_gap", findings())
