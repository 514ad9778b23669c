"""One lead is picked from a table in microvolts, as `table["A (uV)"]`. It is the job's own signal,
so the loss must be 0, or the job be refused. The control picks `table[["A (uV)"]]`."""

import adhex
import pandas as pd
from cases.caveats.kit import CONTROL
from cases.fits.common import main, pace, sheet


def findings(cluster):
    job = sheet((40, 40, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(3, 3)], 45)
    job = job.replace(
        time={"trace_interval": 1.0}, signals={"positions": [[8, 8, 5]], "names": ["A"]}
    )
    table = pd.DataFrame({"A (uV)": 1000 * cluster.run(job).signals(0)[0]})
    beat = job.keys["beat"][0] | {"observed_signals": table[["A (uV)"] if CONTROL else "A (uV)"]}
    try:
        result = cluster.run(job.replace(kind="gradient", beat=[beat]))
    except adhex.BadInputError as error:
        yield not CONTROL, f"refused, {error}"
        return
    yield result.loss < 1e-12, f"the loss is {result.loss:.3g} for 0, notes {result.info['notes']}"


main(findings)
