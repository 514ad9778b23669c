"""A throw-away cluster with each node in a network namespace. ADHEX names the program.

Needs root, iproute2, nftables, util-linux, e2fsprogs and cc. The script that imports this runs
again in private network, mount and process namespaces. So no packet can leave them, and every
process, link and mount ends with the script."""

import array
import contextlib
import fcntl
import hashlib
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ADHEX, now = os.environ["ADHEX"], time.monotonic
KEEP = os.environ.get("KEEP")

# Makes a node's calls on its pieces fail or wait, as the file FAULT_FILE says: "CALL ERRNO PERCENT
# MILLISECONDS". The call "read" is pread, by which a node reads its files.
# It also adds the seconds in the file CLOCK_FILE, if that is set, to the wall clock. SKIP_FSYNC
# plants a bug, for the checker to catch.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static int fails(const char* call, int fd) {
  char text[300] = {0}, link[40], calls[40];
  int saved = errno, error, percent, wait;
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, text, 299) < 0 || !strstr(text, "/pieces-1")) return errno = saved, 0;
  for (int waited = 0;; waited += 20) {
    int file = open(getenv("FAULT_FILE"), O_RDONLY);
    memset(text, 0, sizeof text);
    if (file >= 0) syscall(SYS_read, file, text, 99), close(file);
    if (sscanf(text, "%39s %d %d %d", calls, &error, &percent, &wait) != 4 || !strstr(calls, call))
      return errno = saved, 0;
    if (waited >= wait)
      return error && rand() % 100 < percent ? (errno = error, 1) : (errno = saved, 0);
    usleep(20000);
  }
}
ssize_t pread(int fd, void* to, size_t n, off_t at) {
  return fails("read", fd) ? -1 : syscall(SYS_pread64, fd, to, n, at);
}
ssize_t write(int fd, const void* from, size_t n) {
  return fails("write", fd) ? -1 : syscall(SYS_write, fd, from, n);
}
int fsync(int fd) {
  return getenv("SKIP_FSYNC") ? 0 : fails("fsync", fd) ? -1 : syscall(SYS_fsync, fd);
}
int clock_gettime(clockid_t clock, struct timespec* t) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int code = real(clock, t), file = clock == CLOCK_REALTIME && getenv("CLOCK_FILE")
                                        ? open(getenv("CLOCK_FILE"), O_RDONLY)
                                        : -1;
  char text[30] = {0};
  if (file >= 0) syscall(SYS_read, file, text, 29), close(file), t->tv_sec += atoll(text);
  return code;
}
// A timer that is due at once is set to the absolute time of 1 ns, which libfaketime would move
// into the future.
int timerfd_settime(int fd, int flags, const struct itimerspec* to, struct itimerspec* old) {
  static int (*next)(int, int, const struct itimerspec*, struct itimerspec*);
  if (!next) next = dlsym(RTLD_NEXT, "timerfd_settime");
  return flags && !to->it_value.tv_sec && to->it_value.tv_nsec == 1
             ? syscall(SYS_timerfd_settime, fd, flags, to, old)
             : next(fd, flags, to, old);
}
time_t time(time_t* to) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return to ? *to = t.tv_sec : t.tv_sec;
}
int gettimeofday(struct timeval* to, void* zone) {
  struct timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  TIMESPEC_TO_TIMEVAL(to, &t);
  return 0;
}
"""


def sh(*words, text=None):
    done = subprocess.run(list(map(str, words)), input=text, text=True, capture_output=True)
    assert done.returncode == 0, (words, text, done.stderr)
    return done.stdout


def until(test, limit, pause=0.25):
    """The first true value of test(), or None after `limit` seconds."""
    end = now() + limit
    while not (value := test()) and now() < end:
        time.sleep(pause)
    return value or None


def job(
    folder,
    kind="gradient",
    shape=(12, 10, 8),
    steps=120,
    blocks=(2, 2, 1),
    seed=1,
    iterations=4,
    resources="",
):
    folder, rng = Path(folder), random.Random(seed)
    folder.mkdir(parents=True)
    head = (
        f"{{'descr': '<f8', 'fortran_order': False, 'shape': {tuple(shape)}, }}".ljust(117) + "\n"
    )
    for name, low, span in (("s", 0.2, 0.1), ("o", 2, 10)):
        values = array.array(
            "d", (low + span * rng.random() for _ in range(shape[0] * shape[1] * shape[2]))
        )
        (folder / f"{name}.npy").write_bytes(
            b"\x93NUMPY\x01\x00" + struct.pack("<H", len(head)) + head.encode() + values.tobytes()
        )
    (folder / "job.toml").write_text(
        f'kind="{kind}"\n[grid]\nshape={list(shape)}\nspacing=0.25\nblocks={list(blocks)}\n'
        f"[time]\ndt=0.03\nsteps={steps}\n"
        '[tissue]\nsigma_l="s.npy"\nsigma_t=0.1\nfibres=[1,0.5,0.3]\n[[beat]]\nobserved="o.npy"\n'
        "stimulus=[{center=[1,1,1],radius=1.2,duration=2,amplitude=0.5}]\n"
        f'[fit]\nparameters=["sigma_l"]\nbounds={{sigma_l=[0.05,0.4]}}\niterations={iterations}\n'
        f"[resources]\n{resources}\n"
    )
    return folder / "job.toml"


class Lab:
    """Hosts h0, h1, ... run nodes of the same names. Clients run on the hosts ca and cb."""

    def __init__(self, root, nodes, disk_mib=0, shim=False):
        self.root, self.disk_mib, self.shim = root, disk_mib, shim
        self.ip, self.running, self.rules, self.frozen, self.words = {}, {}, {}, set(), {}
        self.nodes, self.file = [f"h{i}" for i in range(nodes)], root / "c/cluster.toml"
        sh("ip", "link", "set", "lo", "up")
        sh("ip", "link", "add", "stbr", "mtu", 9000, "up", "type", "bridge")
        if shim:
            sh("cc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", root / "shim.so", text=SHIM)
        for host in ["ca", "cb", *self.nodes]:
            self.add_host(host)
        self.init(self.file.parent)
        # As `cluster up` does, so that the jobs are numbered from 1.
        (self.data("h0") / "records").mkdir(parents=True)
        (self.data("h0") / "records/first-start").touch()

    def init(self, folder):
        self.one("cluster", "init", "--hosts", ",".join(self.nodes), "--dir", folder)
        text = (folder / "cluster.toml").read_text()
        for node in self.nodes:
            text = text.replace(f"{node}:7460", f"{self.ip[node]}:7460")
        (folder / "cluster.toml").write_text(text)

    def add_host(self, host):
        self.ip[host] = f"10.91.0.{len(self.ip) + 1}"
        sh(
            "ip",
            "-batch",
            "-",
            text=f"netns add st{host}\nlink add stv{host} mtu 9000 master stbr up type veth peer "
            f"name st0 mtu 9000 netns st{host}\n",
        )
        self.on(
            host,
            "ip",
            "-batch",
            "-",
            text=f"addr add {self.ip[host]}/24 dev st0\nlink set st0 up\nlink set lo up\n",
        )
        self.disk(host).mkdir(parents=True)
        if self.disk_mib and host[0] != "c":
            sh(
                "mkfs.ext4",
                "-q",
                "-m0",
                "-b4096",
                "-Elazy_itable_init=0,lazy_journal_init=1",
                self.root / f"{host}.img",
                f"{self.disk_mib}M",
            )
            self.mount(host)
        return host

    def enter(self, host):
        return ["nsenter", f"--net=/run/netns/st{host}"]

    def on(self, host, *words, text=None):
        return sh(*self.enter(host), *words, text=text)

    def disk(self, host):
        return self.root / "disks" / host

    def data(self, host):
        return self.disk(host) / "data"

    def log(self, host):
        return (self.root / f"{host}.log").read_text(errors="replace")

    def pieces(self, host):
        return sorted(p.name for p in self.data(host).glob("pieces-1/*") if p.stat().st_size)

    # Nodes

    def start(self, host, name=None, file=None, before=(), env=None, memory="1GiB"):
        more = (
            {
                "LD_PRELOAD": str(self.root / "shim.so"),
                "FAULT_FILE": str(self.root / f"{host}.fault"),
            }
            if self.shim
            else {}
        )
        words = [
            ADHEX,
            "node",
            "--cluster",
            file or self.file,
            "--name",
            name or host,
            "--address",
            self.ip[host],
            "--data",
            self.data(host),
            "--threads",
            1,
            "--memory",
            memory,
        ]
        setting = [f"{k}={v}" for k, v in {**more, **(env or {})}.items()]
        with open(self.root / f"{host}.log", "a") as log:
            self.running[host] = subprocess.Popen(
                list(map(str, [*self.enter(host), *before, "env", *setting, *words])),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def alive(self, host):
        return host in self.running and self.running[host].poll() is None

    def pids(self, host):
        """The node's process, then its etcd's."""
        pid = self.running[host].pid
        with contextlib.suppress(OSError):
            if self.alive(host):
                return [pid] + [
                    int(c)
                    for t in Path(f"/proc/{pid}/task").iterdir()
                    for c in (t / "children").read_text().split()
                ]
        return [pid] if self.alive(host) else []

    def kill(self, *hosts, number=signal.SIGKILL):
        for pid in [
            p for h in hosts for p in self.pids(h)[: 1 if number == signal.SIGTERM else None]
        ]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            for host in hosts:
                self.running[host].wait()

    def whole(self, nodes=None, keepers=None, **options):
        """The status, if it shows these nodes up and this many keepers, with no warning about
        either."""
        s, nodes = self.status(**options), nodes or self.nodes
        keepers = keepers or (5 if len(nodes) >= 16 else 3 if len(nodes) >= 3 else 1)
        good = (
            s
            and set(nodes) <= {n["name"] for n in s["nodes"] if n["state"] == "up"}
            and len(s["keepers"]) == keepers
        )
        return (
            s
            if good
            and not [
                w
                for w in s["warnings"]
                if "false suspicions" not in w and "Three machines" not in w
            ]
            else None
        )

    def up(self):
        for node in self.nodes:
            self.start(node)
        status = until(self.whole, 60)
        assert status, "the cluster did not start"
        return status

    # Clients

    def spawn(self, *words, at="ca", file=None):
        env = {**os.environ, "ADHEX_CLUSTER": str(file or self.file), "TMPDIR": str(self.root)}
        return subprocess.Popen(
            [*self.enter(at), ADHEX, *map(str, words), "--json"],
            env=env,
            text=True,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    def __call__(self, *words, limit=60, **options):
        """The start, the exit code (None after `limit` seconds), the JSON lines and the end of
        stderr."""
        start, process = now(), self.spawn(*words, **options)
        try:
            (out, err), code = process.communicate(timeout=limit), process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            (out, err), code = process.communicate(), None
        return {
            "t0": start,
            "rc": code,
            "out": [
                json.loads(x) for x in out.splitlines() if x.startswith("{") and x.endswith("}")
            ],
            "err": err[-300:],
        }

    def one(self, *words, **options):
        reply = self(*words, **options)
        assert reply["rc"] == 0, (words, reply)
        return reply["out"][-1] if reply["out"] else None

    def status(self, *id, limit=5, **options):
        reply = self("status", *id, "--timeout", 3, limit=limit, **options)
        return reply["out"][0] if reply["rc"] == 0 else None

    def submit(self, path, *words, **options):
        return self.one("submit", path, *words, **options)["id"]

    def written(self, *words, **options):
        """Runs a command that writes a result, and hashes the arrays and losses."""
        out = Path(tempfile.mkdtemp(dir=self.root)) / "out"
        reply = self(*words, "--out", out, **options)
        files = sorted(out.glob("*"))
        if reply["rc"] == 0:
            r = json.loads((out / "result.json").read_text())
            arrays = b"".join(f.name.encode() + f.read_bytes() for f in files if f.suffix == ".npy")
            reply.update(
                out=[],
                err="",
                bits=hashlib.sha256(
                    arrays + repr((r["loss"], [h["loss"] for h in r["history"]])).encode()
                ).hexdigest(),
                receipt=r["receipt"],
                saved=r["saved"],
                recoveries=[x["cause"] for x in r["recoveries"]],
            )
        shutil.rmtree(out.parent)
        return {**reply, "files": len(files)}

    def result(self, id, **options):
        return self.written("result", id, **options)

    def calm(self, path):
        return self.written("run", path, "--threads", 1, limit=300)

    # The network. Each rule is on what a host receives from others.

    def rule(self, host, *rules):
        self.rules[host] = [*self.rules.get(host, []), *rules] if rules else []
        body = "\n".join(f"iifname st0 {r}" for r in self.rules[host])
        self.on(
            host,
            "nft",
            "-f",
            "-",
            text=f"flush ruleset\ntable ip st {{\nchain st {{\ntype filter hook input priority 0\n"
            f"{body}\n}}\n}}\n",
        )

    def cut(self, senders, receivers, what="drop", both=True):
        for host in receivers:
            self.rule(host, f"ip saddr {{ {', '.join(self.ip[s] for s in senders)} }} {what}")
        if both:
            self.cut(receivers, senders, what, both=False)

    def heal(self):
        for host in [h for h, rules in self.rules.items() if rules]:
            self.rule(host)

    # Disks. The first needs `shim`, and the others `disk_mib`.

    def fail(self, host, calls="", errno=0, percent=100, wait_ms=0):
        (self.root / "fault").write_text(f"{calls} {errno} {percent} {wait_ms}" if calls else "")
        (self.root / "fault").rename(self.root / f"{host}.fault")

    def mount(self, host):
        sh("mount", "-o", "loop,commit=600", self.root / f"{host}.img", self.disk(host))

    def cut_disk(self, host):
        """EXT4_IOC_SHUTDOWN: all that was not synced is lost, and every call fails until
        remount()."""
        folder = os.open(self.disk(host), os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
        os.close(folder)

    def remount(self, host):
        assert until(
            lambda: (
                subprocess.run(["umount", self.disk(host)], capture_output=True).returncode == 0
            ),
            10,
        ), "busy"
        self.mount(host)

    def freeze(self, host, on=True):
        """Every write waits, as on a hung disk."""
        self.frozen.add(host) if on else self.frozen.discard(host)
        sh("fsfreeze", "-f" if on else "-u", self.disk(host))

    def fill(self, host, leave_mib=0):
        space = os.statvfs(self.disk(host))
        subprocess.run(
            [
                "fallocate",
                "-l",
                str(max(4096, space.f_bavail * space.f_frsize - (leave_mib << 20))),
                self.disk(host) / "filler",
            ],
            capture_output=True,
        )

    def unfill(self, host):
        (self.disk(host) / "filler").unlink(missing_ok=True)


def go_private():
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-u",
                *sys.argv,
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.makedirs("/run/netns", exist_ok=True)
    sh("mount", "-t", "tmpfs", "st", "/run/netns")


@contextlib.contextmanager
def lab(nodes=3, keep=KEEP, **options):
    """`keep` is a folder that gets the nodes' logs."""
    go_private()
    root, made = Path(tempfile.mkdtemp(prefix="st-")), None
    try:
        yield (made := Lab(root, nodes, **options))
    finally:
        if made:
            for host in list(made.frozen):
                made.freeze(host, False)
            made.kill(*made.running)
            for host in made.ip:
                subprocess.run(["umount", "-l", made.disk(host)], capture_output=True)
        for log in root.glob("*.log") if keep else []:
            os.makedirs(keep, exist_ok=True)
            shutil.copy(log, keep)
        shutil.rmtree(root, ignore_errors=True)
