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
    return !of.second.looking && !job_table_.live().contains(of.first.first);
  });
  for (const auto& [id, live] : job_table_.live()) {
    if (!live.held) continue;
    for (const Key& key : {Key(id, Which::held), Key(id, Which::shown)}) {
      const Progress* save = save_of(key);
      if (save == nullptr || searches_[key].looking) continue;
      Search& search = searches_[key];
      if (search.save != std::pair(save->epoch, save->save)) search = {{save->epoch, save->save}};
      if (search.returns >= most_returns) continue;
      search.looking = true;
      look(key, items_of(*save).size());
    }
  }
}

const Progress* HeldSaves::save_of(const Key& key) const {
  const auto found = job_table_.live().find(key.first);
  if (found == job_table_.live().end()) return nullptr;
  const placement::LiveJob& live = found->second;
  if (!live.held) return nullptr;
  return key.second == Which::held ? &*live.held
                                   : live.shown_save_beyond(live.progress.value().position);
}

void HeldSaves::look(const Key& key, std::size_t left) {
  Search& search = searches_.at(key);
  const Progress* save = save_of(key);
  const bool is_wanted = save != nullptr && search.save == std::pair(save->epoch, save->save);
  search.looking = is_wanted && left > 0;
  if (!is_wanted) return;
  placement::LiveJob& live = job_table_.live().at(key.first);
  if (left == 0) {
    ++search.returns;
    return epochs_.return_to(live, *save);
  }
  const auto found = [this, key, left, &search](store::Fetched::Status status) {
    search.looking = status == store::Fetched::Status::found;
    if (!search.looking) return;
    ++search.next;
    host_.after({}, lifetime_.bind([this, key, left] { look(key, left - 1); }));
  };
  const auto items = items_of(*save);
  const auto [manifest, item] = items[search.next % items.size()];
  services_.find_lost(pieces_of(*manifest, *item, live.job), lifetime_.bind(found));
}

}  // namespace adhex::recovery
