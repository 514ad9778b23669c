#include "os/tuning.hpp"

#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>

namespace adhex::os {

void limit_thread_stacks() {
  pthread_attr_t defaults;
  if (::pthread_getattr_default_np(&defaults) != 0) return;
  std::size_t bytes = 0;
  ::pthread_attr_getstacksize(&defaults, &bytes);
  ::pthread_attr_setstacksize(&defaults, std::min(bytes, most_stack_bytes));
  ::pthread_setattr_default_np(&defaults);
  ::pthread_attr_destroy(&defaults);
}

void tune_process_for_node() {
  rlimit descriptors{};
  if (::getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &descriptors);
  }

  // A paused node would never see that the process it belongs to has gone.
  ::prctl(PR_SET_PDEATHSIG, SIGCONT);

  // A log that nobody reads, or a file past its size limit, is an error to report, not an end.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

}  // namespace adhex::os
