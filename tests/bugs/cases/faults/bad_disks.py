"""What these cases share. Needs cc."""

from cases.harness.hosts import sh

UNLISTABLE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
struct dirent* readdir(DIR* folder) {
  char path[300] = {0}, link[40];
  sprintf(link, "/proc/self/fd/%d", dirfd(folder));
  if (readlink(link, path, 299) > 0 && strstr(path, "/pieces-1")) return errno = EIO, NULL;
  return ((struct dirent* (*)(DIR*))dlsym(RTLD_NEXT, "readdir"))(folder);
}
"""


def start_unlistable(c, host):
    """Starts the node on a disk that gives EIO when its folder of pieces is listed."""
    sh("cc", "-shared", "-fPIC", "-xc", "-", "-o", c.root / "list.so", text=UNLISTABLE)
    (c.data(host) / "pieces-1").mkdir(parents=True, exist_ok=True)
    c.start(host, env={"LD_PRELOAD": c.root / "list.so"})
