"""Rows that must not count: electrodes that are 6 ms off and marked so in the column `valid`, and a
last row of means."""

import numpy as np
from cases.files.probe import (
    Run,
    control,
    electrodes_of,
    loss,
    main,
    right_or_refused,
    sheet,
    with_beat,
    write_table,
)


def findings():
    rows = electrodes_of(control(sheet())["activation_0"])
    job = with_beat(sheet(kind="gradient"), observed="e.csv")
    for yes, no in (
        ("1", "0"),
        ("Y", "N"),
        ("T", "F"),
        ("WAHR", "FALSCH"),
        ("x", ""),
        ("1,0", "0,0"),
    ):
        marked = [[*r[:3], r[3] + 6, no] if i % 4 == 0 else [*r, yes] for i, r in enumerate(rows)]
        if "," in yes:
            marked = [[str(cell).replace(".", ",") for cell in row] for row in marked]
        write_table("e.csv", "x;y;z;lat;valid", marked, ";")
        yield right_or_refused(
            f"loss with '{yes}' and '{no}'", Run(job), loss, 0, 1e-20, "valid|column 5"
        )
    for label in "Mean", "Mean:", "Grand Total":
        named = [[f"E{i}", *row] for i, row in enumerate(rows)] + [[label, *np.mean(rows, axis=0)]]
        write_table("e.csv", "name,x,y,z,lat", named)
        yield right_or_refused(f"loss with a row '{label}'", Run(job), loss, 0, 1e-20, "line 42")
    late = [[f"E{i}", *row] for i, row in enumerate(rows[1:])] + [
        ["Summit", *rows[0][:3], rows[0][3] + 6]
    ]
    write_table("e.csv", "name,x,y,z,lat", late)
    yield right_or_refused("loss with a last electrode 'Summit'", Run(job), loss, 0.45, 1e-9, "^$")


main("valid_column", findings())
