"""Sound files, in forms that the manual allows. Each must be read. Only coordinates with no unit
may be refused, and then at once."""

import h5py
import nibabel
import numpy as np
from cases.files.probe import (
    Run,
    block,
    control,
    electrodes_of,
    last_line,
    loss,
    main,
    mesh_tool,
    printed,
    sheet,
    tetrahedra,
    vtk_mesh,
    with_beat,
    write_named,
    write_table,
    write_vtk,
)


def findings():
    times = control(sheet())["activation_0"]
    rows = electrodes_of(times, 6)

    def read(what, file):
        run = Run(with_beat(sheet(kind="gradient"), observed=file))
        return run.code == 0 and loss(run) < 1e-20, f"{what}: exit {run.code} {run.error[-48:]}"

    tagged = [[*row, '"scar; paced"'] for row in rows]
    yield read("a semicolon in quotes", write_table("e.csv", "x,y,z,lat,tags", tagged))
    titles = "".join(f"Setting {n} on\n" for n in range(7))
    titled = write_table("e.csv", titles + "x,y,z,lat", rows)
    refusal = Run(with_beat(sheet(kind="gradient"), observed=titled)).error
    yield read("more titles than rows, as described", printed(refusal)["observed"])
    commas = [[str(cell).replace(".", ",") for cell in row] for row in rows]
    yield read("spaces and decimal commas", write_table("e.txt", "x y z lat", commas, " "))
    with h5py.File("l.h5", "w") as file:
        file["run/lat"] = times
        file["lat"], file["last"] = h5py.SoftLink("/run/lat"), file["run"]
    yield read("a soft link", "l.h5:lat")
    yield read("a group with two names", "l.h5:run/lat")

    nibabel.save(
        nibabel.Nifti1Image(np.ones((48, 48, 1), "u1"), np.diag([0.25] * 3 + [1])), "k.nii"
    )
    write_named("s.h5", {"x": np.arange(13), "y": np.arange(13)}, sigma=np.full((13, 13), 0.12))
    first = Run(sheet(grid={"mask": "k.nii"}, tissue={"sigma_l": 0.3, "sigma_t": "s.h5"}))
    again = Run(first.out / "job.json") if first.code == 0 else first
    same = first.code in (0, 2) and again.summary.get("digest") == first.summary.get("digest")
    yield same, f"a result's job.json: exit {again.code} {again.error[-60:]}"

    nodes, cubes = block((10, 10, 4), 1.0)
    write_vtk(
        "m.vtu", vtk_mesh(np.r_[nodes, np.add(nodes[:20], [0, 0, 15])], 10, tetrahedra(cubes))
    )
    made = mesh_tool("to-grid", "m.vtu", "--site", 1, 1, 1, "--out", "case")
    yield (
        made.returncode == 0,
        f"nodes in no element: exit {made.returncode} {last_line(made)[:80]}",
    )


main("sound_files_refused", findings())
