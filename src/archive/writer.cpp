#include "archive/writer.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "base/planted.hpp"

namespace adhex::archive {
namespace {

/// Packs are given up, and their items written again, once fewer than one of so many of their items
/// are still needed. So one small item can't keep large ones in the archive for long.
constexpr std::uint32_t sparsest_packs = 4;

}  // namespace

Writer::Writer(Shelf& shelf, const Catalogue& found, const std::optional<Stamp>& origin)
    : shelf_(shelf),
      id_{found.last_generation() + 1, static_cast<std::uint32_t>(shelf.host.random())} {
  if (origin) kept_.push_back({*origin});
}

void Writer::distrust(const Rank& evaluation_start, Archive::Done done) {
  shelf_.archive->put(Stamp{evaluation_start, id_, ++serial_}.distrust_name(), {}, std::move(done));
}

void Writer::write(State state, double job_seconds, std::function<void(const Written&)> done,
                   StoredRecords records) {
  ADHEX_CHECK(!attempt_);
  const Stamp stamp{rank_of(state, *shelf_.job), id_, ++serial_};
  attempt_ = {std::make_shared<Entry>(
                  Entry{shelf_.key, stamp, std::move(state), {}, job_seconds, std::move(records)}),
              std::move(done)};
  list_then(&Writer::begin);
}

std::optional<Stamp> Writer::rival_in(const Catalogue& listed) const {
  const Rank& rank = attempt_.value().entry->stamp.rank;
  return rank.stage == Rank::Stage::inputs ? listed.inputs() : listed.rival(id_, rank);
}

void Writer::begin(const Catalogue& before) {
  const std::optional<Stamp> rival = attempt_.value().rival = rival_in(before);
  if (!rival) return pack(before);
  if (rival == sound_rival_) return rely_on_rival(before);
  attempt_.value().errands = shelf_.read_entry(
      *rival, true, [this, before, stamp = *rival](const std::optional<ArchiveError>& error) {
        if (error && error->is_of_object()) shelf_.unsound.insert(stamp);
        if (error) return pack(before);
        sound_rival_ = stamp;
        rely_on_rival(before);
      });
}

void Writer::rely_on_rival(const Catalogue& before) {
  // A result's entry has no base, so it can't be withdrawn.
  if (attempt_.value().entry->stamp.rank.stage == Rank::Stage::result) kept_.clear();
  free_and_end(before);
}

void Writer::reuse_from_base(const Catalogue& before) {
  if (kept_.size() < 2 || !bases_.contains(kept_.front().stamp)) return;
  const Entry& base = *bases_.at(kept_.front().stamp);
  const auto is_listed = [&](const std::string& name) { return before.has(name); };
  if (!std::ranges::all_of(base.pack_names(), is_listed)) return;
  Entry& entry = *attempt_.value().entry;
  std::map<Stamp, std::vector<const PackedItem*>> needed;
  for (const ItemId& id : items_of(entry.state)) {
    if (const PackedItem* item = base.find(id)) needed[item->stamp].push_back(item);
  }
  for (const auto& [stamp, items] : needed) {
    if (items.size() * sparsest_packs < items.front()->packed_with) continue;
    for (const PackedItem* item : items) entry.items.push_back(*item);
    attempt_.value().base = base.stamp;
  }
}

/// Adds the items that `entry` lacks. A piece is packed by the node that computed it, which has it
/// on its disk, or else by any. `nodes` is sorted.
Writer::Deal Writer::deal(Entry& entry, const Job& job, const std::vector<NodeName>& nodes) {
  std::vector<ItemId> lacking = items_of(entry.state);
  std::erase_if(lacking, [&](const ItemId& id) { return entry.find(id) != nullptr; });
  Deal dealt;
  std::map<NodeName, std::vector<PieceId>> pieces_of_node;
  for (const ItemId& id : lacking) {
    std::vector<PieceId> pieces = pieces_of(entry.state, id, job);
    for (std::size_t block = 0; block < pieces.size(); ++block) {
      const NodeName& home = pieces[block].home;
      const NodeName node = std::ranges::binary_search(nodes, home)
                                ? home
                                : nodes[block * nodes.size() / pieces.size()];
      dealt.places[node].emplace_back(entry.items.size(), block);
      pieces_of_node[node].push_back(std::move(pieces[block]));
    }
    entry.items.push_back({id, entry.stamp, static_cast<std::uint32_t>(lacking.size()),
                           std::vector<Extent>(pieces.size())});
  }
  std::uint32_t packer = 0;
  for (auto& [node, pieces] : pieces_of_node) {
    dealt.errands[node] = encode(Work(Pack{entry.stamp, packer++, std::move(pieces)}));
  }
  return dealt;
}

void Writer::pack(const Catalogue& before) {
  if (attempt_.value().entry->stamp.rank.stage == Rank::Stage::progress) reuse_from_base(before);
  const std::vector<NodeName> nodes = shelf_.couriers.nodes();
  if (nodes.empty()) return end(ArchiveError{ArchiveError::Kind::cluster, "no node is up"});
  const std::shared_ptr<Entry> entry = attempt_.value().entry;
  const auto send_out = [this](Deal dealt) {
    auto errands = std::move(dealt.errands);
    attempt_.value().errands = shelf_.couriers.send_all(
        shelf_.place(), std::move(errands),
        [this, dealt = std::move(dealt)](const Couriers::Results& results, const auto& error) {
          attempt_.value().written.error = error;
          if (error) return list_then(&Writer::conclude);
          take_extents(dealt, results);
          put_entry();
        });
  };
  shelf_.for_pieces(
      items_of(entry->state).size(),
      [entry, nodes, job = shelf_.job] { return deal(*entry, *job, nodes); },
      lifetime_.bind(send_out));
}

void Writer::take_extents(const Deal& dealt, const Couriers::Results& results) {
  Attempt& attempt = attempt_.value();
  for (const auto& [node, places] : dealt.places) {
    const std::vector<Extent>& packed = results.at(node).packed;
    ADHEX_CHECK(!packed.empty() && packed.size() == places.size());
    for (std::size_t i = 0; i < places.size(); ++i) {
      attempt.entry->items[places[i].first].pieces[places[i].second] = packed[i];
      attempt.written.bytes += packed[i].size;
    }
    attempt.written.pieces += packed.size();
    attempt.written.objects += packed.back().part + 1;
  }
}

void Writer::put_entry() {
  const std::shared_ptr<const Entry> entry = attempt_.value().entry;
  const auto was_put = [this](const std::optional<ArchiveError>& error) {
    unconfirmed_ = {attempt_.value().entry, attempt_.value().base};
    attempt_.value().written.error = error;
    list_then(&Writer::conclude);
  };
  const auto put = [this, entry, was_put](std::vector<Bytes> object) {
    Written& written = attempt_.value().written;
    written.bytes += object.front().size();
    ++written.objects;
    shelf_.archive->put(entry->stamp.entry_name(), std::move(object), was_put);
  };
  shelf_.for_pieces(
      entry->items.size(), [entry] { return to_object(*entry); }, lifetime_.bind(put));
}

/// Any listing confirms or withdraws the last entry first, so that a put which has failed only in
/// answering, or whose own listing has failed, still counts.
void Writer::list_then(void (Writer::*next)(const Catalogue&)) {
  const auto listed = [this, next](const Catalogue& found) {
    const std::optional<Unconfirmed> last = std::exchange(unconfirmed_, std::nullopt);
    // The catalogue may count on the entry that has just been withdrawn.
    if (last && !confirm(*last, found)) return list_then(next);
    forget_unsafe_bases(found);
    (this->*next)(found);
  };
  shelf_.list(listed, std::bind_front(&Writer::end, this));
}

bool Writer::confirm(const Unconfirmed& last, const Catalogue& after) {
  const Entry& entry = *last.entry;
  const auto is_listed = [&](const std::string& name) { return after.has(name); };
  const bool is_passed =
      last.base && after.is_passed(*last.base) && !planted("archive-ignores-rivals");
  if (!is_passed && is_listed(entry.stamp.entry_name()) &&
      std::ranges::all_of(entry.pack_names(), is_listed)) {
    keep(entry);
    if (entry.stamp.rank.stage == Rank::Stage::progress) bases_[entry.stamp] = last.entry;
    return true;
  }
  if (is_passed) bases_.erase(*last.base);
  shelf_.unsound.insert(entry.stamp);
  Attempt& attempt = attempt_.value();
  if (attempt.entry == last.entry && !attempt.written.error) {
    attempt.written.error = {
        ArchiveError::Kind::cluster,
        is_passed ? "another run of the job has come further"
                  : "what was just written is not there; do all nodes share the folder?"};
  }
  return false;
}

/// A rival that has passed an entry may yet remove its packs, even once the rival's own have gone.
void Writer::forget_unsafe_bases(const Catalogue& listed) {
  std::erase_if(bases_, [&](const auto& base) {
    return std::ranges::count(kept_, base.first, &Kept::stamp) == 0 ||
           (listed.is_passed(base.first) && !planted("archive-ignores-rivals"));
  });
}

/// Beside a result, a fit's last iteration is worth its room, and a step's checkpoints are not.
void Writer::keep(const Entry& entry) {
  const Rank::Stage stage = entry.stamp.rank.stage;
  if (stage == Rank::Stage::inputs) return;
  if (kept_.size() > 1) kept_.erase(kept_.begin());
  if (stage == Rank::Stage::result)
    std::erase_if(kept_, [](const Kept& kept) { return kept.stamp.rank.is_step(); });
  kept_.push_back({entry.stamp, entry.pack_stamps()});
}

/// A rival that has overtaken this write removes its drafts, and so makes it fail.
void Writer::conclude(const Catalogue& after) {
  Attempt& attempt = attempt_.value();
  const std::optional<Stamp> rival = rival_in(after);
  if (!attempt.written.error || !rival || rival->writer == id_ || rival == attempt.rival)
    return free_and_end(after);
  auto again = std::make_shared<Entry>(*attempt.entry);
  again->stamp.serial = ++serial_;
  again->items.clear();
  attempt = {std::move(again), std::move(attempt.done)};
  begin(after);
}

/// What can't be removed now is removed after a later entry. A full archive may have room for the
/// next entry if it gives up the older of the two.
void Writer::free_and_end(const Catalogue& listed) {
  const std::optional<ArchiveError>& failure = attempt_.value().written.error;
  if (failure && failure->kind == ArchiveError::Kind::full && kept_.size() > 1)
    kept_.erase(kept_.begin());
  std::vector<std::string> garbage = listed.garbage(id_, kept_);
  std::erase_if(garbage, [this](const std::string& name) {
    return shelf_.spared.contains(ObjectName::parse(name).value().stamp);
  });
  if (garbage.empty()) return end({});
  shelf_.archive->remove(std::move(garbage), [this](const std::optional<ArchiveError>& error) {
    attempt_.value().written.untidy = error;
    end({});
  });
}

void Writer::end(const std::optional<ArchiveError>& error) {
  Attempt ended = std::exchange(attempt_, std::nullopt).value();
  if (!ended.written.error) ended.written.error = error;
  ended.done(ended.written);
}

}  // namespace adhex::archive
