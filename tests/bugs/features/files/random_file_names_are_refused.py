"""Sound arrays lie in files with names that Python's `tempfile` can draw.

A figure before "hz", "ms" or "us" inside such a word is taken for a rate, and the job is refused.
Right: it runs. The control has other random names.
"""

import numpy as np
from cases.connectors.kit import CONTROL, end, job, loss, scratch, truth, with_leads

with scratch():
    _, points, signals = truth()
    names = (
        ["tmprdo61hxv.npy", "tmpn7ua608z.npy"]
        if CONTROL
        else ["tmprdo61hzv.npy", "tmpn7us608z.npy"]
    )
    np.save(names[0], points)
    np.save(names[1], signals)
    jobs = job(observed=names[0]), with_leads(observed_signals=names[1])
    refused = [name for name, keys in zip(names, jobs, strict=True) if loss(keys) is None]
end(22, refused and f"it refuses {' and '.join(refused)}", "both ran")
