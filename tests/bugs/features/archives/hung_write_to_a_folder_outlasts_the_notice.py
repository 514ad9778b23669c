"""A Python program runs a fit whose archive is a folder. Its large writes hang, while it can
be listed. SIGTERM comes 2 s after the first has hung. The preview must be written within the 30 s
that Slurm allows at a preemption. In the control the listings hang too. Needs cc."""

import os
import subprocess
import sys
import time

import numpy as np
from cases.known.kit import scratch
from cases.network.net import verdict
from cases.outside.kit import CONTROL, evaluations, wait, write_fit

# Once the file `hang` exists, a large write to the archive makes the file `hung`, and never ends.
HANG = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang_after(const char* flag, int fd) {
  char link[40], path[500] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  int saved = errno;
  if (!access(flag, F_OK) && readlink(link, path, 499) > 0 && strstr(path, "/archive"))
    for (close(creat(FOLDER "/hung", 0600));;) sleep(1);
  errno = saved;
}
ssize_t write(int fd, const void* from, size_t n) {
  if (n > 65536) hang_after(FOLDER "/hang", fd);
  return syscall(SYS_write, fd, from, n);
}
struct dirent* readdir(DIR* folder) {
  if (LISTINGS) hang_after(FOLDER "/hung", dirfd(folder));
  return ((struct dirent * (*)(DIR*)) dlsym(RTLD_NEXT, "readdir"))(folder);
}
"""
PROGRAM = 'import adhex; adhex.run("job.json", nodes=3, threads=1, archive="archive")'
SHAPE = (144, 96, 64)

with scratch() as folder, (folder / "log").open("w") as log:
    words = ["cc", "-shared", "-fPIC", f'-DFOLDER="{folder}"', f"-DLISTINGS={CONTROL:d}", "-xc"]
    subprocess.run([*words, "-", "-o", folder / "hang.so"], input=HANG, text=True, check=True)
    x, y, z = 0.25 * np.indices(SHAPE)
    noise = np.random.default_rng(0).normal(0, 0.1, SHAPE)
    np.save(folder / "times.npy", np.hypot(x / 0.5, np.hypot(y, z) / 0.3) + noise)
    np.save(folder / "guess.npy", 0.25 + noise / 100)
    write_fit(folder, steps=240, tissue={"sigma_l": "guess.npy", "sigma_t": 0.1})
    words = [sys.executable, "-c", PROGRAM]
    env = os.environ | {"LD_PRELOAD": str(folder / "hang.so"), "TMPDIR": str(folder)}
    run = subprocess.Popen(words, cwd=folder, env=env, stdout=log, stderr=log)
    try:
        assert wait(lambda: evaluations(folder.glob("archive/*/*")) >= 2, 600)
        (folder / "hang").touch()
        assert wait((folder / "hung").exists, 200)
        time.sleep(2)
        assert run.poll() is None
        run.terminate()
        told = time.time()
        has = wait(lambda: list(folder.glob("*/result.json")), 120)
        took = time.time() - told
    finally:
        run.kill()
        run.wait()
        print((folder / "log").read_text()[-900:])
verdict(has and took < 30, f"{took:.0f} s after SIGTERM there is {'a' if has else 'no'} preview")
