#include "etcd/version.hpp"

#include <algorithm>
#include <optional>
#include <regex>

#include "base/error.hpp"

namespace adhex::etcd {
namespace {

std::optional<Version> version_in(std::string_view printed) {
  const std::string text(printed.substr(0, 1000));
  std::smatch match;
  if (!std::regex_search(text, match,
                         std::regex(R"(etcd Version: (\d{1,4})\.(\d{1,4})\.(\d{1,4}))")))
    return std::nullopt;
  return Version{std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])};
}

}  // namespace

std::string print_version(Version version) {
  const std::string line =
      fmt::format("etcd Version: {}.{}.{}\n", version.major, version.minor, version.patch);
  return line + line;
}

void check_can_read(Version version, std::string_view printed, const std::string& folder) {
  const Version first = version_in(printed).value_or(version);
  const Version writer =
      std::min(first, version_in(printed.substr(printed.size() / 2)).value_or(first));
  if (Version{writer.major, writer.minor} <= version) return;
  fail(
      "{} is of etcd {}.{}, which is newer than this node's, {}.{}. Put that release beside adhex "
      "or on "
      "PATH. To move to the older one, take a backup with the newer, move every node's "
      "`records/member-*` away, and restore it",
      folder, writer.major, writer.minor, version.major, version.minor);
}

bool is_same_build(std::string_view one, std::string_view other) {
  const std::size_t same = std::ranges::mismatch(one, other).in1 - one.begin();
  return one.size() == other.size() &&
         (same == one.size() || one.substr(same + 1) == other.substr(same + 1));
}

Version parse_version(std::string_view printed) {
  const std::optional<Version> found = version_in(printed);
  if (!found) fail("`etcd --version` names no version: {:.200}", printed);
  const Version version = *found;
  // Earlier ones can't read the folder of a member that has known a learner: etcd's issue 12285.
  // The first three of 3.5 can skip a committed entry after a kill: its issue 13766.
  if (version < Version{3, 4, 14} || (version >= Version{3, 5} && version < Version{3, 5, 3})) {
    fail(
        "a lasting cluster needs etcd 3.4.14 or later, but not 3.5.0 to 3.5.2, and this is "
        "{}.{}.{}",
        version.major, version.minor, version.patch);
  }
  return version;
}

/// A peer may call from any of its machine's addresses, since the authority vouches for it.
/// A member keeps in memory the entries since its last snapshot, and 5,000 more. From 3.6 the first
/// flag has lost its prefix, and the second no longer decides that.
std::vector<std::string> flags_for(Version version) {
  if (version >= Version{3, 6}) return {"--peer-skip-client-san-verification"};
  return {"--experimental-peer-skip-client-san-verification", "--snapshot-count=1000",
          "--max-snapshots=2"};
}

}  // namespace adhex::etcd
