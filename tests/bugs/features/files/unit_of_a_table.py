"""The option unit= on a table that has a header."""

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
    places = np.array([[3, 3, 0], [6, 2, 0], [9, 9, 0]])
    plain = control(with_beat(sheet(), receivers=places.tolist()))
    rows, cause = np.array(electrodes_of(plain["activation_0"])), "unit=[^:)]* |heading|header"

    def job(file):
        return with_beat(sheet(kind="gradient"), observed=file)

    write_table("e.csv", "x,y,z,lat (us)", (rows * [1, 1, 1, 1e3]).tolist())
    yield loss(control(job("e.csv"))) < 1e-20, "lat (us)"
    yield right_or_refused(
        "lat (us) and unit=us, loss", Run(job("e.csv:unit=us")), loss, 0, 1e-20, cause
    )
    write_table("e.csv", "x,y,z,lat", (rows / [1, 1, 1, 1e3]).tolist())
    yield right_or_refused("lat and unit=s, loss", Run(job("e.csv:unit=s")), loss, 0, 1e-20, cause)
    write_table("r.csv", "x (um),y (um),z (um)", (1000 * places).tolist())

    def error(run):
        return np.abs(run["traces_0"] - plain["traces_0"]).max()

    run = Run(with_beat(sheet(), receivers="r.csv:unit=um"))
    yield right_or_refused("receivers in um and unit=um, traces off", run, error, 0, 1e-9, cause)


main("unit_of_a_table", findings())
