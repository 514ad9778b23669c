"""A fit to an ECG that is stopped in its trial of the signals says "Converged", and trusts false
tissue.

Trigger: the recording has passed a causal low-pass that the job does not state, and the job gives
`signal_offset`. The fit is stopped as soon as `status` shows the phase "trial of the signals".
Right: the trial has not decided, so the fit must not both say "Converged" and trust false tissue.
The control is not stopped."""

import adhex
from cases.phases import kit

with adhex.Cluster(nodes=1, threads=1) as cluster:
    job = kit.ecg_fit(cluster, 232, kit.causal(2, 30), 0.05, False, signal_offset=0)
    future = cluster.submit(job)
    kit.await_phase(future, "trial of the signals")
    if not kit.CONTROL:
        future.stop()
    converged, wrong, words = kit.judge(future.result())
kit.end("phases-2", converged and wrong > 0.1, words)
