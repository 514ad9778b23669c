#include "recovery/held_saves.hpp"

namespace adhex::recovery {
namespace {

constexpr Duration between_looks = 2s;
/// Each return gives up the work since the job went back, so holders that come and go must not
/// draw it to one save for ever.
constexpr int most_returns = 3;

}  // namespace

HeldSaves::HeldSaves(Host& host, control::LocalServices& services, queues::JobTable& job_table,
                     Epochs& epochs)
    : host_(host), services_(services), job_table_(job_table), epochs_(epochs) {
  lifetime_.repeat(host, between_looks, [this] { tick(); });
}

void HeldSaves::tick() {
  std::erase_if(searches_, [this](const auto& of) {
    return !of.second.looking && !job_table_.live().contains(of.first);
  });
  for (const auto& [id, live] : job_table_.live()) {
    if (!live.held || searches_[id].looking) continue;
    Search& search = searches_[id];
    if (holder(id) == nullptr) search = {{live.held->epoch, live.held->save}};
    if (search.returns >= most_returns) continue;
    search.looking = true;
    look(id, items_of(*live.held).size());
  }
}

placement::LiveJob* HeldSaves::holder(JobId id) {
  const auto live = job_table_.live().find(id);
  if (live == job_table_.live().end()) return nullptr;
  const std::optional<Progress>& held = live->second.held;
  return held && searches_.at(id).save == std::pair(held->epoch, held->save) ? &live->second
                                                                             : nullptr;
}

void HeldSaves::look(JobId id, std::size_t left) {
  Search& search = searches_.at(id);
  placement::LiveJob* live = holder(id);
  search.looking = live != nullptr && left > 0;
  if (live == nullptr) return;
  if (left == 0) {
    ++search.returns;
    return epochs_.return_to_held(*live);
  }
  const auto found = [this, id, left, &search](store::Fetched::Status status) {
    search.looking = status == store::Fetched::Status::found;
    if (!search.looking) return;
    ++search.next;
    host_.after({}, lifetime_.bind([this, id, left] { look(id, left - 1); }));
  };
  const auto items = items_of(live->held.value());
  const auto [manifest, item] = items[search.next % items.size()];
  services_.find_lost(pieces_of(*manifest, *item, live->job), lifetime_.bind(found));
}

}  // namespace adhex::recovery
