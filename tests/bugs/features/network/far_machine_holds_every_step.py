"""A job runs on four machines. The packets of one then take 15 ms longer each way, and none is
lost. The job must leave that machine.

With `control` the packets take the same detour, with no delay. DELAY gives another, in ms."""

import contextlib
import os
import queue
import socket
import threading
import time

from cases.harness.hosts import lab, now, sh
from cases.tracks.kit import CONTROL, judge_pace, pace, quick_disks, running, tissue

SOL_PACKET, VNET_HDR, IGNORE_OUTGOING, RCVBUFFORCE = 263, 15, 23, 33
delay = 0.0


def tap(name):
    end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    end.setsockopt(SOL_PACKET, VNET_HDR, 1)
    end.setsockopt(SOL_PACKET, IGNORE_OUTGOING, 1)
    end.setsockopt(socket.SOL_SOCKET, RCVBUFFORCE, 64 << 20)
    end.bind((name, 3))
    return end


def take(end, line):
    while True:
        with contextlib.suppress(OSError):
            line.put((end.recv(1 << 17), now() + delay))


def give(end, line):
    while True:
        packet, due = line.get()
        if (wait := due - now()) > 0:
            time.sleep(wait)
        with contextlib.suppress(OSError):
            end.send(packet)


def detour(host):
    """Puts this script between the host and the bridge, since not every kernel has netem."""
    sh("ip", "link", "add", "near", "mtu", 9000, "type", "veth", "peer", "far", "mtu", 9000)
    sh("ip", "link", "set", "near", "master", "stbr", "up")
    sh("ip", "link", "set", "far", "up")
    sh("ip", "link", "set", f"stv{host}", "nomaster")
    a, b = tap("far"), tap(f"stv{host}")
    for source, target in ((a, b), (b, a)):
        line = queue.SimpleQueue()
        threading.Thread(target=take, args=(source, line), daemon=True).start()
        threading.Thread(target=give, args=(target, line), daemon=True).start()


with lab(4) as c:
    quick_disks(c)
    keepers = c.up()["keepers"]
    node = next(n for n in c.nodes if n not in keepers)
    detour(node)
    id = c.submit(tissue(c.root / "job.json", [96, 96, 48], [4, 3, 1], 1_000_000))
    nodes = running(c, id)["nodes"]
    assert node in nodes and len(nodes) > 2, nodes
    calm, _ = pace(c, id, 8)
    delay = 0.0 if CONTROL else float(os.environ.get("DELAY", "15")) / 1000
    judge_pace("tracks-3", c, id, calm, node)
