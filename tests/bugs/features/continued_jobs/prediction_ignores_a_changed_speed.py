"""A fit is given an entering front of 0.55 m/s. A prediction gives that stimulus 0.2 m/s. It must
use that speed, or say that it does not. The control changes the radius instead."""

import sys

import adhex
from cases.clinic.kit import CONTROL, pace, sheet


def finding(cluster):
    tissue, site = sheet(41, 41, duration=120.0), pace(-4, 8, 0, speed=0.55)
    times = cluster.run(tissue.truth([{"stimulus": [site]}], 0.9)).activation()
    job = tissue.fit([{"stimulus": [site], "observed": times}], {"scale": [0.2, 2]}, iterations=5)
    key, value = ("radius", 2.5) if CONTROL else ("speed", 0.2)
    beat = {"stimulus": [site | {key: value}]}
    result = cluster.run(
        job.replace(kind="forward", beat=[beat], fit={"continue_from": cluster.run(job)})
    )
    used, notes = result.sources(0)[0][key], result.info["notes"]
    holds = used == value or any(key in note for note in notes)
    return holds, f"the job gives the {key} {value}, and runs with {used:.2f}; notes: {notes}"


with adhex.Cluster(threads=2) as started:
    held, text = finding(started)
print(f"notebooks-11 {'holds' if held else 'FAILS'}: {text}")
sys.exit(0 if held else 1)
