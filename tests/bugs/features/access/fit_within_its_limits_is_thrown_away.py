"""A fit with 128 sources and 800 iterations, both within the limits, must give its result."""

import time

import numpy as np
from cases.access.lab import verdict
from cases.harness.cluster import cluster

NAME = "fit_within_its_limits_is_thrown_away"
STIMULI = ",".join(
    f"{{center=[{1.25 + 2.5 * i},"
    f"{1.25 + 2.5 * j},0],radius=0.75,duration=1,amplitude=1.0,pinned=false}}"
    for i in range(16)
    for j in range(8)
)


def write(file, kind, sigma, more=""):
    file.write_text(
        f'kind="{kind}"\n[grid]\nshape=[160,80,1]\nspacing=0.25\nblocks=[1,1,1]\n[time]\n'
        f"dt=0.05\nsteps=160\n"
        f"[tissue]\nsigma_l={sigma}\nsigma_t=0.15\n[[beat]]\nstimulus=[{STIMULI}]\n{more}"
    )
    return file


with cluster(2) as c:
    np.save(c.root / "truth.npy", np.random.default_rng(0).uniform(0.08, 0.3, (160, 80)))
    c.one(
        "result",
        c.one("submit", write(c.root / "truth.toml", "forward", '"truth.npy"'))["id"],
        "--out",
        c.root / "truth",
    )
    code, lines = c(
        "submit",
        write(
            c.root / "job.toml",
            "fit",
            0.15,
            'observed="truth/activation_0.npy"\n[fit]\nparameters=["sigma_l"]\n'
            "bounds={sigma_l=[0.02,0.4]}\niterations=800\nsmoothness=0\nscreen=false\n",
        ),
    )
    if code != 0:
        verdict(NAME, f"`submit` exits with {code}: {lines[-1:]}", "")
    id, saved = lines[-1]["id"], 0
    while not (status := c.one("status", id))["released"]:
        saved = max(saved, len(status["history"]) - 1)
        time.sleep(1)
    code = c("result", id, "--out", c.root / "result")[0]
    preview = c("result", id, "--preview", "--out", c.root / "preview")[0]
verdict(
    NAME,
    code != 0
    and f"after {saved} saved iterations the fit is {status['state']}: {status['reason']}. "
    f"`result` exits with {code}, and `result --preview` with {preview}",
    f"the fit ends after {len(status['history']) - 1} iterations, with its result",
)
