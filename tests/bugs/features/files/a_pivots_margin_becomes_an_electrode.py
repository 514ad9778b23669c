"""A table of electrodes ends in pandas' row `All`, which holds the exact means of the others. It
must be skipped or refused. The control calls it `Mean`."""

import adhex
from cases.files.probe import main
from cases.readers.kit import CONTROL, compare, job, truth
from cases.values.kit import electrodes


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        points, name = electrodes(truth(cluster)[0]), "Mean" if CONTROL else "All"
        table = points.pivot_table(index="name", margins=True, margins_name=name)
        table.to_csv("lat.csv")
        for what, observed in ("the pivot", table), ("its file", "lat.csv"):
            yield compare(what, cluster, job({"observed": observed}), 0, may_refuse=not CONTROL)


main("a_pivots_margin_becomes_an_electrode", findings())
