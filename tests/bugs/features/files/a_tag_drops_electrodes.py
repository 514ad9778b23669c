"""A first column of tags, beside a column of names. Its words say how each point was recorded, and
no row sums up others. The control has that column last."""

import adhex
import numpy as np
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        i, j = np.arange(11, 23), np.arange(12)
        times = truth(cluster)[0][i, j, 0] + (j < 6)
        points = pd.DataFrame({"name": [f"E{n}" for n in j], "x": i / 4, "y": j / 4, "z": 0})
        points["lat"] = times
        right = cluster.run(job({"observed": points})).loss
        for tags, may_refuse in (
            (["avg"] * 6 + ["single"] * 6, True),
            (["Max dV/dt"] * 12, False),
        ):
            table = points.copy()
            table.insert(5 if CONTROL else 0, "signal", tags)
            table.to_csv("lat.csv", index=False)
            given = job({"observed": "lat.csv"})
            yield compare(f"the table with '{tags[0]}'", cluster, given, right, may_refuse)


main("a_tag_drops_electrodes", findings())
