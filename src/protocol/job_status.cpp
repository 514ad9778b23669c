#include "protocol/job_status.hpp"

namespace adhex {

std::string_view name_of(JobState state) {
  switch (state) {
    case JobState::queued:
      return "queued";
    case JobState::running:
      return "running";
    case JobState::done:
      return "done";
    case JobState::refused:
      return "refused";
    case JobState::cancelled:
      return "cancelled";
  }
  return "unknown";
}

}  // namespace adhex
