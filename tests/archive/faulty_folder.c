// Preloaded into adhex, it makes the files below $FAULTY_FOLDER fail as the link
// $FAULTY_FOLDER.fault says at that moment. That link points to one of these words:
//
//   read-only, full   no file can be made
//   hangs             opening anything waits until the link changes
//   a number N        the Nth sync, rename or removal of all processes never returns. A file
//                     that is being written loses its second half.
//                     $FAULTY_FOLDER.stalled is then made.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_faulty(const char* path) {
  const char* folder = getenv("FAULTY_FOLDER");
  return strncmp(path, folder, strlen(folder)) == 0 && path[strlen(folder)] == '/';
}

static char* beside(char* path, const char* suffix) {
  snprintf(path, PATH_MAX, "%s.%s", getenv("FAULTY_FOLDER"), suffix);
  return path;
}

static char* fault(char* word) {
  char path[PATH_MAX];
  const ssize_t length = readlink(beside(path, "fault"), word, 31);
  word[length < 0 ? 0 : length] = 0;
  return word;
}

/// Adds a byte to a file beside the folder, and returns how many it then has.
static long count(const char* suffix) {
  char path[PATH_MAX];
  const int file =
      (int)syscall(SYS_open, beside(path, suffix), O_WRONLY | O_CREAT | O_APPEND, 0600);
  const long size = write(file, "x", 1) == 1 ? lseek(file, 0, SEEK_CUR) : 0;
  close(file);
  return size;
}

static void stall_if_due(const char* path, int file) {
  char word[32];
  if (!is_faulty(path) || count("changes") != atol(fault(word))) return;
  struct stat status;
  const int is_written = fstat(file, &status) == 0 && S_ISREG(status.st_mode) &&
                         (fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY;
  if (is_written && ftruncate(file, status.st_size / 2)) abort();
  count("stalled");
  for (;;) pause();
}

static int open_faultily(int folder, const char* path, int flags, mode_t mode) {
  char word[32] = "";
  while (is_faulty(path) && strcmp(fault(word), "hangs") == 0) usleep(10000);
  errno = strcmp(word, "full") == 0 ? ENOSPC : strcmp(word, "read-only") == 0 ? EROFS : 0;
  return errno != 0 && (flags & O_CREAT) ? -1 : (int)syscall(SYS_openat, folder, path, flags, mode);
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return open_faultily(AT_FDCWD, path, flags, mode);
}

int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return open_faultily(folder, path, flags, mode);
}

int fsync(int file) {
  char link[32];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) > 0) stall_if_due(path, file);
  return (int)syscall(SYS_fsync, file);
}

int rename(const char* from, const char* to) {
  stall_if_due(to, -1);
  return (int)syscall(SYS_rename, from, to);
}

int unlink(const char* path) {
  stall_if_due(path, -1);
  return (int)syscall(SYS_unlink, path);
}
