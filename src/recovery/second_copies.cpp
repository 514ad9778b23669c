#include "recovery/second_copies.hpp"

#include <algorithm>

#include "base/fingerprint.hpp"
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

/// A paused job gets other contents under the same name.
ItemId id_of_input(const std::string& name, const std::vector<Hash>& contents) {
  return {.name = fmt::format("{}.{}", name, fingerprint(contents))};
}

std::size_t count_pieces(const Manifest& manifest, const ItemId& item, const Job& job) {
  return sweep::Item::named(item.name).is_of_sweep()
             ? manifest.placements.at(item.epoch).node_of_block.size()
             : job.problem.blocks.size();
}

}  // namespace

std::vector<PieceId> pieces_of(const Manifest& manifest, const ItemId& item, const Job& job) {
  const std::size_t blocks = count_pieces(manifest, item, job);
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

/// A lookup that is open goes on, since each of its answers is judged by its voucher.
void SecondCopies::members_changed() {
  const std::uint64_t before = holders_.version();
  holders_.set_members(members_.members());
  if (holders_.version() == before) return;
  for (auto& [id, known] : jobs_) {
    known.search.again.reset();
    if (known.search.lack) known.search.lack->lost_since.reset();
  }
}

/// A repeat must not replace what a lookup has found since.
void SecondCopies::take(JobId id, const ItemVouchers& vouchers) {
  for (const auto& [item, list] : vouchers) {
    const auto [entry, is_new] = jobs_[id].items.try_emplace(item);
    if (!is_new) continue;
    for (VoucherPair& pair : (entry->second.vouchers = list).pairs) {
      if (!holders_.have_reported(pair)) pair = {};
    }
  }
}

void SecondCopies::begin_epoch(const LiveJob& live) {
  if (members_.single_machine()) return;
  look_anew(live.id);
  are_known(live, {});  // So that its first save need not wait for the inputs.
}

void SecondCopies::keep_only(const placement::LiveJobs& live_jobs) {
  std::erase_if(jobs_, [&](const auto& job) { return !live_jobs.contains(job.first); });
}

bool SecondCopies::are_known(const LiveJob& live, const NamedItems& items) {
  if (members_.single_machine()) return false;
  Known& known = jobs_[live.id];
  std::vector<Needed> unknown;
  std::map<ItemId, Item> still_named;
  const auto sort = [&](Needed needed, std::size_t pieces) {
    // The save's own beats and those that it has left over may share an item.
    if (still_named.contains(needed.id)) return;
    still_named.insert(known.items.extract(needed.id));
    Item& item = still_named[needed.id];
    if (item.vouchers.size() != pieces) item = {{{{}}, std::vector<std::uint32_t>(pieces)}};
    if (!is_saved(item)) unknown.push_back(std::move(needed));
  };
  for (const auto& [manifest, item] : items)
    sort({*item, manifest}, count_pieces(*manifest, *item, live.job));
  for (const auto& [name, contents] : live.job.inputs)
    sort({id_of_input(name, contents), nullptr, &contents}, contents.size());
  if (live.held || items.empty()) still_named.merge(known.items);
  known.items = std::move(still_named);
  if (unknown.empty()) {
    if (!live.held && !items.empty()) look_anew(live.id);
    return true;
  }
  if (!known.search.open && known.search.again.due(host_.now())) look_up(live, unknown);
  return false;
}

bool SecondCopies::is_saved(Item& item) const {
  if (item.saved_under == holders_.version()) return true;
  const VoucherList& list = item.vouchers;
  count_work(list.pairs.size() * 40ns + list.size() * 1ns);
  std::vector<char> counts(list.pairs.size());
  std::ranges::transform(list.pairs, counts.begin(),
                         std::bind_front(&Holders::show_two_copies, &holders_));
  if (!std::ranges::all_of(list.pair_of, [&](std::uint32_t pair) { return counts.at(pair) != 0; }))
    return false;
  item.saved_under = holders_.version();
  return true;
}

void SecondCopies::look_up(const LiveJob& live, const std::vector<Needed>& unknown) {
  Known& known = jobs_.at(live.id);
  Asked asked;
  std::vector<PieceId> pieces;
  const bool of_input = is_input(unknown.front().id);
  const std::size_t enough =
      std::max(pieces_per_lookup, pieces_for_each_member * members_.nodes().size());
  for (const auto& [id, manifest, contents] : unknown) {
    if (pieces.size() >= enough || is_input(id) != of_input) break;
    std::vector<std::uint32_t>& places = asked.emplace_back(id, 0).second;
    const VoucherList& vouchers = known.items.at(id).vouchers;
    count_work(vouchers.size() * 40ns);
    for (std::uint32_t place = 0; place < vouchers.size(); ++place) {
      if (holders_.show_two_copies(vouchers[place])) continue;
      places.push_back(place);
      pieces.push_back(of_input ? input_piece(live.job.owner, (*contents)[place])
                                : manifest->piece(id, place));
    }
  }
  count_work(pieces.size() * 1us);
  const std::optional<Duration> since = known.search.in_vain_since;
  const bool thorough = since && host_.now() - *since >= until_thorough;
  const auto end = [this, &known, id = live.id] {
    known.search.open.reset();
    looked_(id);
  };
  const auto counted = [=, this, &known,
                        version = holders_.version()](const store::Counted& found) {
    Search& search = known.search;
    if (enter(known, asked, found.vouchers)) {
      search.again.reset();
      search.in_vain_since.reset();
      search.lack.reset();
      return end();
    }
    if (!search.in_vain_since) search.in_vain_since = host_.now();
    if (!thorough) return end();
    if (found.fewest > 0) {
      note_lack(search, of_input, false, false);
      return end();
    }
    const auto searched = [=, this, &search](store::Fetched::Status status) {
      const bool lost = status == store::Fetched::Status::lost && version == holders_.version();
      note_lack(search, of_input, true, lost);
      end();
    };
    services_.find_lost(pieces, search.open.value().bind(searched));
  };
  services_.count_copies(std::move(pieces), thorough, known.search.open.emplace().bind(counted));
}

bool SecondCopies::enter(Known& known, const Asked& asked, const VoucherList& found) const {
  bool has_all = true;
  std::size_t next = 0;
  for (const auto& [id, places] : asked) {
    const std::size_t first = std::exchange(next, next + places.size());
    const auto item = known.items.find(id);
    if (item == known.items.end()) continue;  // A later save has freed it.
    const VoucherList before = std::exchange(item->second.vouchers, {});
    count_work(before.size() * 40ns);
    for (std::size_t place = 0, seen = 0; place < before.size(); ++place) {
      const bool was_asked = seen < places.size() && places[seen] == place;
      const VoucherPair& pair = was_asked ? found[first + seen++] : before[place];
      has_all = has_all && (!was_asked || holders_.show_two_copies(pair));
      item->second.vouchers.push_back(pair);
    }
  }
  return has_all;
}

void SecondCopies::note_lack(Search& search, bool of_input, bool has_none, bool lost) const {
  const Lack before = search.lack.value_or(Lack());
  Lack lack{of_input};
  if (has_none) lack.none_since = before.none_since.value_or(host_.now());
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
