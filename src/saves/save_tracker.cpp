#include "saves/save_tracker.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "saves/job_state.hpp"
#include "sweep/saves.hpp"

namespace adhex::saves {
namespace {

using sweep::Item;

/// What depends on an item grows from one kind to the next.
enum class Role : std::uint8_t { checkpoint, sweep, carried, kept };

Role role_of(const std::string& name) {
  const Item item = Item::named(name);
  if (item.is_of_sweep()) return item.kind == Item::Kind::state ? Role::checkpoint : Role::sweep;
  return item.is_output() ? Role::carried : Role::kept;
}

}  // namespace

Progress before_evaluation(Progress progress) {
  JobState state = decode_state(progress.state);
  state.evaluation = {};
  progress.state = encode_state(state);
  progress.position = {state.evaluations};
  std::erase_if(progress.manifest.items,
                [](const ItemId& id) { return role_of(id.name) != Role::kept; });
  std::erase_if(progress.manifest.sums,
                [](const auto& sums) { return role_of(sums.first) != Role::kept; });
  return progress;
}

SaveTracker::SaveTracker(const Assignment& assignment, const CheckpointPlan& plan)
    : assignment_(assignment),
      plan_(plan),
      rounds_(assignment.job.problem.rounds()),
      resumed_(plan.resumption().tick > 0),
      last_(assignment.progress) {
  if (!last_) return;
  for (const ItemId& id : last_->manifest.items) {
    if (role_of(id.name) == Role::kept) kept_[id.name] = id;
    if (role_of(id.name) == Role::carried) carried_[id.name] = id;
    const Item::Kind kind = Item::named(id.name).kind;
    if (kind == Item::Kind::state || kind == Item::Kind::chunk) inherited_[id.name] = id;
    if (kind == Item::Kind::samples && first_tick() > rounds_) all_samples_ = id;
  }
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
  doubts_shown_ ? shown_.clear() : kept_.merge(shown_);
  Items kept;
  for (const std::string& name : registers) {
    const bool known = kept_.contains(name);
    kept[name] = known ? kept_[name] : item(op.save, name);
    if (!known) op.registers.push_back(name);
  }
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

bool SaveTracker::kept() const { return !commit_ && is_complete(kept_); }

sweep::Forward SaveTracker::begin_beat(const Progress& point, const sweep::Names& carried,
                                       bool reverse) {
  sweep::Forward op{.from = resumed_ ? plan_.resumption() : schedule::Resumption(),
                    .shape = plan_.shape(resumed_),
                    .reversed = reverse,
                    .first_save = next_};
  ADHEX_CHECK(!goes_back(plan_.at_tick(point.position, op.from.tick)));
  next_ += 2 * rounds_ + 1;
  beat_ = {point, op.first_save};
  if (reverse) beat_->cursor.emplace(op.shape, op.from);
  for (const std::string& name : carried) {
    if (carried_.try_emplace(name, item(op.first_save, name)).second) op.carried.push_back(name);
  }
  if (!all_samples_) all_samples_ = item(op.first_save + rounds_, sweep::samples_item);
  return op;
}

void SaveTracker::end_beat(bool last) {
  // A finished beat's map never changes, but the gradient does with each beat.
  std::erase_if(carried_, [&](const auto& entry) {
    const ItemId* recorded = last_ ? last_->manifest.find(entry.first) : nullptr;
    const bool changes = Item::named(entry.first).kind == Item::Kind::gradient;
    return changes || recorded == nullptr || *recorded != entry.second || last;
  });
  beat_.reset();
  all_samples_.reset();
  inherited_.clear();
  resumed_ = false;
}

void SaveTracker::repeat_beat() {
  end_beat(false);
  repeated_from_ = next_;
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

SaveTracker::Items SaveTracker::items_at(int tick) {
  Items items = kept_;
  items.insert(carried_.begin(), carried_.end());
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
  }
  return items;
}

/// A record frees every item up to its number that it does not name, so no later one may name it.
void SaveTracker::check_follows_last(const Progress& next) const {
  ADHEX_CHECK(!goes_back(next.position));
  for (const ItemId& id : next.manifest.items) {
    const bool is_new = id.epoch == assignment_.epoch && id.save > last_number();
    const ItemId* recorded = last_ && !is_new ? last_->manifest.find(id.name) : nullptr;
    ADHEX_CHECK(is_new ? id.save <= next.save : recorded != nullptr && *recorded == id);
  }
}

std::optional<Progress> SaveTracker::next_record() {
  if (!is_complete(kept_)) return std::nullopt;
  const auto of_ticks = shown_.empty()
                            ? complete_.end()
                            : std::ranges::lower_bound(complete_, shown_.begin()->second.save);
  const std::uint32_t latest = of_ticks == complete_.begin() ? 0 : *std::prev(of_ticks);
  if (beat_ && latest > std::max(beat_->first_save, last_number())) {
    const int tick = static_cast<int>(latest - beat_->first_save);
    Progress progress = beat_->point;
    progress.save = latest;
    progress.position = plan_.at_tick(progress.position, tick);
    progress.manifest = manifest_of(items_at(tick));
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

bool SaveTracker::is_precious(const std::string& item) const { return role_of(item) == Role::kept; }

Progress SaveTracker::last_again() {
  Progress progress = last_.value_or(Progress());
  progress.save = next_++;
  progress.holds_last = false;
  return progress;
}

Progress SaveTracker::fallback(const std::string& item) {
  Progress progress = *last_;
  const std::string start = sweep::state_item(plan_.tick_of(progress.position));
  const Role role = item == start ? Role::sweep : role_of(item);
  Items items;
  for (const ItemId& id : progress.manifest.items) {
    if (role_of(id.name) > role || (role == Role::checkpoint && id.name == start))
      items[id.name] = id;
  }
  JobState state = decode_state(progress.state);
  if (role >= Role::sweep) progress.position = {state.evaluations, progress.position.beat};
  if (role >= Role::carried) {
    progress.position.beat = 0;
    state.evaluation = {};
  }
  if (role == Role::kept) {
    progress = {};
    state = {.earlier_effort = state.earlier_effort};
  }
  progress.save = next_++;
  progress.holds_last = role != Role::kept;
  progress.manifest = manifest_of(items);
  progress.state = encode_state(state);
  return progress;
}

}  // namespace adhex::saves
