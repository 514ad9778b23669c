"""What these cases share, beside harness/hosts.py. They need root."""

import json
import sys
import time

from cases.harness.hosts import now, sh, until

CONTROL = "control" in sys.argv[1:]


def verdict(name, holds, words):
    print(f"{name} {'holds' if holds else 'FAILS'}: {words}")
    sys.exit(0 if holds else 1)


def quick_disks(c):
    """So that no pace depends on what else uses this machine's disk."""
    for node in c.nodes:
        sh("mount", "-t", "tmpfs", "-o", "size=2g", "quick", c.disk(node))


def tissue(path, shape, blocks, steps, beats=({},), kind="forward", **tables):
    pulse = {"center": [1, 1, 0], "radius": 1.5, "duration": 2, "amplitude": 0.5}
    job = {
        "kind": kind,
        "accept": ["all"],
        "grid": {"shape": shape, "spacing": 0.25, "blocks": blocks},
        "time": {"dt": 0.05, "steps": steps, "dense": True},
        "tissue": {"sigma_l": 0.3, "sigma_t": 0.1},
        "beat": [{"stimulus": [pulse], **beat} for beat in beats],
        **tables,
    }
    path.write_text(json.dumps(job))
    return path


def submit_spread(c, path, nodes):
    """With so little memory that this small stand-in needs a node for each block."""
    memory = c.one("check", path)["least_memory"] / nodes
    job = json.loads(path.read_text())
    for _ in range(20):
        memory *= 1.15
        job.setdefault("resources", {})["memory_per_node"] = int(memory)
        path.write_text(json.dumps(job))
        if (sent := c("submit", path))["rc"] != 2:
            break
    assert sent["rc"] == 0, sent
    return sent["out"][0]["id"]


def running(c, id):
    said = until(lambda: (s := c.status(id)) and s["step"] and s, 60)
    assert said, "the job does not run"
    return said


def pace(c, id, seconds):
    """The job's steps in a second, and its status at the end."""
    first, began = running(c, id), now()
    time.sleep(seconds)
    last = running(c, id)
    return abs(last["step"] - first["step"]) / (now() - began), last


def said_of(c, node):
    whole = c.status(limit=15) or {"nodes": [], "warnings": None}
    said = [(n["state"], n["note"]) for n in whole["nodes"] if n["name"] == node]
    return f"status says {said} of {node}, and warns {whole['warnings']}"


def judge_pace(name, c, id, calm, node):
    """Within a minute, the job must get back to a third of its pace for 20 s."""
    shares = []
    for _ in range(6):
        steps, s = pace(c, id, 10)
        shares.append(steps / calm)
        if holds := len(shares) > 1 and min(shares[-2:]) > 1 / 3:
            break
    verdict(
        name,
        holds,
        f"of {calm:.0f} steps a second the job kept {', '.join(f'{x:.0%}' for x in shares)}. It "
        f"is in epoch {s['epoch']} on {s['nodes']}; {said_of(c, node)}",
    )
