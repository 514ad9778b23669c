"""A job that continues a preview silently drops the filter that the fit had found.

Trigger: a fit to an ECG finds the recorder's low-pass. Its preview is fetched after all its
searches, so it has the final fields. A gradient job with the same recording continues the preview.
Right: that job has the fit's misfit, as it has when it continues the result; or it is refused, or
has a note on the filter. The control continues the result.
"""

import adhex
from cases.phases import kit

with adhex.Cluster(nodes=1, threads=1) as cluster:
    job = kit.ecg_fit(cluster, 1, kit.causal(2, 40), 0.01, True, signal_offset=0)
    future = cluster.submit(job.replace(fit={"iterations": 40, "error_bars": 4}))
    kit.await_phase(future, "error bars")
    preview = future.preview()
    future.stop()
    result = future.result()
    if not preview.info["preview"] or (preview["sigma_l"] != result["sigma_l"]).any():
        raise RuntimeError("the preview does not have the final fields")
    try:
        again = cluster.run(
            job.replace(kind="gradient", fit={"continue_from": result if kit.CONTROL else preview})
        )
    except adhex.BadInputError as refusal:
        kit.end("phases-4", False, f"it was refused: {refusal}")
warned = any("filter" in note and "verdict" not in note for note in again.info["notes"])
beat, misfit = again.info["beats"][0], preview.info["misfit"]
kit.end(
    "phases-4",
    abs(again.loss / misfit - 1) > 0.05 and not warned,
    f"the fit's misfit is {misfit:.3g}, and the continued job's {again.loss:.3g}, with the filter "
    f"{beat['signal_filter']} and the gain {beat['signal_gain']:.2f}; its notes are "
    f"{again.info['notes']}",
)
