"""Traces whose names are in another order than the receivers, and are not quite their names."""

import numpy as np
from cases.files.probe import (
    Run,
    control,
    loss,
    main,
    right_or_refused,
    sheet,
    with_beat,
    write_named,
    write_table,
)


def findings():
    places = [[3, 3, 0], [6, 2, 0], [9, 9, 0]]
    traces = control(with_beat(sheet(), receivers=places))["traces_0"][[2, 0, 1]]
    write_table(
        "r.csv",
        "name,x,y,z",
        [[n, *p] for n, p in zip(["apex", "base", "septum"], places, strict=False)],
    )

    def job(file):
        return with_beat(sheet(kind="gradient"), receivers="r.csv", observed_traces=file)

    write_table("t.csv", "septum,apex,base", traces.T.tolist())
    yield loss(control(job("t.csv"))) == 0, "plain names"
    cause = "name|head|order|receiver"
    for header in "septum (mV),apex (mV),base (mV)", "V_septum,V_apex,V_base":
        write_table("t.csv", header, traces.T.tolist())
        yield right_or_refused(f"loss with {header}", Run(job("t.csv")), loss, 0, 1e-20, cause)
    write_named("t.h5", {"receiver": np.array([b"septum", b"apex", b"base"])}, v=traces)
    yield right_or_refused("loss with a named axis", Run(job("t.h5")), loss, 0, 1e-20, cause)


main("trace_names", findings())
