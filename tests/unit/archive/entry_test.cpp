#include "archive/entry.hpp"

#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "control/stored.hpp"

namespace adhex::archive {
namespace {

using Kind = ArchiveError::Kind;

const Stamp stamp{{Rank::Stage::progress, 1234567, 2, 3, 4, 5}, {6, 0xabcdef01}, 7};

Bytes sealed(std::uint32_t format, std::uint32_t record_format) {
  const Bytes envelope =
      encode(std::tuple(format, record_format, encode(Entry{"key", stamp, Progress()})));
  const Bytes sum = Bytes::adopt(std::vector{checksum(envelope.view())});
  return Bytes::copy(std::string(envelope.view()) + std::string(sum.view()));
}

std::optional<Kind> fault_of(const Bytes& object) {
  const auto found = from_object(object, "key", stamp);
  const auto* error = std::get_if<ArchiveError>(&found);
  return error != nullptr ? std::optional(error->kind) : std::nullopt;
}

TEST(Entry, EveryCutAndEveryFlippedBitIsFound) {
  const Bytes whole = sealed(entry_format, control::record_format);
  ASSERT_EQ(fault_of(whole), std::nullopt);
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string flipped(whole.view());
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(fault_of(Bytes::copy(flipped)), Kind::damaged);
    EXPECT_EQ(fault_of(whole.slice(0, bit / 8)), Kind::damaged);
  }
}

/// It would be replaced if it counted as damaged.
TEST(Entry, OneOfALaterFormatMakesTheArchiveUnusable) {
  EXPECT_EQ(fault_of(sealed(entry_format + 1, control::record_format)), Kind::unusable);
  EXPECT_EQ(fault_of(sealed(entry_format, control::record_format + 1)), Kind::unusable);
}

TEST(Entry, OtherNumericsOrAnotherVersionOfTheModelMakeAnotherJob) {
  Job job;
  std::set<std::string> keys{key_of(job)};
  ++job.numerics;
  keys.insert(key_of(job));
  job.problem.model_version = "other";
  keys.insert(key_of(job));
  job.problem.sleeps = !job.problem.sleeps;
  keys.insert(key_of(job));
  EXPECT_EQ(keys.size(), 4U);
}

TEST(ObjectName, OnlyOurOwnParse) {
  EXPECT_EQ(ObjectName::parse(stamp.entry_name()).value().kind, ObjectName::Kind::entry);
  EXPECT_EQ(ObjectName::parse(stamp.entry_name() + "~").value().kind, ObjectName::Kind::other);
  EXPECT_EQ(ObjectName::parse(stamp.pack_name(3, 4)).value().stamp, stamp);
  for (const std::string& name :
       std::vector<std::string>{stamp.text(), "x" + stamp.entry_name(), "result-1.entry", ""})
    EXPECT_FALSE(ObjectName::parse(name)) << name;
}

}  // namespace
}  // namespace adhex::archive
