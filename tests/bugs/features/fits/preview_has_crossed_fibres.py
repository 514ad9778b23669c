"""A preview must have the fields of a fit that ends at that iteration. The guess here has its
fibres across the true ones; with `control`, along them."""

import adhex
import numpy as np
from cases.audit.kit import CONTROL, paced, verdict
from cases.harness.cluster import cluster

shape = (44, 40, 1)
place = 0.25 * np.moveaxis(np.indices(shape), 0, -1)
job = paced(
    shape,
    900,
    kind="fit",
    fit={
        "parameters": ["sigma_l", "sigma_t", "fibres"],
        "bounds": {"sigma_l": [0.03, 0.45], "sigma_t": [0.03, 0.45]},
        "iterations": 8,
    },
)
job["tissue"] = (
    {"sigma_l": 0.2, "sigma_t": 0.08, "fibres": [1, 0.1, 0]}
    if CONTROL
    else {"sigma_l": 0.1, "sigma_t": 0.09, "fibres": [0.1, 1, 0]}
)
job["beat"] = [
    {
        "observed": np.linalg.norm((place - site) / [0.52, 0.3, 0.3], axis=-1),
        "stimulus": [{**job["beat"][0]["stimulus"][0], "center": site}],
    }
    for site in ([0, 0, 0], [10.75, 9.75, 0], [10.75, 0, 0])
]
with cluster(3) as c, adhex.Cluster(c.dir / "cluster.toml") as ours:
    future, previews, wrong = ours.submit(job), {}, []
    while not future.done():
        if len(future.status()["history"]) > 1:
            preview = future.preview()
            previews.setdefault(len(preview.info["history"]) - 1, preview)
    assert len(previews) > 2, "too few previews"
    for iteration, preview in sorted(previews.items())[:5]:
        ended = ours.run(adhex.Job(job).replace(fit={"iterations": iteration}))
        *steps, last = (row["loss"] for row in preview.info["history"])
        *its_steps, its_last = (row["loss"] for row in ended.info["history"])
        # A fit that ends computes its last row again, within `time.tolerance`.
        assert its_steps == steps and abs(its_last - last) <= 1e-9 * last
        if (across := np.mean(np.abs(np.sum(preview["fibres"] * ended["fibres"], -1)) < 0.5)) > 0:
            wrong.append(
                f"at iteration {iteration}, {across:.0%} of the preview's fibres lie across the "
                f"ended fit's, and its sigma_l is "
                f"{preview['sigma_l'].mean():.3f} for {ended['sigma_l'].mean():.3f}"
            )
        elif not all(np.array_equal(preview[n], ended[n]) for n in job["fit"]["parameters"]):
            wrong.append(f"at iteration {iteration}, the preview's fields are not the ended fit's")
verdict(wrong and wrong[-1], f"{min(len(previews), 5)} previews have their iteration's fibres")
