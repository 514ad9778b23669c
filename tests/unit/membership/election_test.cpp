#include "membership/election.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "base/error.hpp"
#include "control/memory_records.hpp"

namespace adhex::membership {
namespace {

using namespace std::chrono_literals;

/// Its clock moves only by being read. A simulated one never differs between two reads.
class SlowClockHost final : public Host {
 public:
  explicit SlowClockHost(Absence others) : others_(others) {}

  /// Runs callbacks in the order in which they came, whatever their delays.
  void run(int callbacks) {
    for (; callbacks > 0 && !due_.empty(); --callbacks) {
      due_.front()();
      due_.pop_front();
    }
  }

  const NodeName& name() const override { return name_; }
  Duration now() const override { return ++now_; }
  void after(Duration /*delay*/, Callback callback) override {
    due_.push_back(std::move(callback));
  }
  Absence absence(const NodeName& /*node*/) const override { return others_; }
  std::optional<Duration> last_heard(const NodeName& /*node*/) const override { return {}; }

  std::uint64_t random() override { return 0; }
  void send(const NodeName& /*to*/, Channel /*channel*/, Bytes /*message*/) override {}
  void listen(Channel /*channel*/, Listener /*listener*/) override {}
  void learn_address(const NodeName& /*node*/, const std::string& /*address*/) override {}
  void serve(Service /*service*/, Handler /*handler*/) override {}
  void compute(Task /*task*/) override {}
  int threads() const override { return 0; }
  Disk& disk() override { fail("this host has no disk"); }

 private:
  NodeName name_ = "next";
  Absence others_;
  mutable Duration now_{};
  std::deque<Callback> due_;
};

bool is_replaced_within_its_lease(Absence leader) {
  SlowClockHost host(leader);
  control::MemoryRecords records(host, true);
  records.commit(
      {{}, {control::to_record(control::keys::leader, control::Claim{{0, "last", "last:1"}})}},
      [](Committed) {});
  bool won = false;
  const Election election(host, records, {"next:1"}, 2s,
                          {.won = [&](const control::LeaderId&, const NodeName&) { won = true; },
                           .saw = [](const control::LeaderId&) {},
                           .silence = [] { return Duration(2s); }});
  host.run(100);
  return won;
}

TEST(Election, OnlyADeadLeaderIsReplacedAtOnceHoweverSlowlyTheClockIsRead) {
  EXPECT_TRUE(is_replaced_within_its_lease(Absence::dead));
  EXPECT_FALSE(is_replaced_within_its_lease(Absence::paused));
}

}  // namespace
}  // namespace adhex::membership
