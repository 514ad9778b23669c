#include "etcd/version.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace adhex::etcd {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> flags_of(const std::string& release) {
  return flags_for(
      parse_version("etcd Version: " + release + "\nGit SHA: none\nGo Version: go1.13.15\n"));
}

TEST(Version, EachReleaseGetsFlagsThatItKnows) {
  for (const char* release : {"3.4.14", "3.5.3", "3.5.30"}) {
    EXPECT_THAT(flags_of(release), Contains("--experimental-peer-skip-client-san-verification"));
  }
  for (const char* release : {"3.6.0", "3.7.0-rc.1", "3.10.2"}) {
    EXPECT_THAT(flags_of(release), testing::ElementsAre("--peer-skip-client-san-verification"));
  }
}

TEST(Version, NoFlippedBitMakesAFolderSeemNewer) {
  const std::string note = print_version({3, 4, 23});
  for (std::size_t bit = 0; bit < 8 * note.size(); ++bit) {
    std::string damaged = note;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_NO_THROW(check_can_read({3, 4, 23}, damaged, "it")) << damaged;
  }
  EXPECT_THROW(check_can_read({3, 4, 23}, print_version({3, 5, 9}), "it"), Failure);
}

TEST(Version, AnOlderEtcdOrAnotherProgramIsRefused) {
  for (const char* release : {"3.3.25", "3.4.13", "3.5.0", "3.5.2"}) {
    EXPECT_THAT([&] { flags_of(release); }, ThrowsMessage<Failure>(HasSubstr("3.4.14 or later")));
  }
  EXPECT_THAT([] { parse_version("no"); }, ThrowsMessage<Failure>(HasSubstr("names no version")));
}

}  // namespace
}  // namespace adhex::etcd
