"""0.4.0 runs the fit of caveats-16, whose weak site digs a scar, and is told to end during its
trust or its error bars. The new release goes on from the archive, and "its trust and error bars
start again". So the false scar must get no trust. In `control` 0.4.0 is told to end during its
search."""

import json
import re
import subprocess

import numpy as np
from cases.known.kit import ADHEX, scratch
from cases.operator.ops import old_program
from cases.outside.kit import CONTROL, evaluations, wait
from cases.vault.kit import conclude

ITERATIONS = 25


def write(kind, sigma, amplitude, **more):
    sites = [([3, 3, 0], 2, 0.5), ([12, 10, 0], 0.6, amplitude)]
    stimuli = [
        {"center": at, "radius": radius, "duration": 2, "amplitude": size, "pinned": True}
        for at, radius, size in sites
    ]
    keys = {
        "kind": kind,
        "accept": ["all"],
        "grid": {"shape": [48, 48, 1], "spacing": 0.4, "blocks": [1, 1, 1]},
        "time": {"duration": 80, "dt": 0.02, "dense": True},
        "tissue": {"sigma_l": sigma, "sigma_t": sigma},
        "beat": [{"stimulus": stimuli} | ({"observed": "times.npy"} if more else {})],
    }
    (folder / "job.json").write_text(json.dumps(keys | more))


def start(program, *words):
    with (folder / "log").open("w") as log:
        words = [program, "run", "job.json", "--threads=1", *words]
        return subprocess.Popen(words, cwd=folder, stdout=log, stderr=log)


def finish(*words):
    run = start(ADHEX, *words)
    try:
        assert run.wait(250) == 0, said()
    finally:
        run.kill()


def said():
    return (folder / "log").read_text()


def is_due():
    row = re.search(rf"(?m)^ +{5 if CONTROL else ITERATIONS} +(\d+) +\d\.\d+e", said())
    return row and evaluations(folder.glob("a/*/*")) >= int(row[1]) + 2


with scratch() as folder:
    write("forward", 0.4, 1.5)
    finish("--out=truth")
    times = np.load(folder / "truth/activation_0.npy")
    np.save(folder / "times.npy", times + np.random.default_rng(0).normal(0, 0.5, times.shape))
    fit = {"parameters": ["scale"], "bounds": {"scale": [0.2, 3]}, "iterations": ITERATIONS}
    write("fit", 0.15, 0.5, fit=fit | {"error_bars": 4})
    run = start(old_program("829d7477"), "--out=out", "--archive=a")
    has_come = wait(lambda: is_due() or run.poll() is not None, 200)
    run.terminate()
    assert run.wait(60) == 1 and has_come, said()
    print(said()[-300:])
    finish("--out=out", "--archive=a")
    field, trust = np.load(folder / "out/sigma_l.npy") / 0.4, np.load(folder / "out/trust.npy")
    verdict = json.loads((folder / "out/result.json").read_text())["verdict"]
false = np.mean((abs(field - 1) > 0.2) & (trust > 0.5))
seen = f"{false:.0%} is false and trusted, down to {field.min():.2f} of the truth. {verdict}"
conclude(false >= 0.01 and seen, seen)
