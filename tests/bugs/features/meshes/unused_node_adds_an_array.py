"""A labelled surface has one array, and some nodes that no triangle uses. `--array` is only for a
mesh with several arrays.

It must be taken. The control has no such nodes."""

import numpy as np
from cases.reported import kit

with kit.scratch():
    nodes, _, faces, labels = kit.ventricle()
    if kit.CONTROL:
        used, faces = np.unique(faces, return_inverse=True)
        nodes, faces = nodes[used], faces.reshape(-1, 3)
    code, said = kit.command(
        "heart",
        kit.save_vtk(nodes, list(faces), labels),
        "--lv",
        2,
        "--base",
        1,
        "--spacing",
        1.5,
        "--mirrored",
        "no",
        "--out",
        "case",
    )
    kit.verdict("reported-14", code, f"exit {code}: {said.splitlines()[0]}")
