"""Receivers whose ids are integers, and traces headed by those in another order. The saved job must
give the result again. The control has the same ids as text."""

import adhex
import pandas as pd
from cases.files.probe import main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        ids = list("3142") if CONTROL else [3, 1, 4, 2]
        receivers = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(channel=ids)
        traces = pd.DataFrame(truth(cluster)[1], columns=ids).sort_index(axis=1)
        result = cluster.run(job({"receivers": receivers, "observed_traces": traces}))
        result.save("saved")
        yield compare("the saved job", cluster, "saved/job.json", result.loss)


main("saved_ids_lose_their_traces", findings())
