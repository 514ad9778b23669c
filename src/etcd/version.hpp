// Which etcd a node has, and the flags that differ between its releases.
#pragma once

#include <compare>
#include <string>
#include <string_view>
#include <vector>

namespace adhex::etcd {

struct Version {
  int major = 0;
  int minor = 0;
  int patch = 0;
  auto operator<=>(const Version&) const = default;
};

/// From what `etcd --version` prints. Throws a Failure for a release that could lose records.
Version parse_version(std::string_view printed);

/// What `parse_version` reads. It says it twice, so that no damage makes a release seem later.
std::string print_version(Version version);

/// etcd opens no folder of a later minor release. Throws a Failure that says so, if `folder` is
/// one by what that release `printed`.
void check_can_read(Version version, std::string_view printed, const std::string& folder);

/// Whether two outputs of `etcd --version` differ in one byte at most, as by damage. Builds of two
/// minor releases also differ in their commit or their Go.
bool is_same_build(std::string_view one, std::string_view other);

std::vector<std::string> flags_for(Version version);

}  // namespace adhex::etcd
