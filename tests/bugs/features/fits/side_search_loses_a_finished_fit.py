"""A fit whose own search has ended is refused, because one of its samples blows up.

Trigger: a strong stimulus, with which the fit's own search runs to its end. The job asks for
samples, and has the automatic step. In one job a sample's first gradient blows up, and in the other
its planted beat. Right: the fit is returned, with a note on the sample that failed, or the job is
refused before its search. The control halves the amplitudes."""

import time

import adhex
import numpy as np
from cases.truth import kit

lost, seen = False, []
with kit.cluster() as cluster:
    for radius, amplitude in (0.7, 16), (1.5, 14):
        paced = kit.site(5, 6, radius=radius, amplitude=amplitude / 2 if kit.CONTROL else amplitude)
        job = kit.forward((26, 26, 1), 0.7, kit.isotropic(0.6), [paced], 45)
        times = cluster.run(job.replace(time={"dt": 0.02})).activation()
        observed = kit.points(np.random.default_rng(1), times, 0.7, 60, 0.5)
        fit = kit.fit_to_times(
            job, times, observed, kit.isotropic(0.5), bounds={"scale": [0.1, 1.5]}, samples=True
        )
        iterations = 0
        try:
            future = cluster.submit(fit.replace(time={"duration": 45}))
            while not future.done():
                time.sleep(0.05)
            iterations = len(future.status().get("history") or [])
            seen.append(f"at {paced['amplitude']}: {future.result().info['verdict'][:40]!r}")
        except (adhex.RefusedError, adhex.BadInputError) as error:
            lost |= iterations > 5
            seen.append(
                f"at {paced['amplitude']}, after {iterations} iterations: {str(error)[:90]}"
            )
kit.end("truth-9", lost, "; ".join(seen))
