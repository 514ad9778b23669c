#include "archive/entry.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "control/stored.hpp"
#include "recovery/second_copies.hpp"
#include "saves/job_state.hpp"

namespace adhex::archive {
namespace {

/// The part of an object that every later format will have too. Its checksum follows it.
struct Envelope {
  std::uint32_t format = entry_format;
  std::uint32_t record_format = control::record_format;  ///< Of the state.
  Bytes body;
  ADHEX_FIELDS(format, record_format, body)
};

/// Of a save or a result.
recovery::NamedItems named_items(const State& state) {
  const auto* outcome = std::get_if<Outcome>(&state);
  return outcome != nullptr ? recovery::items_of(outcome->manifest)
                            : recovery::items_of(std::get<Progress>(state));
}

}  // namespace

/// What is not named here counts, so a field that is added to a job counts too.
std::string key_of(Job job) {
  job.resources = {};
  job.label.clear();
  job.notes.clear();
  job.accepted.clear();
  job.provenance = {};
  job.owner.clear();
  job.lists.clear();
  return content_hash(encode(job)).hex();
}

Rank rank_of(const State& state, const Job& job) {
  const auto* progress = std::get_if<Progress>(&state);
  if (progress == nullptr)
    return {std::holds_alternative<Job>(state) ? Rank::Stage::inputs : Rank::Stage::result};
  const saves::JobState saved = saves::decode_state(progress->state);
  const Position& at = progress->position;
  const auto count = [](int number) { return static_cast<std::uint32_t>(number); };
  return {Rank::Stage::progress,
          count(at.evaluation),
          count(saved.fit.coarse_evaluations + saved.fit.steps_of_trust),
          count(at.beat),
          saved.evaluation.dense_reruns,
          count(at.phase == Phase::reverse ? 2 * job.problem.steps - at.step : at.step)};
}

std::string describe(const State& state, const Job& job) {
  const auto* progress = std::get_if<Progress>(&state);
  if (progress == nullptr) return std::holds_alternative<Job>(state) ? "the inputs" : "the result";
  const Position& at = progress->position;
  std::vector<std::string> parts;
  if (!progress->history.empty())
    parts.push_back(fmt::format("iteration {}", progress->history.back().number));
  // The history stands still while a fit tries other starts, and finds its trust and error bars.
  const saves::FitState fit = saves::decode_state(progress->state).fit;
  const auto* searching = std::get_if<saves::Searching>(&fit.phase);
  if (searching != nullptr ? searching->best.has_value() : !fit.is_in<saves::Starting>())
    parts.push_back(fmt::format("evaluation {}", at.evaluation));
  if (job.problem.beats.size() > 1 && rank_of(state, job).is_step())
    parts.push_back(fmt::format("beat {}", at.beat));
  if (at.phase == Phase::forward) parts.push_back(fmt::format("forward step {}", at.step));
  if (at.phase == Phase::reverse) parts.push_back(fmt::format("reverse step {}", at.step));
  if (parts.empty()) return fmt::format("the start of evaluation {}", at.evaluation);
  return fmt::to_string(fmt::join(parts, ", "));
}

std::vector<ItemId> items_of(const State& state) {
  std::set<ItemId> items;
  if (const auto* job = std::get_if<Job>(&state)) {
    for (const auto& [name, contents] : job->inputs) items.insert({.name = name});
  } else {
    for (const auto& [manifest, item] : named_items(state)) items.insert(*item);
  }
  return {items.begin(), items.end()};
}

std::vector<PieceId> pieces_of(const State& state, const ItemId& item, const Job& job) {
  std::vector<PieceId> pieces;
  if (const auto* archived = std::get_if<Job>(&state)) {
    for (const Hash& content : archived->inputs.at(item.name))
      pieces.push_back(input_piece(job.owner, content));
    return pieces;
  }
  for (const auto& [manifest, named] : named_items(state)) {
    if (*named == item) return recovery::pieces_of(*manifest, item, job);
  }
  return pieces;
}

const PackedItem* Entry::find(const ItemId& id) const {
  const auto found = std::ranges::find(items, id, &PackedItem::id);
  return found == items.end() ? nullptr : &*found;
}

std::set<Stamp> Entry::pack_stamps() const {
  std::set<Stamp> stamps;
  for (const PackedItem& item : items) stamps.insert(item.stamp);
  return stamps;
}

std::set<std::string> Entry::pack_names() const {
  std::map<Stamp, std::set<std::pair<std::uint32_t, std::uint32_t>>> packs;
  for (const PackedItem& item : items) {
    auto& of_stamp = packs[item.stamp];
    for (const Extent& piece : item.pieces) of_stamp.emplace(piece.packer, piece.part);
  }
  std::set<std::string> names;
  for (const auto& [of, numbers] : packs) {
    for (const auto& [packer, part] : numbers) names.insert(of.pack_name(packer, part));
  }
  return names;
}

std::vector<Bytes> wrap(Bytes body) {
  const Bytes envelope = encode(Envelope{.body = std::move(body)});
  return {envelope, Bytes::adopt(std::vector{checksum(envelope.view())})};
}

std::optional<ArchiveError> unwrap(const Bytes& object, const std::string& name,
                                   const std::function<void(const Bytes&)>& read) {
  const auto damaged = [&](std::string_view how) {
    return ArchiveError{ArchiveError::Kind::damaged, fmt::format("{} {}", name, how)};
  };
  if (object.size() < sizeof(Hash)) return damaged("is cut off");
  const Bytes sealed = object.slice(0, object.size() - sizeof(Hash));
  if (checksum(sealed.view()) != object.slice(sealed.size(), sizeof(Hash)).to_vector<Hash>()[0])
    return damaged("is cut off or damaged");
  try {
    const auto envelope = decode<Envelope>(sealed);
    if (envelope.format > entry_format || envelope.record_format > control::record_format) {
      return ArchiveError{
          ArchiveError::Kind::unusable,
          fmt::format("a later release of adhex wrote {}, in format {}.{}; this one reads {}.{}",
                      name, envelope.format, envelope.record_format, entry_format,
                      control::record_format)};
    }
    read(envelope.body);
    return std::nullopt;
  } catch (const Failure& failure) {
    return damaged(fmt::format("can't be used: {}", failure.what()));
  }
}

std::vector<Bytes> to_object(const Entry& entry) { return wrap(encode(entry)); }

std::variant<Entry, ArchiveError> from_object(const Bytes& object, const std::string& key,
                                              const Stamp& stamp) {
  Entry entry;
  const auto read = [&](const Bytes& body) {
    entry = decode<Entry>(body);
    if (entry.key != key) fail("it is of another job");
    if (entry.stamp != stamp) fail("it was written under another name");
  };
  if (const auto error = unwrap(object, stamp.entry_name(), read)) return *error;
  return entry;
}

std::variant<Entry, ArchiveError> whole_entry(const Bytes& object, const std::string& key,
                                              const Stamp& stamp, const Catalogue& listed) {
  auto read = from_object(object, key, stamp);
  const auto* entry = std::get_if<Entry>(&read);
  if (entry == nullptr) return read;
  for (const std::string& pack : entry->pack_names()) {
    if (!listed.has(pack)) return ArchiveError{ArchiveError::Kind::missing, pack + " is missing"};
  }
  return read;
}

}  // namespace adhex::archive
