// No result unless every owned cell got each contribution exactly once, and none from the wrong
// step or direction. Each fault is tried in each of the 26 directions, around the middle block.
#include <gtest/gtest.h>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "worker/router.hpp"

namespace adhex::testing {
namespace {

using halo::Message;
using halo::Pass;
using Parcels = std::vector<halo::Message>;

constexpr BlockId middle = 13;
constexpr Box directions{{-1, -1, -1}, {2, 2, 2}};
const Scene scene{.grid = {{6, 6, 6}, {0.4, 0.4, 0.4}}, .steps = 44};

const Digest& clean_digest() {
  static const Digest digest = outcome_of(scene).digest;
  return digest;
}

/// Lets `tamper` at a block's message to the middle block, which has one parcel, at step 20.
/// `earlier` are the parcels that the middle block was sent before. Stops after `times`.
void tap(Rig& rig, Index direction, Pass pass, int times, int& count,
         const std::function<void(Parcels& message, const Parcels& earlier)>& tamper) {
  rig.world.network.tap = [=, &count, earlier = Parcels()](sim::Message& message) mutable {
    if (message.channel != Channel::ghosts) return true;
    worker::GhostPacket decoded = worker::decode_ghosts(message.bytes);
    auto* delivery = std::get_if<worker::Delivery>(&decoded.body);
    if (delivery == nullptr || delivery->messages.empty()) return true;
    const halo::Name name = delivery->messages[0].name;
    if (name.target != middle || name.occasion.pass != pass) return true;
    if (name.direction != direction || name.occasion.step != 20) {
      earlier.push_back(delivery->messages[0]);
    } else if (count < times) {
      ++count;
      tamper(delivery->messages, earlier);
      message.bytes = worker::encode_ghosts(decoded);
    }
    return true;
  };
}

const halo::Message& last_from(const Parcels& earlier, Index direction) {
  return *std::find_if(earlier.rbegin(), earlier.rend(), [&](const halo::Message& parcel) {
    return parcel.name.direction == direction;
  });
}

void disguise(halo::Message& parcel, const halo::Message& other) {
  parcel = {parcel.name, other.tally, other.values};
}

struct Fault {
  const char* name;
  bool absorbed_if_constant;
  std::function<void(Parcels&, const Parcels&)> tamper;
  bool never_arrives = false;
};

const std::vector<Fault> faults{
    {"dropped", false, [](Parcels& message, auto&) { message.clear(); }, true},
    {"repeated", true, [](Parcels& message, auto&) { message.push_back(message[0]); }},
    {"altered", false,
     [](Parcels& message, auto&) {
       std::string bytes(message[0].values.view());
       bytes[1] ^= 1;
       message[0].values = Bytes::copy(bytes);
     }},
    {"stale", false,
     [](Parcels& message, auto& earlier) {
       message[0] = last_from(earlier, message[0].name.direction);
     },
     true},
    {"stale, in disguise", false,
     [](Parcels& message, auto& earlier) {
       disguise(message[0], last_from(earlier, message[0].name.direction));
     }},
    {"opposite, in disguise", false, [](Parcels& message, auto& earlier) {
       disguise(message[0], last_from(earlier, -message[0].name.direction));
     }}};

/// In a rig's first epoch, each block is on the node of its own number.
void expect_link_to_be_named(const Trouble& trouble, Index direction) {
  const auto node_at = [](Index place) { return fmt::format("n{}", directions.index(place)); };
  EXPECT_FALSE(trouble.unsound);
  ASSERT_EQ(trouble.silences.size(), 1U);
  EXPECT_TRUE(trouble.silences[0].loses_ghosts);
  EXPECT_EQ(trouble.silences[0].witness, node_at({0, 0, 0}));
  EXPECT_EQ(trouble.silences[0].suspect, node_at(direction));
}

class EachDirection : public ::testing::TestWithParam<int> {
 protected:
  static int place() { return GetParam() < 13 ? GetParam() : GetParam() + 1; }
};

TEST_P(EachDirection, APassingFaultOnTheWireIsRepaired) {
  for (const Fault& fault : faults) {
    for (const Pass pass : {Pass::forward, Pass::reverse}) {
      Rig rig(cut(scene), 27);
      int count = 0;
      tap(rig, directions.cell(place()), pass, 1, count, fault.tamper);
      rig.run();
      ASSERT_EQ(count, 1);
      ASSERT_TRUE(rig.outcome) << fault.name;
      EXPECT_EQ(rig.outcome->digest, clean_digest()) << fault.name;
    }
  }
}

TEST_P(EachDirection, ALastingFaultOnTheWireIsAbsorbedOrGivesNoResult) {
  for (const Fault& fault : faults) {
    Rig rig(cut(scene), 27);
    rig.most_troubles = 1;
    int count = 0;
    tap(rig, directions.cell(place()), Pass::reverse, 1 << 30, count, fault.tamper);
    rig.run();
    ASSERT_GT(count, 0);
    ASSERT_EQ(rig.outcome.has_value(), fault.absorbed_if_constant) << fault.name;
    if (rig.outcome) {
      EXPECT_EQ(rig.outcome->digest, clean_digest());
    } else if (fault.never_arrives) {
      expect_link_to_be_named(rig.troubles.at(0), directions.cell(place()));
    } else {
      EXPECT_TRUE(rig.troubles.at(0).unsound) << fault.name;
    }
  }
}

TEST_P(EachDirection, ABugInTheAddingLoopIsRefused) {
  for (const char* bug : {"add-drops", "add-repeats", "add-alters"}) {
    const PlantBug plant(bug, place());
    Rig rig(cut(scene), 1);
    rig.run();
    ASSERT_FALSE(rig.outcome) << bug;
    EXPECT_NE(rig.refusal->find("was not applied as it was sent"), std::string::npos);
  }
}

INSTANTIATE_TEST_SUITE_P(ExactlyOnce, EachDirection, ::testing::Range(0, 26));

TEST(ExactlyOnce, LedgersThatDisagreeAcrossBlocksAreRefused) {
  Rig rig(cut(scene), 2);
  rig.world.network.tap = [](sim::Message& message) {
    if (message.channel != Channel::driver) return true;
    auto report = std::get<Report>(decode_work(message.bytes));
    if (report.totals.receipt.applied > 0) --report.totals.receipt.applied;
    message.bytes = encode_work(report);
    return true;
  };
  rig.run();
  ASSERT_FALSE(rig.outcome);
  EXPECT_NE(rig.refusal->find("the ledgers disagree"), std::string::npos);
  EXPECT_EQ(rig.standing().position.phase, Phase::forward);
}

TEST(ExactlyOnce, TheReceiptCountsWhatThePlanImplies) {
  // Two blocks share a face of 6 x 6 cells. Each way, each of 22 rounds carries two layers of v
  // and one of h, forward and back; five parameters are filled and two gradients added, 2 deep.
  Scene halves = scene;
  halves.blocks = {2, 1, 1};
  const sweep::Receipt receipt = outcome_of(halves, 2).receipt;
  EXPECT_EQ(receipt.expected, 2 * 36 * (22 * 3 * 2 + (5 + 2) * 2));
  EXPECT_TRUE(receipt.balanced());
}

}  // namespace
}  // namespace adhex::testing
