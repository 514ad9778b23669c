#include "recovery/second_copies.hpp"

#include <algorithm>

#include "protocol/work_meter.hpp"
#include "sweep/item.hpp"

namespace adhex::recovery {

using placement::LiveJob;

namespace {

constexpr std::size_t pieces_per_lookup = 2048;
/// Every lookup costs a call to each member, so in a large cluster one covers more items.
constexpr std::size_t pieces_for_each_member = 16;
/// Repair usually takes less. Only then is every member asked.
constexpr Duration until_thorough = 1s;

bool is_input(const ItemId& item) { return item.job == 0; }

}  // namespace

std::vector<PieceId> pieces_of(const Manifest& manifest, const ItemId& item, const Job& job) {
  const std::size_t blocks = sweep::Item::named(item.name).is_of_sweep()
                                 ? manifest.placements.at(item.epoch).node_of_block.size()
                                 : job.problem.blocks.size();
  std::vector<PieceId> pieces;
  pieces.reserve(blocks);
  for (std::uint32_t block = 0; block < blocks; ++block)
    pieces.push_back(manifest.piece(item, block));
  return pieces;
}

std::vector<PieceId> pieces_of(const Manifest& manifest, const Job& job) {
  std::vector<PieceId> pieces;
  for (const ItemId& item : manifest.items)
    std::ranges::move(pieces_of(manifest, item, job), std::back_inserter(pieces));
  return pieces;
}

std::vector<PieceId> inputs_of(const Job& job) {
  std::vector<PieceId> pieces;
  for (const auto& [key, content] : input_keys(job)) pieces.push_back({.content = key});
  return pieces;
}

NamedItems items_of(const Manifest& manifest) {
  NamedItems items;
  for (const ItemId& item : manifest.items) items.emplace_back(&manifest, &item);
  return items;
}

NamedItems items_of(const Progress& save) {
  NamedItems items = items_of(save.manifest);
  for (const SavedBeats& beats : save.left_over)
    std::ranges::copy(items_of(beats.manifest), std::back_inserter(items));
  return items;
}

NamedItems irreplaceable_items(const LiveJob& live) {
  if (!live.progress || live.job.kind == JobKind::verify) return {};
  NamedItems items = items_of(*live.progress);
  std::erase_if(items, [](const auto& item) {
    return sweep::Item::named(item.second->name).lifetime() != sweep::Item::Lifetime::kept;
  });
  return items;
}

SecondCopies::SecondCopies(Host& host, control::LocalServices& services,
                           const membership::MemberTable& members,
                           std::function<void(JobId)> looked)
    : host_(host), services_(services), members_(members), looked_(std::move(looked)) {}

void SecondCopies::members_changed() {
  decltype(holders_) holders;
  std::set<std::string_view> zones;
  for (const auto& [name, node] : members_.nodes()) {
    if (node.answers() && !node.disk_fails())
      holders.emplace_back(name, node.record.offer.incarnation);
    if (node.state() == Member::State::up && !node.disk_fails())
      zones.insert(node.record.offer.zone);
  }
  const bool got_second_zone = !std::exchange(has_two_zones_, zones.size() > 1) && has_two_zones_;
  if (holders == holders_ && !got_second_zone) return;
  const bool lost = got_second_zone || !std::ranges::includes(holders, holders_);
  holders_ = std::move(holders);
  if (lost) return note_loss();
  for (auto& [id, known] : jobs_) {
    if (known.search.lack) known.search.restart();
  }
}

void SecondCopies::note_loss() {
  for (auto& [id, known] : jobs_) {
    known.first_epoch.reset();
    known.found.clear();
    known.search.restart();
  }
}

void SecondCopies::Search::restart() {
  open.reset();
  again.reset();
  if (lack) lack->lost_since.reset();
}

void SecondCopies::begin_epoch(const LiveJob& live) {
  if (members_.single_machine()) return;
  Known& known = jobs_[live.id];
  if (!known.first_epoch) known.first_epoch = live.run.epoch;
  look_anew(live.id);
  are_known(live, {});  // So that its first save need not wait for the inputs.
}

void SecondCopies::keep_only(const placement::LiveJobs& live_jobs) {
  std::erase_if(jobs_, [&](const auto& job) { return !live_jobs.contains(job.first); });
}

bool SecondCopies::are_known(const LiveJob& live, const NamedItems& items) {
  if (members_.single_machine()) return false;
  Known& known = jobs_[live.id];
  Unknown unknown;
  std::set<ItemId> still_named;
  // The save's own beats and those that it has left over may share an item.
  const auto sort = [&](const Manifest* manifest, const ItemId& item) {
    if (known.found.contains(item)) {
      still_named.insert(item);
    } else {
      unknown.emplace_back(manifest, item);
    }
  };
  for (const auto& [manifest, item] : items) {
    if (!known.first_epoch || item->epoch < *known.first_epoch) sort(manifest, *item);
  }
  for (const auto& [name, contents] : live.job.inputs) sort(nullptr, {.name = name});
  if (live.held || items.empty()) still_named.merge(known.found);
  known.found = std::move(still_named);
  if (unknown.empty()) return true;
  if (!known.search.open && known.search.again.due(host_.now())) look_up(live, unknown);
  return false;
}

void SecondCopies::look_up(const LiveJob& live, const Unknown& unknown) {
  std::vector<ItemId> items;
  std::vector<PieceId> pieces;
  const std::size_t enough =
      std::max(pieces_per_lookup, pieces_for_each_member * members_.nodes().size());
  for (const auto& [manifest, item] : unknown) {
    if (pieces.size() >= enough || is_input(item) != is_input(unknown.front().second)) break;
    items.push_back(item);
    if (is_input(item)) {
      for (const Hash& content : live.job.inputs.at(item.name))
        pieces.push_back(input_piece(live.job.owner, content));
    } else {
      std::ranges::move(pieces_of(*manifest, item, live.job), std::back_inserter(pieces));
    }
  }
  count_work(pieces.size() * 1us);
  Known& known = jobs_.at(live.id);
  const std::optional<Duration> since = known.search.in_vain_since;
  const bool thorough = since && host_.now() - *since >= until_thorough;
  const auto end = [=, this, &known, id = live.id](std::size_t fewest, bool lost) {
    conclude(known, items, thorough, fewest, lost);
    looked_(id);
  };
  const auto counted = [=, this, &known](std::size_t fewest) {
    if (!thorough || fewest > 0) return end(fewest, false);
    services_.find_lost(pieces,
                        known.search.open.value().bind([end](store::Fetched::Status status) {
                          end(0, status == store::Fetched::Status::lost);
                        }));
  };
  services_.count_copies(std::move(pieces), thorough, known.search.open.emplace().bind(counted));
}

void SecondCopies::conclude(Known& known, const std::vector<ItemId>& items, bool thorough,
                            std::size_t fewest, bool lost) {
  Search& search = known.search;
  search.open.reset();
  if (fewest >= 2) {
    known.found.insert(items.begin(), items.end());
    search.again.reset();
    search.in_vain_since.reset();
    search.lack.reset();
    return;
  }
  if (!search.in_vain_since) search.in_vain_since = host_.now();
  if (!thorough) return;
  const Lack before = search.lack.value_or(Lack());
  Lack lack{is_input(items.front())};
  if (fewest == 0) lack.none_since = before.none_since.value_or(host_.now());
  if (lost) lack.lost_since = before.lost_since.value_or(host_.now());
  search.lack = lack;
}

std::optional<SecondCopies::Lack> SecondCopies::lack(JobId id) const {
  const auto known = jobs_.find(id);
  return known == jobs_.end() ? std::nullopt : known->second.search.lack;
}

void SecondCopies::look_anew(JobId id) {
  Search& search = jobs_[id].search;
  search.open.reset();
  search.again.reset();
  search.in_vain_since.reset();
  search.lack.reset();
}

}  // namespace adhex::recovery
