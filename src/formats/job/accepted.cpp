#include "formats/job/accepted.hpp"

#include <cstdlib>
#include <set>

#include "formats/job/section.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

const std::string& known(const Entry& name) { return doubt_names()[name.choice(doubt_names())]; }

}  // namespace

Accepted accepted_by_environment() {
  Accepted names;
  // It accepts a doubt for many jobs, without editing them. It is unset because a doubt stops a
  // likely mistake. Set it for a sweep whose doubt you have checked once. See journal/doubts.md.
  const char* given = ::secure_getenv("ADHEX_ACCEPT");
  for (const Json name : pieces_of(given != nullptr ? given : "", ", \t\r\n"))
    names.push_back(known(Entry(&name, "ADHEX_ACCEPT")));
  return names;
}

Accepted read_accepted(const Entry& accept) {
  // Accepting a doubt lets a job through that only looks like a slip; there is no figure for that.
  // It is off because such jobs mostly give wrong results, such as a front at 0.23 m/s for 0.59.
  // Accept one when you have weighed it, and all for synthetic benchmarks. See journal/doubts.md.
  const Accepted everywhere = accepted_by_environment();
  std::set<std::string> names(everywhere.begin(), everywhere.end());
  for (const Entry& name : accept.list(doubt_names().size())) names.insert(known(name));
  return {names.begin(), names.end()};
}

}  // namespace adhex::formats
