#include "sim/sim_records.hpp"

#include <algorithm>

namespace adhex::sim {
namespace {

constexpr Duration timeout = std::chrono::seconds(2);
constexpr Duration latest_effect = std::chrono::seconds(8);

Committed apply(Quorum& quorum, const Transaction& transaction) {
  const Committed outcome = quorum.table.commit(transaction);
  if (outcome.status == Committed::Status::done && quorum.committed) quorum.committed(transaction);
  return outcome;
}

}  // namespace

bool SimRecords::is_keeper() const { return std::ranges::count(quorum_.keepers, host_.name()) > 0; }

bool SimRecords::will_answer() {
  const auto votes = [&](const NodeName& keeper) {
    const SimHost& host = world_.host(keeper);
    const Network& network = world_.network;
    return &host == &host_ || (host.alive() && network.passes(host_.name(), keeper) &&
                               network.passes(keeper, host_.name()));
  };
  const auto voters = static_cast<std::size_t>(std::ranges::count_if(quorum_.keepers, votes));
  return is_keeper() && 2 * voters > quorum_.keepers.size() &&
         !world_.random.chance(quorum_.unknown);
}

void SimRecords::load(const std::string& prefix,
                      std::function<void(std::optional<std::vector<Record>>)> done) {
  if (!will_answer()) {
    return host_.after(world_.random.up_to(timeout), [done] { done(std::nullopt); });
  }
  world_.after(delay(), lifetime_.bind([=, this] {
    host_.after(delay(), [done, records = quorum_.table.load(prefix)] { done(records); });
  }));
}

void SimRecords::commit(Transaction transaction, std::function<void(Committed)> done) {
  Quorum& quorum = quorum_;
  if (!will_answer()) {
    if (is_keeper() && world_.random.chance(0.5)) {
      const Duration late =
          world_.random.chance(0.5) ? delay() : world_.random.up_to(latest_effect);
      world_.after(late, [&quorum, transaction] { apply(quorum, transaction); });
    }
    return host_.after(world_.random.up_to(timeout), [done] { done({}); });
  }
  auto answer = lifetime_.bind([this, done = std::move(done)](Committed outcome) {
    host_.after(delay(), [=] { done(outcome); });
  });
  world_.after(delay(), [&quorum, transaction = std::move(transaction), answer]() mutable {
    answer(apply(quorum, transaction));
  });
}

}  // namespace adhex::sim
