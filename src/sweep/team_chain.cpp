#include "sweep/team_chain.hpp"

#include "halo/unsound.hpp"

namespace adhex::sweep {

/// The messages that go against `way` are empty. They keep each block within a transfer of the
/// next.
Routine TeamChain::pass(Way way, Bytes& held) {
  const Team team = context_.team;
  const BlockId own = first_id(problem_, team.number) + block_;
  Transfer transfer{{.place = places_++, .pass = halo::Pass::between_teams}};
  for (const int side : {-1, 1}) {
    if (team.number + side < 0 || team.number + side == team.count) continue;
    const BlockId other = first_id(problem_, team.number + side) + block_;
    const Bytes values = side == static_cast<int>(way) ? held : Bytes();
    transfer.out.push_back(
        {{transfer.occasion, own, other, {-side, 0, 0}}, tally_of(values), values});
    transfer.expected.push_back({transfer.occasion, other, own, {side, 0, 0}});
  }
  held = {};
  Await await{{&transfer}, transfer.occasion.lane()};
  co_await context_.port.ask(&await);
  for (const halo::Message& message : transfer.in) {
    if (tally_of(message.values) != message.tally) {
      throw halo::Unsound(fmt::format("an array of block {} was damaged between beats", block_));
    }
    if (!message.values.empty()) held = message.values;
  }
}

}  // namespace adhex::sweep
