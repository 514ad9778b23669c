"""A coarse fit works out its trust from five or more coarse gradients. A node dies each time
that 60% of that work has been done. With a save after each gradient, two such rounds are enough.
The fit must end within three."""

import time

import numpy as np
from cases.harness.cluster import cluster
from cases.recovery.tools import ENDED, Work, job, now, restart, result, verdict, wait

with cluster(4) as c:
    shape = (128, 128, 24)
    x, y, _ = np.indices(shape) / 4
    np.save(c.root / "truth.npy", 0.25 * (1 - 0.7 * np.exp(-((x - 11) ** 2 + (y - 20) ** 2) / 12)))
    path = job(c.root / "job.toml", "forward", shape, 2400, (1, 1, 1))
    text = path.read_text()
    path.write_text(
        text.replace("sigma_l=0.3", 'sigma_l="truth.npy"').replace("observed=10.0\noffset=0\n", "")
    )
    c.one("result", c.one("submit", path)["id"], "--out", c.root / "truth")
    path.write_text(
        text.replace('"forward"', '"fit"').replace("10.0", '"truth/activation_0.npy"')
        + '[fit]\nparameters=["sigma_l"]\nbounds={sigma_l=[0.03,0.4]}\niterations=3\n'
        "coarse=2\npinned=true\n"
    )

    id, began, clock = c.one("submit", path)["id"], {}, Work(c)
    furthest, submitted = 0, now()
    while (s := wait(c, id, lambda s: True, 20))["state"] not in ENDED:
        furthest = max(furthest, s["evaluation"])
        if s["phase"] == "coarse":
            began.setdefault(s["evaluation"], (clock(), now()))
    last = max(began)
    work, seconds, calm = clock() - began[last][0], now() - began[last][1], result(c, id)
    # The trust comes after the search, the final run and the trial of a weak stimulus.
    assert (
        work > 0.6
        and last == furthest >= calm["history"][-1]["evaluations"]
        and calm["history"][-1]["coarse_evaluations"] >= 32
    ), calm["history"][-1]

    id, kills, limit = c.one("submit", path)["id"], 0, 80 + 3 * (now() - submitted)
    s = wait(c, id, lambda s: s["phase"] == "coarse" and s["evaluation"] >= last, limit)
    assert s["state"] not in ENDED and s["evaluation"] == last, s
    start = clock()
    while s["state"] not in ENDED and kills < 3:
        end = now() + 3 * seconds + 5
        while clock() - start < 0.6 * work and now() < end:
            time.sleep(0.01)
        kills += 1
        c.kill(victim := s["nodes"][0])
        start = clock()
        restart(c, victim)
        s = wait(c, id, lambda t, s=s: t["epoch"] > s["epoch"] and t["nodes"], 40)
    same = s["state"] == "done" and result(c, id)["digest"] == calm["digest"]
verdict(
    same,
    f"the trust takes {work:.1f} core-seconds; after {kills} faults, each {0.6 * work:.1f} into "
    f"it, the fit is {s['state']}, "
    f"and its save is in evaluation {s['saved_evaluation']} ({s['saved_phase']}), where the "
    f"trust follows evaluation {last - 1}",
)
