"""The archive's furthest state is damaged, so a run resumes from the one before. Then the leader is
killed, and later the run is told to end. The next run must take up the state that this one
names."""

import re
import signal

from cases.harness.cluster import cluster
from cases.suspects.kit import CONTROL, archived_run, has_saved_beat, survey, until, verdict


def run_to(beat, kills_leader=False):
    """What the run took from the archive, and what it says that the archive has at its end."""
    process, id = archived_run(c, job)
    taken = c.until(id, has_saved_beat(0))["archive"]["taken_up"]
    if kills_leader:
        c.kill(c.one("status")["leader"])
    c.until(id, has_saved_beat(beat))
    process.send_signal(signal.SIGTERM)
    return taken, re.search(r'Its archive has ([^".\n]*)', "".join(process.communicate()))[1]


def entries():
    return sorted(c.root.glob("archive/*/progress-*.entry"))


def beats():
    return [int(entry.name.split("-")[3]) for entry in entries()]


with cluster() as c:
    job = survey(c.root / "job", beats=64, side=280, apart=30)
    process, id = archived_run(c, job, "--archive-every=15")
    assert until(lambda: len(at := beats()) == 2 and at[1] > at[0] + 2, 120)
    process.kill()
    c.one("cancel", id)
    furthest = entries()[-1]
    furthest.write_bytes(furthest.read_bytes()[:-1])
    first, last = beats()
    _, said = run_to(first + 1, kills_leader=not CONTROL)
    print(f"the sound state is in beat {first}, and the damaged one in beat {last}")
    taken, _ = run_to(0)
verdict(taken != said, f"a run said that the archive has '{said}', and the next took up '{taken}'")
