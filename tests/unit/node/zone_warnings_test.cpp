// What `status` says of zones whose loss the others could not bear.
#include <gmock/gmock.h>

#include "leader/zone_warnings.hpp"

namespace adhex::leader {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// The machines are named 0, 1, ..., and each letter gives one's zone. The first are the keepers.
struct Racks {
  Racks(std::string_view zones, std::size_t keepers) {
    for (const char zone : zones) {
      const NodeName name = std::to_string(members.size());
      members.push_back(
          {.name = name, .machine = name, .state = Member::State::up, .zone = {zone}});
      if (records.keepers.size() < keepers) records.keepers.push_back(name);
    }
  }
  std::vector<std::string> warnings() const { return zone_warnings(members, records); }

  std::vector<Member> members;
  RecordsHealth records;
};

TEST(ZoneWarnings, CountOnlyKeepersThatCouldVote) {
  for (const bool is_down : {false, true}) {
    Racks racks("aabbcc", 5);
    EXPECT_THAT(racks.warnings(), IsEmpty());
    if (is_down) racks.members[0].state = Member::State::down;
    if (!is_down) racks.records.failing = {"0"};
    EXPECT_THAT(racks.warnings(), ElementsAre(HasSubstr("zone 'b' has 2 of the 4 working")));
  }
  Racks spread("abcde", 5);
  spread.records.failing = {"0"};
  EXPECT_THAT(spread.warnings(), IsEmpty());
}

TEST(ZoneWarnings, SayWhyJobsWaitForAWitness) {
  Racks racks("aba", 3);
  racks.records.failing = {"1"};
  EXPECT_THAT(racks.warnings(), Contains(HasSubstr("only one zone has a working keeper")));
  racks.members[1].defect = Defect::Kind::disk;
  EXPECT_THAT(racks.warnings(), Contains(HasSubstr("only one zone has a working keeper")));
}

TEST(ZoneWarnings, AskWhetherTheOthersCouldSave) {
  Racks racks("abcab", 3);
  racks.members[2].defect = Defect::Kind::disk;
  EXPECT_THAT(racks.warnings(), ElementsAre(HasSubstr("outside zone 'a' have room"),
                                            HasSubstr("outside zone 'b' have room")));
  racks.members[2].disk_fails = true;  // Its zone is not up, so two machines of one will do.
  EXPECT_THAT(racks.warnings(), IsEmpty());
  racks.members[4].state = Member::State::down;
  EXPECT_THAT(racks.warnings(), ElementsAre(HasSubstr("outside zone 'a' are up")));

  Racks four("abcd", 3);
  four.members[2].defect = Defect::Kind::disk;
  EXPECT_THAT(four.warnings(), IsEmpty());
}

}  // namespace
}  // namespace adhex::leader
