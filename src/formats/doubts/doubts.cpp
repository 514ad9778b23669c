#include "formats/doubts/doubts.hpp"

#include <cstdlib>
#include <set>
#include <sstream>

#include "formats/job/section.hpp"
#include "formats/text.hpp"

namespace adhex::formats {

Accepted read_accepted(const Entry& accept) {
  std::set<std::string> names;
  const auto add = [&](const Entry& name) {
    names.insert(doubt_names()[name.choice(doubt_names())]);
  };
  std::ranges::for_each(accept.list(doubt_names().size()), add);
  const char* given = ::secure_getenv("ADHEX_ACCEPT");
  std::istringstream list(given != nullptr ? given : "");
  for (std::string item; std::getline(list, item, ',');) {
    const Json name = std::string(trimmed(item));
    if (name != "") add(Entry(&name, "ADHEX_ACCEPT"));
  }
  return {names.begin(), names.end()};
}

}  // namespace adhex::formats
