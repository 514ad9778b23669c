"""Meshes whose copy stopped early. Each must be refused with exit code 2."""

import os
import tempfile
from pathlib import Path

import numpy as np
from cases.files.probe import block, main, mesh_tool, tetrahedra, vtk_mesh, write_vtk


def findings():
    nodes, cubes = block((10, 10, 4), 1.0)
    elements = tetrahedra(cubes)
    data = vtk_mesh(nodes, 10, elements, {"fiber": np.tile([0.0, 1, 0], (len(elements), 1))})
    for name, binary, share in (
        ("binary.vtk", True, 1),
        ("binary.vtk", True, 0.8),
        ("text.vtk", False, 0.9),
        ("binary.vtk", True, 0.5),
        ("text.ply", False, 0.8),
        ("binary.ply", True, 0.8),
    ):
        write_vtk(name, data, binary)
        os.truncate(name, int(share * os.path.getsize(name)))
        wall = ["--thickness", 2] if name.endswith("ply") else []
        out = Path(tempfile.mkdtemp(dir="."))
        ended = mesh_tool("to-grid", name, "--site", 1, 1, 1, *wall, "--out", out)
        seen = f"{share:.0%} of {name}: exit {ended.returncode}"
        if (out / "fibres.npy").exists():
            with np.errstate(all="ignore"):
                wrong = (np.load(out / "fibres.npy") != [0, 1, 0]).any(axis=-1).mean()
            seen += f" with {wrong:.0%} of the fibres wrong"
        yield ended.returncode == (0 if share == 1 else 2), seen


main("cut_off_mesh", findings())
