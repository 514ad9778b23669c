"""A continued fit's job.json lists its input files with their hashes, and its `folder` may be
changed. Those files are archived, and it is run again there. The earlier result.json, which
holds the fitted sites, is an input too, but is neither listed nor hashed. The control archives
it as well."""

import json
import os
import shutil
from pathlib import Path

import adhex
import numpy as np
from cases.callers.kit import command, write
from cases.clients.desk import CONTROL, STIMULUS, scratch, small, verdict

shape, faults = (48, 40, 1), []
with scratch():
    sigma = np.full(shape, 0.3)
    sigma[20:28, 10:30] = 0.15
    truth = small(
        shape,
        kind="forward",
        time={"steps": 1000},
        tissue={"sigma_l": sigma},
        beat=[{"stimulus": [STIMULUS | {"center": [3, 3, 0]}]}],
    )
    np.save("lat.npy", adhex.run(truth, threads=1).activation(0))
    fit = truth.replace(
        kind="fit",
        tissue={"sigma_l": 0.25},
        beat=[{"observed": "lat.npy", "stimulus": [STIMULUS | {"center": [4, 3.5, 0]}]}],
        fit={"parameters": ["sigma_l"], "bounds": {"sigma_l": [0.05, 0.4]}, "iterations": 12},
    )
    command("run", write("a.json", fit.keys), "--out", "first", "--threads", 1)
    _, second = command(
        "run",
        write("b.json", fit.replace(fit={"continue_from": "first", "iterations": 2}).keys),
        "--out",
        "second",
        "--threads",
        1,
    )
    keys = json.loads(Path("second/job.json").read_text())
    os.makedirs("archive/first")
    for name in [*keys["inputs"]["hashes"], *["first/result.json"] * CONTROL]:
        shutil.copy(name, f"archive/{name}")
    keys["inputs"]["folder"] = "archive"
    code, again = command("run", write("again.json", keys), "--out", "again", "--threads", 1)
    if code != 2 and again["digest"] != second["digest"]:
        faults.append(
            f"with every hash matching, the loss {second['loss']:.4f} becomes "
            f"{again['loss']:.4f}; exit code {code}, notes {again['notes']}"
        )
verdict(faults, "the same digest, or a refusal")
