"""pandas' row numbers, where the table has no empty corner."""

import pandas
from cases.files.probe import Run, control, loss, main, right_or_refused, sheet, with_beat


def findings():
    source = {"center": [3, 3, 0], "radius": 0.3, "amplitude": 1, "frequency": 600}
    sound = {
        "kind": "forward",
        "grid": {"shape": [40, 40, 1], "spacing": 0.25},
        "time": {"dt": 2e-5, "steps": 300, "trace_interval": 1e-4},
        "model": {"name": "acoustic"},
        "beat": [{"receivers": [[5, 5, 0], [6, 4, 0], [4, 7, 0], [6, 6, 0]], "stimulus": [source]}],
    }
    traces = pandas.DataFrame(control(sound)["traces_0"][:, ::5])
    job, cause = with_beat(sound, observed="t.csv") | {"kind": "gradient"}, "number|table-rows"
    traces.to_csv("t.csv", header=False, index=False)
    yield loss(control(job)) < 1e-20, "traces alone"
    traces.to_csv("t.csv", header=False)
    yield right_or_refused("traces with header=False, loss", Run(job), loss, 0, 1e-20, cause)

    times = pandas.DataFrame(control(sheet())["activation_0"][..., 0])
    job = with_beat(sheet(kind="gradient", grid={"spacing": 0.25}), observed="m.csv")
    times.to_csv("m.csv", header=False)
    yield right_or_refused("a map with header=False, loss", Run(job), loss, 0, 1e-20, cause)
    times.add_prefix("y").to_csv("m.csv", index_label="row")
    yield right_or_refused("a map with index_label, loss", Run(job), loss, 0, 1e-20, cause)


main("row_numbers", findings())
