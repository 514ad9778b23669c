"""Of 300 electrodes on uniform tissue, those of one catheter position are 3 ms late, and a column
of 0 and 1 says so in plain words. They must be left out, or the table be refused. The control heads
that column `bad` or `accepted`, and must run."""

import adhex
import numpy as np
import pandas as pd
from cases.caveats.kit import CONTROL, first_words
from cases.fits.common import electrodes, fit, main, pace, sheet

DROPPING = ["bad"] if CONTROL else ["faulty", "wrong", "corrupt"]
KEEPING = ["accepted"] if CONTROL else ["approved", "pass"]


def findings(cluster):
    job = sheet((48, 48, 1), 0.3, {"sigma_l": 0.3, "sigma_t": 0.3}, [pace(3, 3)], 55)
    points = electrodes(cluster.run(job).activation(0), 0.3, 300, 0.5)
    table = pd.DataFrame(points, columns=["x", "y", "z", "lat"])
    late = np.hypot(table.x - 13, table.y - 13) < 4
    table.loc[late, "lat"] += 3
    for heading in DROPPING + KEEPING:
        table.assign(**{heading: 1 * (late == (heading in DROPPING))}).to_csv(
            f"{heading}.csv", index=False
        )
        try:
            result = cluster.run(fit(job, [f"{heading}.csv"], {"sigma_l": 0.25, "sigma_t": 0.25}))
        except adhex.BadInputError as error:
            yield not CONTROL, f"refused, {error}"
            continue
        field = result["sigma_l"] / 0.3
        false = np.mean((np.abs(field - 1) > 0.2) & (result["trust"] > 0.5))
        yield (
            false == 0,
            f"with {heading} on {late.sum()} points, {false:.0%} is over 20% off and trusted, down "
            "to "
            f"{field.min():.2f} of the truth: {first_words(result)}",
        )


main(findings)
