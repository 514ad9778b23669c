"""A result's job.json lacks a recording that was in another program's memory. `save` says that
`adhex inputs` gives its file, which is put in its place. The control records each step."""

import json
import subprocess
from pathlib import Path

import adhex
from cases.files.probe import ADHEX, main
from cases.readers.kit import CONTROL, RECEIVERS, compare, job, truth

STRIDE = 1 if CONTROL else 5


def command(*words):
    subprocess.run([ADHEX, *map(str, words)], check=True, capture_output=True, timeout=120)


def findings():
    command("cluster", "up", "--nodes", 2, "--threads", 1, "--dir", "lab")
    try:
        cluster = adhex.Cluster("lab/cluster.toml")
        beat = {"receivers": RECEIVERS, "observed_traces": truth(cluster)[1][::STRIDE]}
        number = cluster.submit(job(beat, time={"trace_interval": 0.05 * STRIDE})).id
        result = adhex.Cluster("lab/cluster.toml").future(number).result()
        result.save("result")
        command("inputs", number, "--out", "inputs", "--cluster", "lab/cluster.toml")
        keys = json.loads(Path("result/job.json").read_text())
        keys["beat"][0]["observed_traces"] = str(Path("inputs/observed_traces_0.npy").absolute())
        keys["beat"][0]["receivers"] = str(Path("inputs/receivers_0.csv").absolute())
        yield compare("the job with that file", cluster, keys, result.loss, may_refuse=not CONTROL)
    finally:
        command("cluster", "down", "--dir", "lab")


main("written_inputs_stretch_a_recording", findings())
