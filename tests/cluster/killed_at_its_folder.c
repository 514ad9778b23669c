// Preloaded, it kills the program at the moment at which it has made its temporary folder.
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/stat.h>

int mkdir(const char* path, mode_t mode) {
  const int outcome = mkdirat(AT_FDCWD, path, mode);
  if (strstr(path, "/scratch/adhex-") != NULL) raise(SIGKILL);
  return outcome;
}

char* mkdtemp(char* pattern) { return mkdir(pattern, S_IRWXU) == 0 ? pattern : NULL; }
