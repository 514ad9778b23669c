#include "recovery/holders.hpp"

#include <utility>

#include "protocol/ring.hpp"

namespace adhex::recovery {

void Holders::set_members(const std::vector<Member>& members) {
  const Zones zones(members);
  bool has_changed = std::exchange(needs_two_zones_, zones.up() > 1) != (zones.up() > 1);
  std::unordered_map<std::uint64_t, Holder> before = std::exchange(holders_, {});
  for (const Member& member : members) {
    if (member.state == Member::State::left) continue;
    auto known = before.extract(member.incarnation);
    Holder& holder = holders_[member.incarnation] = known ? known.mapped() : Holder{member.machine};
    const bool counts = member.state != Member::State::down && !member.disk_fails;
    has_changed = has_changed || holder.counts != counts || holder.zone != zones.of(member.machine);
    holder.counts = counts;
    holder.zone = zones.of(member.machine);
  }
  if (has_changed || !before.empty()) ++version_;
  const std::uint64_t now = layout(members);
  if (std::exchange(layout_, now) != now) doubt_copies_handed_on();
}

/// The counts only rise, so reports may come in any order.
bool Holders::receive(const control::CopyReport& report) {
  const auto found = holders_.find(report.incarnation);
  if (found == holders_.end()) return false;
  Holder& holder = found->second;
  const store::Lapses& lapses = report.shortfall.lapses;
  holder.has_reported = true;
  holder.lapses = std::max(holder.lapses, lapses.count);
  end_vouchers_of(holder, lapses.layout == layout_ ? lapses.unsafe : lapses.count);
  if (report.shortfall.damaged <= holder.damaged) return false;
  holder.damaged = report.shortfall.damaged;
  doubt_copies_handed_on();
  return true;
}

void Holders::end_vouchers_of(Holder& holder, std::uint64_t below) {
  if (below <= holder.void_below) return;
  holder.void_below = below;
  ++version_;
}

void Holders::doubt_copies_handed_on() {
  for (auto& [incarnation, holder] : holders_) end_vouchers_of(holder, holder.lapses);
}

const Holders::Holder* Holders::holder_of(const Voucher& voucher) const {
  const auto found = holders_.find(voucher.incarnation);
  if (found == holders_.end() || !found->second.counts) return nullptr;
  return voucher.lapses >= found->second.void_below ? &found->second : nullptr;
}

bool Holders::show_two_copies(const VoucherPair& pair) const {
  const Holder* first = holder_of(pair[0]);
  const Holder* second = holder_of(pair[1]);
  if (first == nullptr || second == nullptr || first->machine == second->machine) return false;
  return !needs_two_zones_ || first->zone != second->zone;
}

bool Holders::have_reported(const VoucherPair& pair) const {
  return std::ranges::all_of(pair, [this](const Voucher& voucher) {
    const auto found = holders_.find(voucher.incarnation);
    return found != holders_.end() && found->second.has_reported;
  });
}

}  // namespace adhex::recovery
