#include "saves/save_tracker.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "model/observables/names.hpp"
#include "saves/fixed_saves.hpp"
#include "saves/job_state.hpp"
#include "sweep/saves.hpp"

namespace adhex::saves {
namespace {

using sweep::Item;
using Life = Item::Lifetime;

Life life_of(const std::string& name) { return Item::named(name).lifetime(); }

/// Whether finished beats leave it for the rest of their evaluation.
bool is_carried(const std::string& name) {
  const Life life = life_of(name);
  return life == Life::beat || life == Life::evaluation;
}

}  // namespace

std::vector<ItemId> needs_of(const Progress& progress) {
  std::vector<ItemId> items = progress.manifest.items;
  for (const SavedBeats& beats : progress.left_over)
    std::ranges::copy(beats.manifest.items, std::back_inserter(items));
  return items;
}

Progress before_beat(Progress progress) {
  std::vector<std::string> names;
  for (const ItemId& id : progress.manifest.items) {
    if (life_of(id.name) > Life::pass) names.push_back(id.name);
  }
  progress.position = {progress.position.evaluation, progress.position.beat};
  progress.manifest = progress.manifest.only(names);
  progress.left_over.clear();
  return progress;
}

Progress before_evaluation(Progress progress) {
  JobState state = decode_state(progress.state);
  state.evaluation = {};
  progress.state = encode_state(state);
  progress.position = {state.evaluations};
  progress.left_over.clear();
  progress.manifest.first_beats.clear();
  std::erase_if(progress.manifest.items,
                [](const ItemId& id) { return life_of(id.name) != Life::kept; });
  std::erase_if(progress.manifest.sums,
                [](const auto& sums) { return life_of(sums.first) != Life::kept; });
  return progress;
}

SaveTracker::SaveTracker(const Assignment& assignment, const CheckpointPlan& plan)
    : assignment_(assignment),
      plan_(plan),
      rounds_(assignment.job.problem.rounds()),
      last_(assignment.progress) {
  if (!last_) return;
  for (const ItemId& id : last_->manifest.items) {
    if (life_of(id.name) == Life::kept) kept_[id.name] = id;
    if (is_carried(id.name))
      (Item::named(id.name).kind == Item::Kind::frame ? frames_ : carried_)[id.name] = id;
  }
  take_up(rest_of(last_->position.beat));
}

const CheckpointPlan::Rest* SaveTracker::rest_of(int beat) const {
  for (const CheckpointPlan::Rest& rest : plan_.rests()) {
    if (beat >= unbegun_ && rest.beats.has(beat)) return &rest;
  }
  return nullptr;
}

void SaveTracker::take_up(const CheckpointPlan::Rest* rest) {
  rest_ = rest;
  all_samples_.reset();
  inherited_.clear();
  if (rest == nullptr) return;
  for (const ItemId& id : rest->beats.manifest.items) {
    const Item::Kind kind = Item::named(id.name).kind;
    if (kind == Item::Kind::state || kind == Item::Kind::chunk) inherited_[id.name] = id;
    if (kind == Item::Kind::samples && first_tick() > rounds_) all_samples_ = id;
  }
}

std::vector<SavedBeats> SaveTracker::left_over() const {
  std::vector<SavedBeats> all;
  for (const CheckpointPlan::Rest& rest : plan_.rests()) {
    if (rest.beats.end <= unbegun_) continue;
    all.emplace_back(rest.beats).first = std::max(rest.beats.first, unbegun_);
  }
  return all;
}

ItemId SaveTracker::item(std::uint32_t save, const std::string& name) const {
  return {assignment_.id, assignment_.epoch, save, name};
}

std::uint32_t SaveTracker::last_number() const {
  return last_ && last_->epoch == assignment_.epoch ? last_->save : 0;
}

/// An item that is still wanted, and is no later than the last record, was part of that record.
bool SaveTracker::is_complete(const Items& items) const {
  return std::ranges::all_of(items, [&](const auto& entry) {
    const ItemId& id = entry.second;
    return id.epoch < assignment_.epoch || id.save <= last_number() ||
           std::ranges::binary_search(complete_, id.save);
  });
}

void SaveTracker::hear(const Report& report) {
  complete_ = report.saves;
  sums_.hear(report.written);
}

ItemSums SaveTracker::sums_of(const ItemId& id) const {
  const ItemId* recorded = last_ ? last_->manifest.find(id.name) : nullptr;
  if (recorded == nullptr || *recorded != id) return sums_.of(id);
  const auto found = last_->manifest.sums.find(id.name);
  return found == last_->manifest.sums.end() ? ItemSums() : found->second;
}

Manifest SaveTracker::manifest_of(const Items& items) const {
  Manifest manifest;
  for (const auto& [name, id] : items) {
    manifest.items.push_back(id);
    const Manifest* inherited = rest_ != nullptr ? &rest_->beats.manifest : nullptr;
    if (inherited != nullptr && std::ranges::count(inherited->items, id) > 0) {
      if (inherited->sums.contains(name)) manifest.sums[name] = inherited->sums.at(name);
      manifest.placements.try_emplace(id.epoch, inherited->placements.at(id.epoch));
      manifest.first_beats[id.epoch] = inherited->first_beats.at(id.epoch);
      continue;
    }
    manifest.sums[name] = sums_of(id);
    if (manifest.placements.contains(id.epoch)) continue;
    manifest.placements[id.epoch] = id.epoch == assignment_.epoch
                                        ? assignment_.placement
                                        : assignment_.progress->manifest.placements.at(id.epoch);
  }
  return manifest;
}

sweep::Keep SaveTracker::keep(const sweep::Names& registers, std::optional<Progress> point) {
  sweep::Keep op{next_++};
  has_skipped_keep_ = false;
  kept_.merge(shown_);
  Items kept;
  for (const std::string& name : registers) {
    const bool known = kept_.contains(name);
    const ItemId& id = kept[name] = known ? kept_[name] : item(op.save, name);
    if (known) op.reused[name] = id.epoch == assignment_.epoch ? id.save : 0;
    if (!known) op.registers.push_back(name);
  }
  op.again = std::exchange(doubts_kept_, false) || !point;
  if (op.again) rewrite_ = op.save;
  kept_ = std::move(kept);
  commit_ = std::move(point);
  if (commit_) commit_->save = op.save;
  return op;
}

sweep::Keep SaveTracker::show(const sweep::Names& registers) {
  const sweep::Keep op{next_++, registers};
  for (const std::string& name : registers) shown_[name] = item(op.save, name);
  return op;
}

bool SaveTracker::kept() const {
  const bool rewrites =
      rewrite_ > last_number() && !std::ranges::binary_search(complete_, rewrite_);
  return !commit_ && !rewrites && is_complete(kept_);
}

sweep::Forward SaveTracker::begin_beat(const Progress& point, int end, const sweep::Names& carried,
                                       bool reverse) {
  unbegun_ = std::max(unbegun_, end);
  sweep::Forward op{
      .from = schedule().from, .shape = schedule().shape, .reversed = reverse, .first_save = next_};
  ADHEX_CHECK(!goes_back(plan_.at_tick(point.position, op.from.tick)));
  next_ += 2 * rounds_ + 1;
  beat_ = {point, end, op.first_save};
  if (reverse) beat_->cursor.emplace(op.shape, op.from);
  for (const std::string& name : carried) {
    ADHEX_CHECK(is_carried(name));
    const bool is_new = carried_.try_emplace(name, item(op.first_save, name)).second;
    (is_new ? op.carried : op.reused).push_back(name);
  }
  if (!all_samples_) all_samples_ = item(op.first_save + rounds_, sweep::samples_item);
  return op;
}

void SaveTracker::film() {
  const model::Problem& problem = assignment_.job.problem;
  const Beat& beat = beat_.value();
  const int number = beat.point.position.beat;
  ADHEX_CHECK(beat.end == number + 1);
  for (std::size_t frame = 0; const int step : problem.beats[number].frames) {
    const std::string name = model::frame_name(number, frame++);
    const int tick = sweep::frame_tick(problem, step);
    if (tick > first_tick()) frames_[name] = item(beat.first_save + tick, name);
    ADHEX_CHECK(frames_.contains(name));
  }
}

SaveTracker::Items SaveTracker::with_frames(Items items, std::uint32_t save) const {
  for (const auto& [name, id] : frames_) {
    if (id.epoch < assignment_.epoch || id.save <= save) items[name] = id;
  }
  return items;
}

sweep::Names SaveTracker::inherited_frames() const {
  sweep::Names names;
  for (const auto& [name, id] : frames_) {
    if (id.epoch < assignment_.epoch) names.push_back(name);
  }
  return names;
}

void SaveTracker::end_beat(bool last) {
  if (std::exchange(doubts_carried_, false) || last) carried_.clear();
  std::erase_if(carried_, [&](const auto& entry) {
    const ItemId* recorded = last_ ? last_->manifest.find(entry.first) : nullptr;
    const bool changes = life_of(entry.first) == Life::beat && !planted("save-reuses-a-sum");
    return changes || recorded == nullptr || *recorded != entry.second;
  });
  take_up(rest_of(std::exchange(beat_, std::nullopt).value().end));
}

void SaveTracker::repeat_beat() {
  end_beat(false);
  take_up(nullptr);
  repeated_from_ = next_;
}

void SaveTracker::give_up_evaluation() {
  unbegun_ = static_cast<int>(assignment_.job.problem.beats.size());
  end_beat(true);
}

bool SaveTracker::goes_back(const Position& to) const {
  return last_ && last_number() >= repeated_from_ && comes_before(to, last_->position);
}

std::optional<std::uint32_t> SaveTracker::first_save() const {
  return beat_ ? std::optional(beat_->first_save) : std::nullopt;
}

std::vector<schedule::Checkpoint> SaveTracker::checkpoints_at(int tick) {
  using Kind = schedule::Action::Kind;
  Beat& beat = beat_.value();
  if (!beat.cursor) return {{tick, tick}};
  const int round = std::min(tick, 2 * rounds_ - tick);
  const auto reaches = [&](const schedule::Action& action) {
    return tick < rounds_ ? action.end > round
                          : action.kind == Kind::reverse && action.first <= round;
  };
  while (!reaches(beat.action)) {
    const auto action = beat.cursor->next();
    ADHEX_CHECK(action.has_value());
    beat.action = *action;
  }
  return beat.cursor->saved_at(round);
}

bool SaveTracker::has_unsaved_beats() const {
  const Position& now = beat_.value().point.position;
  const Position saved = last_ ? last_->position : Position();
  return now.beat > 0 &&
         std::pair(saved.evaluation, saved.beat) < std::pair(now.evaluation, now.beat);
}

SaveTracker::Items SaveTracker::items_at_start() const {
  Items items = kept_;
  items.insert(carried_.begin(), carried_.end());
  return items;
}

SaveTracker::Items SaveTracker::items_at(int tick) {
  Items items = items_at_start();
  const std::uint32_t save = beat_->first_save + tick;
  if (tick < rounds_) {
    items[sweep::samples_item] = item(save, sweep::samples_item);
  } else {
    items[sweep::samples_item] = *all_samples_;
    items[sweep::adjoint_item] = item(save, sweep::adjoint_item);
  }
  for (const int end : sweep::chunk_ends(assignment_.job.problem, tick)) {
    const std::string name = sweep::chunk_item(end);
    items[name] = end > first_tick() ? item(beat_->first_save + end, name) : inherited_.at(name);
  }
  for (const auto& [round, first_tick, slot] : checkpoints_at(tick)) {
    if (round != tick && planted("save-drops-checkpoints")) continue;
    const std::string name = sweep::state_item(round);
    items[name] = first_tick ? item(beat_->first_save + *first_tick, name) : inherited_.at(name);
    const bool is_skipped = beat_->is_sparse && round != tick && !is_recorded(items[name]);
    if (is_skipped || beat_->dropped.contains(items[name])) items.erase(name);
  }
  return items;
}

bool SaveTracker::is_recorded(const ItemId& id) const {
  const auto names_it = [&](const Manifest& manifest) {
    const ItemId* named = manifest.find(id.name);
    return named != nullptr && *named == id;
  };
  return last_ && (names_it(last_->manifest) ||
                   std::ranges::any_of(last_->left_over, names_it, &SavedBeats::manifest));
}

/// A record frees every item up to its number that it does not name, so no later one may name it.
void SaveTracker::check_follows_last(const Progress& next) const {
  ADHEX_CHECK(!goes_back(next.position));
  for (const ItemId& id : next.manifest.items) {
    const bool is_new = id.epoch == assignment_.epoch && id.save > last_number();
    ADHEX_CHECK(is_new ? id.save <= next.save : is_recorded(id));
  }
  for (const SavedBeats& beats : next.left_over) {
    for (const ItemId& id : beats.manifest.items) ADHEX_CHECK(is_recorded(id));
  }
}

std::optional<Progress> SaveTracker::next_record() {
  if (!is_complete(kept_)) return std::nullopt;
  const auto of_ticks = shown_.empty()
                            ? complete_.end()
                            : std::ranges::lower_bound(complete_, shown_.begin()->second.save);
  const std::uint32_t latest = of_ticks == complete_.begin() ? 0 : *std::prev(of_ticks);
  if (beat_ && !has_skipped_keep() && latest > std::max(beat_->first_save, last_number())) {
    const int tick = static_cast<int>(latest - beat_->first_save);
    Progress progress = beat_->point;
    progress.save = latest;
    // In a beat of one segment, the opening save holds nothing but the beats before.
    const bool of_start =
        tick == opening_tick && !is_lossless(schedule().shape.segments, schedule().work, tick);
    if (!of_start) progress.position = plan_.at_tick(progress.position, tick);
    progress.manifest =
        manifest_of(with_frames(of_start ? items_at_start() : items_at(tick), latest));
    std::erase_if(progress.manifest.first_beats,
                  [&](const auto& of) { return of.second == progress.position.beat; });
    progress.left_over = left_over();
    check_follows_last(progress);
    return progress;
  }
  if (!commit_) return std::nullopt;
  commit_->manifest = manifest_of(kept_);
  check_follows_last(*commit_);
  return commit_;
}

void SaveTracker::recorded(const Progress& progress) {
  last_ = progress;
  sums_.forget_up_to(progress.save);
  if (commit_ && commit_->save <= progress.save) commit_.reset();
}

Fingerprint SaveTracker::seal() const {
  Fingerprinter all;
  for (const CheckpointPlan::Rest& rest : plan_.rests()) all.add(rest.beats);
  if (beat_)
    all.add(
        fingerprint(beat_->point, beat_->end, beat_->first_save, beat_->dropped, beat_->is_sparse));
  all.add(fingerprint(rounds_, unbegun_, last_, complete_, sums_, next_, kept_, shown_, commit_,
                      carried_, frames_, all_samples_, inherited_));
  if (!frames_.empty()) plant_flip_at("flip-in-the-list-of-frames", &frames_.begin()->second.job);
  return all.result();
}

bool SaveTracker::is_precious(const std::string& item) const {
  return life_of(item) == Life::kept && assignment_.job.kind != JobKind::verify;
}

/// The number of the first item that must be written, and that no record has.
std::optional<std::uint32_t> SaveTracker::first_waiting(bool of_frames) const {
  std::optional<std::uint32_t> first;
  for (const Items* items : {&kept_, &shown_, &frames_}) {
    if (items == &frames_ && !of_frames) continue;
    for (const auto& [name, id] : *items) {
      if (id.epoch == assignment_.epoch && id.save > last_number())
        first = std::min(first.value_or(id.save), id.save);
    }
  }
  return first;
}

/// No block has its frames any more, so no record may free them.
Progress SaveTracker::renumbered(Progress progress, std::uint32_t save) const {
  const Manifest frames = manifest_of(with_frames({}, save));
  Manifest& manifest = progress.manifest;
  std::erase_if(manifest.items, [&](const ItemId& id) { return frames.sums.contains(id.name); });
  std::ranges::copy(frames.items, std::back_inserter(manifest.items));
  std::ranges::sort(manifest.items, {}, &ItemId::name);
  manifest.placements.insert(frames.placements.begin(), frames.placements.end());
  for (const auto& [name, sums] : frames.sums) manifest.sums[name] = sums;
  progress.save = save;
  progress.holds_last = false;
  return progress;
}

bool SaveTracker::frees_any(const Progress& next) const {
  return next.save > last_number() || (last_ && needs_of(next).size() < needs_of(*last_).size());
}

/// An open beat's later saves may use what its unrecorded ones have written, so that stays. Earlier
/// beats' failed saves go.
std::uint32_t SaveTracker::first_needed_by_beat() const {
  const std::uint32_t first = beat_.value().first_save;
  return std::min(first, first_waiting(false).value_or(first));
}

/// The record without the checkpoints that are not `spared`, if that frees anything.
std::optional<Progress> SaveTracker::freeing(const Items& spared, std::uint32_t first_to_stay) {
  const Progress last = last_.value_or(Progress());
  Progress next =
      renumbered(without_checkpoints(last, spared), std::max(last_number(), first_to_stay - 1));
  if (!frees_any(next)) return std::nullopt;
  for (const ItemId& id : last.manifest.items) {
    if (beat_ && next.manifest.find(id.name) == nullptr) beat_->dropped.insert(id);
  }
  return next;
}

/// Inherited checkpoints stay, since no block has them in memory.
std::optional<Progress> SaveTracker::drop_checkpoints(bool for_frames) {
  const std::optional<std::uint32_t> waiting = first_waiting(for_frames);
  if (!waiting) return std::nullopt;
  return freeing(inherited_, beat_ ? first_needed_by_beat() : *waiting);
}

std::optional<Progress> SaveTracker::thin_out() {
  beat_.value().is_sparse = true;
  if (!last_ || commit_) return std::nullopt;
  std::map<int, ItemId> checkpoints;
  for (const ItemId& id : last_->manifest.items) {
    const Item item = Item::named(id.name);
    if (item.kind == Item::Kind::state) checkpoints[item.number] = id;
  }
  Items spared = inherited_;
  for (std::size_t place = 0; const auto& [round, id] : checkpoints) {
    if (++place % 2 == 0 || checkpoints.size() <= fewest_checkpoints)
      spared.try_emplace(id.name, id);
  }
  return freeing(spared, first_needed_by_beat());
}

std::uint32_t SaveTracker::sparse_until() const {
  return beat_ && beat_->is_sparse ? beat_->first_save + 2 * rounds_ + 1 : 0;
}

/// A forward step's own state stays.
Progress SaveTracker::without_checkpoints(Progress progress, const Items& spared) const {
  const std::string start = sweep::state_item(plan_.tick_of(progress.position));
  std::vector<std::string> names;
  for (const ItemId& id : progress.manifest.items) {
    const bool is_spared = spared.contains(id.name) && spared.at(id.name) == id;
    if (life_of(id.name) > Life::checkpoint || id.name == start || is_spared)
      names.push_back(id.name);
  }
  Manifest rest = progress.manifest.only(names);
  rest.first_beats = std::move(progress.manifest.first_beats);
  progress.manifest = std::move(rest);
  return progress;
}

Progress SaveTracker::last_again() {
  Progress progress = last_.value_or(Progress());
  progress.save = next_++;
  progress.holds_last = false;
  return progress;
}

Progress SaveTracker::fallback(const std::string& item) {
  Progress progress = *last_;
  const auto is_open = [&](const SavedBeats& beats) {
    return beat_ && beats.has(beat_->point.position.beat);
  };
  // The item is then of a beat that the last record had left over, and that record's own beat
  // stays.
  if (life_of(item) <= Life::pass && std::erase_if(progress.left_over, is_open) > 0) {
    progress.save = next_++;
    progress.holds_last = true;
    return progress;
  }
  const std::string start = sweep::state_item(plan_.tick_of(progress.position));
  Life life = item == start ? Life::pass : life_of(item);
  if (is_carried(item)) life = Life::evaluation;  // Either way, all its beats must run again.
  std::vector<std::string> names;
  for (const ItemId& id : progress.manifest.items) {
    if (life_of(id.name) > life) names.push_back(id.name);
  }
  JobState state = decode_state(progress.state);
  if (life >= Life::pass) progress.position = {state.evaluations, progress.position.beat};
  if (life >= Life::evaluation) {
    progress.position.beat = 0;
    state.evaluation = {};
  }
  if (life == Life::kept) {
    progress = {};
    state = {.earlier_effort = state.earlier_effort};
  }
  progress.save = next_++;
  progress.holds_last = life != Life::kept;
  progress.manifest =
      life == Life::checkpoint ? without_checkpoints(*last_).manifest : last_->manifest.only(names);
  progress.left_over.clear();  // The item may be theirs.
  progress.state = encode_state(state);
  return progress;
}

}  // namespace adhex::saves
