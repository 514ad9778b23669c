"""Parts of a mesh that are no tissue: surface elements, and openCARP's bath."""

from pathlib import Path

import numpy as np
from cases.files.probe import (
    block,
    control,
    main,
    mesh_tool,
    tetrahedra,
    vtk_mesh,
    write_carp,
    write_table,
    write_vtk,
)


def findings():
    # As gmsh lists them: the triangles of an inner surface first, and then the volume.
    nodes, cubes = block((10, 10, 4), 1.0)
    faces = cubes[nodes[cubes[:, 0], 2] == 2]
    triangles, elements = np.r_[faces[:, [0, 1, 2]], faces[:, [0, 2, 3]]], tetrahedra(cubes)
    fibres = np.r_[np.zeros((len(triangles), 3)), np.tile([0.0, 1, 0], (len(elements), 1))]
    data = vtk_mesh(nodes, 5, triangles, {"fiber": fibres})
    for element in elements.tolist():
        data.InsertNextCell(10, 4, element)
    write_vtk("mixed.vtu", data)
    made = mesh_tool("to-grid", "mixed.vtu", "--site", 1, 1, 0, "--out", "mixed")
    mask = np.load("mixed/mask.npy") if made.returncode == 0 else np.zeros(1, bool)
    yield (
        mask.all(),
        f"inner triangles: {(~mask).sum()} of the solid slab's {mask.size} cells are cut out",
    )

    nodes, cubes = block((12, 12, 8), 1.0)
    elements = tetrahedra(cubes)
    bath = nodes[elements].mean(axis=1)[:, 2] > 3
    write_carp("b", nodes, "Tt", elements, np.where(bath[:, None], 0, [1.0, 0, 0]), 1 - bath)
    wall = nodes[nodes[:, 2] <= 3][::5]
    times = np.linalg.norm(
        (wall - 1) / [0.6, 0.4, 0.4] @ [[1, 0.3, 0], [0, 1, 0], [0, 0, 1]], axis=1
    )
    write_table("e.csv", "x,y,z,lat", np.c_[wall, times].tolist())
    mesh_tool("to-grid", "b.pts", "--site", 1, 1, 1, "--electrodes", "e.csv", "--out", "case")
    job = Path("case/job.toml")
    job.write_text(job.read_text().replace('["scale"]', '["scale", "fibres"]\niterations = 4'))
    fit = control(job)
    mesh_tool("to-mesh", "case", fit.out, "--out", "fitted.dat")
    filled = np.loadtxt("fitted.lon", skiprows=1)[bath].any(axis=1)
    yield (
        not filled.any(),
        f"fitted.lon gives {filled.sum()} of the bath's {bath.sum()} elements a fibre",
    )

    mesh_tool("to-mesh", "case", fit.out, "--out", "fitted.vtu")
    made = mesh_tool("to-grid", "fitted.vtu", "--unit", "um", "--site", 1, 1, 1, "--out", "again")
    turned = np.abs(fit["fibres"][..., 1]).max()
    kept = np.nanmax(np.abs(np.load("again/fibres.npy")[..., 1])) if made.returncode == 0 else 0
    yield (
        kept > turned / 2 or made.returncode == 2,
        f"to-grid of fitted.vtu has fibres with y up to {kept:.2g}, and the fit {turned:.2g}",
    )


main("what_is_tissue", findings())
