"""A gradient job with velocities has a table [fit], which that kind of job ignores. Its function
holds the conductivities "at the job's own values of all other parameters", so at those values it
must give the job's loss. The control gives `dt`, so that the table is not read."""

import adhex
from cases.fits.common import main, pace, scored
from cases.lab.common import CONTROL


def findings(cluster):
    def sheet(spacing, time):
        cells = round(16 / spacing) + 1
        return adhex.Job(
            {
                "kind": "forward",
                "grid": {"shape": (cells, cells, 1), "spacing": spacing},
                "time": time,
                "tissue": {"velocity_l": 0.6, "velocity_t": 0.25},
                "beat": [{"stimulus": [pace(2, 2, radius=2)]}],
            }
        )

    times = cluster.run(sheet(0.1, {"duration": 90})).activation()[::4, ::4]
    plain = scored(sheet(0.4, {"duration": 90} | ({"dt": 0.1} if CONTROL else {})), [times])
    fibres = {"parameters": ["fibres", "velocity_l"], "bounds": {"velocity_l": [0.3, 0.62]}}
    for table, name, value in (
        (fibres, "fibres", [1.0, 0, 0]),
        ({"bounds": {"tau_out": [4, 8]}}, "tau_out", [6.0]),
        ({"bounds": {"tau_close": [30, 300]}}, "tau_close", [150.0]),
    ):
        job = plain.replace(fit=table)
        loss = cluster.run(job).loss
        try:
            found = adhex.value_and_grad(job, [name], cluster)(value)[0]
        except adhex.BadInputError as error:
            yield False, f"{name}: the job runs, and its function is refused: {str(error)[:50]}"
            continue
        text = f"{name}: the job's loss is {loss:.5f}, and its function's {found:.5f}"
        yield abs(found / loss - 1) < 1e-9, text


main(findings)
