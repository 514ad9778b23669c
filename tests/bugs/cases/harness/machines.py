"""Nodes in network namespaces, as in hosts.py, with several threads each and a trace of
what each has synced."""

import collections
import contextlib
import os
import re
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from cases.harness.hosts import ADHEX, KEEP, Lab, go_private, now, sh, until

# Appends a line to TRACE_FILE for each sync, rename and removal of a piece that has succeeded:
# "KIND BEGAN ENDED PATH [PATH]".
# The kind F is a piece that got its name, after which the folder's sync failed.
# While TRAP_FILE exists, the first node to have removed a member from etcd pauses just afterwards.
TRACE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static double now(void) {
  struct timespec t;
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
static int told(int code, char kind, double began, const char* path, const char* to) {
  static int file = -1;
  int saved = errno;
  char line[1200];
  if (code == 0 && (path = strstr(path, "/pieces-1"))) {
    if (file < 0)
      file = open(getenv("TRACE_FILE"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
    syscall(SYS_write, file, line,
            snprintf(line, sizeof line, "%c %.6f %.6f %s %s\n", kind, began, now(),
                     strrchr(path, '/') + 1, to ? strrchr(to, '/') + 1 : "-"));
  }
  return errno = saved, code;
}
static __thread char renamed[500];
static int synced(const char* call, int fd) {
  char link[40], path[500] = {0};
  double began = now();
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 499) < 0) path[0] = 0;
  int code = ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
  if (code != 0 && renamed[0]) told(0, 'F', began, renamed, 0);
  renamed[0] = 0;
  return told(code, 'S', began, path, 0);
}
int fsync(int fd) { return synced("fsync", fd); }
int fdatasync(int fd) { return synced("fdatasync", fd); }
int rename(const char* from, const char* to) {
  double t = now();
  strncpy(renamed, to, 499);
  return told(syscall(SYS_rename, from, to), 'R', t, from, to);
}
int unlink(const char* path) {
  double t = now();
  return told(syscall(SYS_unlink, path), 'U', t, path, 0);
}
int remove(const char* path) { return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1; }
int curl_easy_setopt(void* call, int option, void* value) {
  static __thread int removed;
  if (option == 10002) {  // CURLOPT_URL
    if (removed && syscall(SYS_unlink, getenv("TRAP_FILE")) == 0) raise(SIGSTOP);
    removed = strstr(value, "member/remove") != 0;
  }
  return ((int (*)(void*, int, ...))dlsym(RTLD_NEXT, "curl_easy_setopt"))(call, option, value);
}
"""
PIECE = re.compile(r"(?:precious|checkpoint)-(\d+)-(\d+)-(\d+)-(.+)-(\d+)=")
NEVER = 1e18


class Machines(Lab):
    def __init__(self, root, nodes, threads=2, memory=3072, env=None):
        self.threads, self.memory, self.env, self.network, self.peaks = (
            threads,
            memory,
            env or {},
            threading.RLock(),
            collections.Counter(),
        )
        super().__init__(root, nodes, disk_mib=768, shim=True)
        sh("cc", "-O1", "-shared", "-fPIC", "-xc", "-", "-o", root / "trace.so", text=TRACE)

    def mount(self, host):
        sh("mount", "-o", "loop,commit=600,discard", self.root / f"{host}.img", self.disk(host))

    def start(self, host, threads=None):
        setting = {
            "LD_PRELOAD": f"{self.root}/trace.so:{self.root}/shim.so",
            "FAULT_FILE": f"{self.root}/{host}.fault",
            "CLOCK_FILE": f"{self.root}/{host}.clock",
            "TRACE_FILE": f"{self.root}/{host}.trace",
            "TRAP_FILE": f"{self.root}/trap",
            **self.env,
        }
        if host in self.nodes[1::2]:
            setting["ADHEX_VECTORS"] = "avx2"  # the others take the best that they have
        words = [
            *self.enter(host),
            "env",
            *(f"{k}={v}" for k, v in setting.items()),
            ADHEX,
            "node",
            "--cluster",
            self.file,
            "--name",
            host,
            "--address",
            self.ip[host],
            "--data",
            self.data(host),
            "--threads",
            threads or self.threads,
            "--memory",
            f"{self.memory}MiB",
        ]
        with open(self.root / f"{host}.log", "a") as log:
            self.running[host] = subprocess.Popen(
                list(map(str, words)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def kill(self, *hosts, **options):
        for host in filter(self.alive, hosts):
            with contextlib.suppress(OSError, TypeError):
                peak = re.search(
                    r"VmHWM:\s*(\d+)", Path(f"/proc/{self.running[host].pid}/status").read_text()
                )[1]
                self.peaks[host] = max(self.peaks[host], int(peak) >> 10)
        super().kill(*hosts, **options)

    def rule(self, host, *rules):
        with self.network:
            super().rule(host, *rules)

    def pause_in_a_removal(self, begin, limit=10):
        """Calls `begin`, which makes a keeper leave. Returns the node that is then paused
        between two steps of the removal, if any."""

        def paused():
            return next(
                (
                    n
                    for n in self.nodes
                    if self.alive(n)
                    and ") T " in Path(f"/proc/{self.running[n].pid}/stat").read_text()
                ),
                None,
            )

        (trap := self.root / "trap").touch()
        begin()
        node = until(paused, limit, 0.01)
        trap.unlink(missing_ok=True)
        time.sleep(0.1)
        return node or paused()

    def asks_for_operator(self):
        """If a node says that too much is lost, a match whose first group is the node that it
        names. `status` tells only what the last node that it tried has said, so each is asked by
        itself."""

        def ask(node):
            only = (
                f'keepers = ["{node}"]\nnodes = [{{ name = "{node}", address = '
                f'"{self.ip[node]}:7460" }}]'
            )
            (file := self.root / f"only-{node}.toml").write_text(
                re.sub(r"keepers = .*?\n\]", only, self.file.read_text(), count=1, flags=re.S)
            )
            return self.spawn("status", "--timeout", 9, file=file)

        said = [process.communicate()[1] for process in [ask(node) for node in self.nodes]]
        return re.search(r"too much is lost.*? on (h\d+)", "\n".join(said))

    def set_clock(self, host, seconds):
        (self.root / "clock").write_text(str(seconds))
        (self.root / "clock").rename(self.root / f"{host}.clock")

    def forget_since(self, host, when):
        """Tells the trace that this disk has lost what it got after `when`."""
        with open(self.root / f"{host}.trace", "a") as trace:
            trace.write(f"L {when} {now()} - -\n")

    def pieces(self, host):
        try:
            return sorted(
                name for name in os.listdir(self.data(host) / "pieces-1") if name[0] != "."
            )
        except OSError:
            return []

    def copies(self):
        """How many disks have each piece just now."""
        return collections.Counter(name for node in self.nodes for name in self.pieces(node))

    def half_written(self):
        """Pieces of which some node has a file although its write failed. That file is no copy."""
        return {
            name
            for trace in self.root.glob("*.trace")
            for name in re.findall(r"^F \S+ \S+ (\S+)", trace.read_text(), re.M)
        }

    def stays(self):
        """For each piece, every (node, from, until) in which both its bytes and its name were
        synced on that node."""
        stays = collections.defaultdict(list)
        for node in self.nodes:
            flushed, named, held, trace = set(), {}, {}, self.root / f"{node}.trace"
            for kind, began, ended, name, to in (
                (x.split() for x in trace.read_text().splitlines()) if trace.exists() else []
            ):
                began, ended = float(began), float(ended)
                if kind == "S" and name == "pieces-1":
                    for piece in [p for p, at in named.items() if at <= began]:
                        del named[piece]
                        if piece not in held:
                            stays[piece].append(held.setdefault(piece, [node, ended, NEVER]))
                elif kind == "S":
                    flushed.add(name)
                elif kind == "R" and name in flushed:
                    flushed.remove(name)
                    named[to] = ended
                elif kind in "UL":
                    for piece in (
                        [name]
                        if kind == "U"
                        else [p for p, stay in held.items() if stay[1] >= began]
                    ):
                        named.pop(piece, None)
                        if piece in held:
                            held.pop(piece)[2] = ended
        return stays

    def items(self):
        """Each input piece, and each item of a save. `twice` is when the last of its blocks had
        first been synced on two machines at once, and `gone` when the first of them had left
        all."""

        def twice(stays):
            return min(
                (b[1] for a in stays for b in stays if a[0] != b[0] and a[1] <= b[1] < a[2]),
                default=NEVER,
            )

        items = collections.defaultdict(dict)
        for name, stays in self.stays().items():
            if found := PIECE.match(name):
                items[name.split("-")[0], *found.groups()[:4]].setdefault(found[5], []).extend(
                    stays
                )
            elif name.startswith("input"):
                yield {"what": "input", "name": name.split("@")[0], "twice": twice(stays)}
        for (worth, job, epoch, save, item), blocks in items.items():
            yield {
                "what": "item",
                "worth": worth,
                "id": job,
                "epoch": int(epoch),
                "save": int(save),
                "item": item,
                "blocks": len(blocks),
                "twice": max(map(twice, blocks.values())),
                "gone": min(max(s[2] for s in stays) for stays in blocks.values()),
            }


@contextlib.contextmanager
def machines(nodes, keep=KEEP, **options):
    """`keep` is a folder that gets the nodes' logs."""
    go_private()
    root, made = Path(tempfile.mkdtemp(prefix="pr-")), None
    sh(
        "mount", "-t", "tmpfs", "pr", root
    )  # under the disks' images, so that a sync waits for no other program's writes
    try:
        yield (made := Machines(root, nodes, **options))
    finally:
        if made:
            for host in list(made.frozen):
                made.freeze(host, False)
            made.kill(*made.running)
            for host in made.ip:
                subprocess.run(["umount", "-l", made.disk(host)], capture_output=True)
        for log in [*root.glob("*.log")] if keep else []:
            os.makedirs(keep, exist_ok=True)
            shutil.copy(log, keep)
        sh("umount", "-l", root)
        root.rmdir()
