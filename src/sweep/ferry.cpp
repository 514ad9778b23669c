#include "sweep/ferry.hpp"

#include "base/hash.hpp"
#include "halo/exchange.hpp"

namespace adhex::sweep {
namespace {

halo::Tally tally_of(const Bytes& values) {
  return {values.size() / sizeof(double), checksum(values.view()).low};
}

}  // namespace

/// The parcels that go against `way` are empty. They keep each block within a trade of the next.
Routine Ferry::pass(Way way, Bytes& held) {
  const Team team = desk_.team;
  const BlockId own = first_id(problem_, team.number) + block_;
  Trade trade{{.place = places_++, .pass = halo::Pass::ferry}};
  for (const int side : {-1, 1}) {
    if (team.number + side < 0 || team.number + side == team.count) continue;
    const BlockId other = first_id(problem_, team.number + side) + block_;
    const Bytes values = side == static_cast<int>(way) ? held : Bytes();
    trade.out.push_back({{trade.occasion, own, other, {-side, 0, 0}}, tally_of(values), values});
    trade.expected.push_back({trade.occasion, other, own, {side, 0, 0}});
  }
  held = {};
  Swap swap{{&trade}, halo::lane_of(halo::Pass::ferry)};
  co_await desk_.port.ask(&swap);
  for (const halo::Parcel& parcel : trade.in) {
    if (tally_of(parcel.values) != parcel.tally) {
      throw halo::Unsound(fmt::format("an array of block {} was damaged between beats", block_));
    }
    if (!parcel.values.empty()) held = parcel.values;
  }
}

}  // namespace adhex::sweep
