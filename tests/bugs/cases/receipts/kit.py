"""What these cases share."""

import os
import time

from cases.crowd.kit import dense_run


def dense_gradient(shape, blocks, steps):
    job = {**dense_run(shape, blocks, steps), "kind": "gradient"}
    job["beat"][0]["observed"] = 10.0
    return job


def wait_for_release(c, id, limit):
    """The job's last status, and the seconds waited."""
    began = time.time()
    while not (status := c.one("status", id))["released"] and time.time() - began < limit:
        time.sleep(0.5)
    return status, time.time() - began


def signal_node(c, node, number):
    for pid in c.pids(node):
        os.kill(pid, number)
