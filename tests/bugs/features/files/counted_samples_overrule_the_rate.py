"""A recording states fs = 500, and its column `time` has no unit and counts 0, 1, 2, ...

The counts are taken for ms and the rate is dropped, so with trace_interval = 1 it plays twice as
fast. Right: the file is refused, as it is if that column is headed `sample`. The control states fs
= 1000, and has a value for each ms."""

import numpy as np
from cases.connectors.kit import CONTROL, judge, loss, scratch, table, truth, with_leads

with scratch():
    rate = 1000 if CONTROL else 500
    signals = truth()[2].T[:: 1000 // rate]
    rows = np.c_[np.arange(len(signals)), signals]
    file = table("ecg.csv", [f"# fs = {rate}", "time,A,B,C"], rows)
    judge(13, {f"fs = {rate} above counts": loss(with_leads(observed_signals=file))})
