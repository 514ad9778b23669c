"""A slab has a slit that is 0.25 mm wide and 3 mm deep. At the default spacing a front must go
round it, as at 0.2 mm, or `to-grid` must name the gap. The control's slit is 4 mm deep."""

import numpy as np
from cases.caveats.kit import CONTROL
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
    nodes, cubes = block((12, 9, 3), 1.0)
    nodes[nodes[:, 1] >= 4, 1] += 0.25
    nodes[nodes[:, 1] >= 5, 1] -= 0.75
    centres = nodes[cubes].mean(axis=1)
    slit = (abs(centres[:, 1] - 4.375) < 0.05) & (centres[:, 0] < (4 if CONTROL else 3))
    write_vtk("u.vtu", vtk_mesh(nodes, 10, tetrahedra(cubes[~slit])))
    behind = np.linalg.norm(nodes - [0, 5.5, 1], axis=1).argmin()
    times = {}
    for case, options in ("fine", ["--spacing", 0.2]), ("default", []):
        made = mesh_tool("to-grid", "u.vtu", "--site", 0, 0, 1, *options, "--out", case)
        if made.returncode != 0:
            yield not options and made.returncode == 2 and "gap" in made.stderr, last_line(made)
            return
        mesh_tool("to-mesh", case, Run(f"{case}/job.toml").out, "--out", f"{case}.vtu")
        times[case] = on_nodes(f"{case}.vtu", "activation_0")[behind]
    yield (
        times["default"] > 0.85 * times["fine"],
        "the node behind the slit activates at {default:.1f} ms, for {fine:.1f}".format(**times),
    )


main("short_slit_is_closed", findings())
