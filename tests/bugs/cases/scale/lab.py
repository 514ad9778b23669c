"""A throw-away local cluster with many researchers. ADHEX names the program."""

import re
import sys
import time

CONTROL = "control" in sys.argv[1:]


def users(c, count):
    """Their files."""
    files = [c.root / f"u{i}.toml" for i in range(count)]
    for file in files:
        c.one("user", "add", file.stem, "--out", file)
    return files


def sheet(file, more=""):
    """A gradient in 512 blocks whose tiles sleep, as Larchmont's do. It needs a few minutes of
    one core."""
    file.write_text(
        'kind="gradient"\n[grid]\nshape=[512,256,1]\nspacing=0.25\nblocks=[32,16,1]\n[time]\n'
        "dt=0.05\nsteps=16000\n"
        "[tissue]\nsigma_l=0.3\nsigma_t=0.1\n[[beat]]\nobserved=100.0\n"
        "stimulus=[{center=[2,2,0],radius=1.5,duration=2,amplitude=0.5}]\n" + more
    )
    return file


def logged(c, words):
    """How many lines of the nodes' logs have these words."""
    return sum(
        len(re.findall(words, (c.data(node).parent / "log").read_text())) for node in c.nodes
    )


def status(c, limit=10):
    """None if the cluster gives none."""
    code, lines = c("status", "--timeout", limit, limit=limit + 5)
    return lines[-1] if code == 0 else None


def until(test, limit):
    """What `test` gives, once it is true, or else None."""
    end = time.time() + limit
    while time.time() < end:
        if found := test():
            return found
        time.sleep(0.3)


def count(c, part, state):
    """How many of the "nodes" or "jobs" are in that state."""
    return sum(entry["state"] == state for entry in (status(c) or {}).get(part, []))


def verdict(name, failure, success):
    print(f"{name} FAILS: {failure}" if failure else f"{name} holds: {success}")
    sys.exit(1 if failure else 0)
