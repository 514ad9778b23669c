"""A slab with a slit of 0.5 mm along 17 of its 20 mm. A front must go round the slit's end."""

import numpy as np
from cases.files.probe import (
    Run,
    block,
    last_line,
    main,
    mesh_tool,
    on_nodes,
    tetrahedra,
    vtk_mesh,
    write_vtk,
)


def findings():
    nodes, cubes = block((20, 9, 3), 1.0)
    nodes[nodes[:, 1] >= 5, 1] -= 0.5
    centres = nodes[cubes].mean(axis=1)
    slit = (abs(centres[:, 1] - 4.25) < 0.1) & (centres[:, 0] < 17)
    write_vtk("u.vtu", vtk_mesh(nodes, 10, tetrahedra(cubes[~slit])))
    across = np.linalg.norm(nodes - [0, 8.5, 1], axis=1).argmin()
    for case, options in ("fine", ["--spacing", 0.25]), ("default", []):
        made = mesh_tool("to-grid", "u.vtu", "--site", 0, 0, 1, *options, "--out", case)
        if made.returncode != 0:
            yield not options and made.returncode == 2 and "spacing" in made.stderr, last_line(made)
            continue
        run = Run(f"{case}/job.toml")
        if run.code != 0:
            yield not options and "thin-tissue" in run.error, run.error
            continue
        mesh_tool("to-mesh", case, run.out, "--out", f"{case}.vtu")
        time = on_nodes(f"{case}.vtu", "activation_0")[across]
        yield not time < 70, f"at the {case} spacing the far side is reached at {time:.1f} ms"


main("narrow_gap", findings())
