"""Tables with one reading, which 1d86bb1 read rightly. The control changes the one word or line."""

import adhex
import numpy as np
import pandas as pd
from cases.files.probe import as_printed, main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth


def findings():
    with adhex.Cluster(nodes=1) as cluster:
        times, traces = truth(cluster)
        numbered = pd.DataFrame(RECEIVERS, columns=list("xyz")).assign(id=[1, 2, 3, 4])
        for headings in "His (d),His (m),His (p),RV (d)", "CS 1,CS 2,His 1,His 2":
            np.savetxt(
                "v.csv", traces, "%.9f", ",", header="a,b,c,d" if CONTROL else headings, comments=""
            )
            # The poles' numbers may be the receivers' ids, so the job states the order.
            said = {"order": "receivers"} if headings.startswith("CS") else {}
            given = job({"receivers": numbered, "observed_traces": {"data": "v.csv"} | said})
            yield compare(f"a recording headed {headings}", cluster, given, 0)

        i, j = np.arange(11, 23), np.arange(12)
        points = pd.DataFrame({"x": i / 4, "y": j / 4, "z": 0, "lat": times[i, j, 0]})
        note = "RF" if CONTROL else "RF\n30,45,60"
        points.assign(note=note).to_csv("lat.csv", index=False)
        yield compare("a note of two lines", cluster, job({"observed": "lat.csv"}), 0)

        # Its first 200 rows are background, as a camera's may be.
        wide = np.full((400, 400), np.nan)
        wide[210:300, 100:300] = 5.5
        title = "Recorded" if CONTROL else "Recorded 2024 05 12"
        np.savetxt("map.csv", wide, "%.2f", ",", header=title, comments="")
        grid = {"shape": [400, 400, 1], "spacing": 0.25}
        try:
            titled = adhex.Job(job({"observed": "map.csv"}, grid=grid, accept=["all"]))
            (titled if CONTROL else as_printed(titled)).check()
            yield True, "a map under a title is read"
        except adhex.BadInputError as error:
            yield False, f"a map under a title is refused: {error}"


main("sound_tables_are_refused", findings())
