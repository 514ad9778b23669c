// The ops that move registers between teams.
#include "sweep/block.hpp"

namespace adhex::sweep {

Routine Block::run(const HandOut& op) {
  const Team team = context_.team;
  Bytes held = team.number == 0 ? Bytes::adopt(get(op.name)) : Bytes();
  for (int reached = 1; reached < team.count; ++reached) {
    co_await team_chain_.pass(TeamChain::Way::outward, held);
    if (team.number == reached) registers_[op.name] = held.to_vector<double>();
  }
}

Routine Block::run(const HandIn& op) {
  const int team = context_.team.number;
  const auto givers = static_cast<int>(op.names.size());
  const bool gives = team > 0 && team <= givers && !op.names[team - 1].empty();
  Bytes held;
  if (gives) {
    const std::string& name = op.names[team - 1];
    held = op.copies ? Bytes::adopt(get(name)) : Bytes::adopt(std::move(registers_.at(name)));
  }
  for (const std::string& name : op.names) {
    co_await team_chain_.pass(TeamChain::Way::inward, held);
    if (team != 0 || name.empty()) continue;
    if (op.wide_sum.empty()) {
      put(name, held.to_vector<double>(), op.adds);
    } else {
      add_widely(op.wide_sum, held.to_vector<double>());
    }
  }
}

}  // namespace adhex::sweep
