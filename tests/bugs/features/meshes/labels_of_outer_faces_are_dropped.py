"""A volume mesh has its labels on the triangles of its surface, which it lists beside the
tetrahedra, as Gmsh writes physical groups.

It must be taken. The control has only those triangles."""

from cases.reported import kit

with kit.scratch():
    nodes, tetrahedra, faces, labels = kit.ventricle()
    inner = [] if kit.CONTROL else list(tetrahedra)
    mesh = kit.save_vtk(nodes, [*faces, *inner], [*labels, *[4] * len(inner)])
    code, said = kit.command(
        "heart",
        mesh,
        "--lv",
        2,
        "--base",
        1,
        "--array",
        "labels",
        "--spacing",
        1.5,
        "--mirrored",
        "no",
        "--out",
        "case",
    )
    kit.verdict("reported-10", code, f"exit {code}: {said.splitlines()[0]}")
