"""While a long job of 256 blocks runs, a bit flips in one copy of an earlier result, and in one
of its input. With `long`, the other copies follow, 150 s apart."""

import sys
import time

from cases.harness.cluster import cluster, job
from cases.store.shop import CONTROL, field, pieces, until, verdict

LONG = "long" in sys.argv[1:]
PATIENCE = 150 if LONG else 200


def flip(file):
    sound = file.read_bytes()
    with open(file, "r+b") as opened:
        opened.seek(len(sound) // 4)
        opened.write(bytes([sound[len(sound) // 4] ^ 1]))
    return sound


def is_sound(file, sound):
    try:
        return file.read_bytes() == sound
    except OSError:
        return False


with cluster(3) as c:
    began = time.time()
    old = c.one("submit", job(c.root / "old.toml", sigma=field(c.root / "sigma.npy", (12, 10, 8))))[
        "id"
    ]
    c.one("result", old, "--out", c.root / "before")
    assert until(lambda: all(len(files) == 3 for files in pieces(c).values()), 90), (
        "no third copies"
    )
    victims = [next(iter(pieces(c, start).values())) for start in (f"precious-{old}-", "input-")]
    if not CONTROL:
        running = c.one(
            "submit", job(c.root / "long.toml", "forward", (64, 64, 16), 5_000_000, (8, 8, 4))
        )["id"]
    time.sleep(max(0, began + 45 - time.time()))
    waits, most = [], 0
    for copy in range(3 if LONG else 1):
        flipped, since = [(files[copy], flip(files[copy])) for files in victims], time.time()
        while not all(is_sound(*one) for one in flipped) and time.time() < since + PATIENCE:
            most = max(most, len(pieces(c)))
            time.sleep(1)
        waits.append((sum(not is_sound(*one) for one in flipped), round(time.time() - since)))
    seen = ""
    if not CONTROL:
        status = c.one("status", running)
        seen = f"; the other job is {status['state']}, and saved step {status['saved_step']}"
    code, _ = c("result", old, "--out", c.root / "after")
    failure = None
    if code != 0 or any(left for left, _ in waits):
        failure = (
            f"(damaged copies left, after seconds) were {waits}, with at most {most} small "
            f"pieces in the cluster; `result` exits with {code}{seen}"
        )
verdict(
    "running_job_stops_the_scrub",
    failure,
    f"(damaged copies left, after seconds) were {waits}{seen}",
)
