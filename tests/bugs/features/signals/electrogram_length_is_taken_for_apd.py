"""A table of points has the electrograms' `Duration` beside recorded `ARI_uni` or `MAPD90`. As
observed_apd it gives the latter, or is refused. The control heads that column `ARI`."""

import numpy as np
from cases.files.probe import (
    Run,
    control,
    loss,
    main,
    right_or_refused,
    sheet,
    with_beat,
    write_table,
)
from cases.public.kit import IS_CONTROL


def findings():
    rng = np.random.default_rng(0)
    places = np.c_[rng.uniform(2.5, 5.5, (12, 2)), np.zeros(12)]
    lengths, durations = rng.uniform(60, 110, 12), rng.uniform(270, 280, 12)
    job = with_beat(sheet((24, 24, 1), 380, kind="gradient"), observed_apd="points.csv")
    write_table("points.csv", "x,y,z,apd", np.c_[places, durations])
    right = loss(control(job))
    for heading in ["ARI"] if IS_CONTROL else ["ARI_uni", "MAPD90", "mean APD80"]:
        write_table("points.csv", f"x,y,z,Duration,{heading}", np.c_[places, lengths, durations])
        yield right_or_refused(f"the loss with {heading}", Run(job), loss, right, 1e-9, "column")


main("electrogram_length_is_taken_for_apd", findings())
