#include "store/repair.hpp"

#include <algorithm>

#include "protocol/shrinking.hpp"

namespace adhex::store {
namespace {

using std::chrono::seconds;

constexpr Duration survey_period = seconds(60);
/// It lets a node that only restarts come back before third copies are made in its place.
constexpr Duration settling_time = seconds(3);
constexpr Duration retry_after = seconds(10);
constexpr Duration rescue_again_after = seconds(1);
constexpr Duration top_up_after = seconds(2);
constexpr std::uint64_t most_bytes_under_way = 16 << 20;
constexpr std::uint64_t least_task_bytes = most_bytes_under_way / 16;
/// A disk serves all senders in turn, so a node's share of it is that of the pieces under way.
constexpr std::uint64_t least_rescue_bytes = most_bytes_under_way / 64;
constexpr std::uint64_t paced_bytes_per_second = 16 << 20;
/// For its pace, a smaller piece counts as this large: it still takes two syncs.
constexpr std::uint64_t least_paced_bytes = 32 << 10;
constexpr Duration least_rest = std::chrono::milliseconds(2);

}  // namespace

Repair::Repair(Host& host, LocalCopies& local, Peers& peers, Replicator& replicator,
               const Ring& ring, Callback changed)
    : host_(host),
      local_(local),
      peers_(peers),
      replicator_(replicator),
      ring_(ring),
      changed_(std::move(changed)),
      checkpoints_(host, local, peers, ring, Worth::recomputable,
                   {std::bind_front(&Repair::judge, this, std::cref(checkpoints_)),
                    std::bind_front(&Repair::end_batch, this)}),
      precious_(host, local, peers, ring, Worth::precious,
                {std::bind_front(&Repair::judge, this, std::cref(precious_)),
                 std::bind_front(&Repair::end_batch, this)}) {}

bool Repair::draining() const {
  const Member* self = ring_.find(host_.name());
  return self != nullptr && self->state == Member::State::draining;
}

void Repair::follow_ring() {
  const View& view = ring_.view();
  without_full_disks_.reset();
  if (view.single_machine) has_seen_second_copies_ = false;
  leaves_one_machine_ =
      draining() && fewest_machines(view, made_with_one_machine_) < copies_needed(view);
  const std::uint64_t now = layout(view.members);
  if (now != lapses_.layout) lapses_ = {lapses_.count, lapses_.count, now};
  const bool spares_the_same = std::exchange(spared_, ring_.spared()) == ring_.spared();
  // The layout leaves out what becomes of a member that takes no copies.
  const Role role = draining()                    ? Role::draining
                    : ring_.answers(host_.name()) ? Role::up
                                                  : Role::away;
  if (std::exchange(role_, role) == role && spares_the_same &&
      std::tie(now, view.single_machine, view.life) == std::tie(layout_, single_machine_, life_))
    return;
  if (view.life != life_) {
    lack_second_.clear();
    lack_third_.clear();
    without_room_.ids.clear();
  }
  std::tie(layout_, single_machine_, life_) = std::tie(now, view.single_machine, view.life);
  ++changes_;
  handed_on_.clear();
  // Changes that never end leave half of the time for third copies.
  if (!settled_at_ || host_.now() >= *settled_at_ + settling_time) {
    settled_at_ = host_.now() + settling_time;
    host_.after(settling_time, lifetime_.bind([this] { start_tasks(); }));
  }
  checkpoints_.restart();
  precious_.restart();
  changed_();
}

bool Repair::has_handed_over() {
  ADHEX_CHECK(has_notice_);
  if (!draining() || !is_current() || shortfall().pieces > 0) return false;
  if (std::exchange(has_recounted_, true)) return true;
  // A write that was under way as the notice came may have ended after the surveys began.
  checkpoints_.restart();
  precious_.restart();
  return false;
}

bool Repair::is_current() const { return checkpoints_.is_current() && precious_.is_current(); }

Shortfall Repair::shortfall() const {
  return {.layout = is_current() ? layout_ : 0,
          .pieces = lack_second_.size() + lack_third_.size(),
          .without_room = without_room_.ids.size(),
          .lapses = lapses_};
}

void Repair::drop(const PieceId& id) {
  ++lapses_.count;
  local_.remove(id);
}

void Repair::survey_within(Duration delay) {
  const Duration due = host_.now() + delay;
  if (survey_due_ && *survey_due_ <= due) return;
  survey_due_ = due;
  host_.after(delay, lifetime_.bind([this, due] {
    if (survey_due_ != due) return;
    survey_due_.reset();
    retry_missed_ = checkpoints_.is_open() || precious_.is_open();
    checkpoints_.repeat();
    precious_.repeat();
  }));
}

void Repair::end_batch() {
  if (!checkpoints_.is_open() && !precious_.is_open()) {
    const Duration period = std::exchange(retry_missed_, false) ? retry_after : survey_period;
    survey_within(draining() ? settling_time : period);
  }
  start_tasks();
}

// Under a layout that has been surveyed, copies lack only for a moment: they are being written, or
// went elsewhere. So that is no shortfall, unless it turns out that they can't be made.
void Repair::judge(const Survey& survey, const PieceId& id, const Survey::Tally& tally) {
  const LocalCopies::Entry* entry = local_.find(id);
  if (entry == nullptr || entry->gone()) return forget(id);  // Any other holder will offer it.
  const std::size_t held = ring_.zones().count_copies(tally.held);
  if (held == tally.wanted) local_.note_third(id, held > 2);
  Need need = held < tally.wanted ? Need::third_copy : Need::tidying;
  if (held < copies_needed(ring_.view()))
    need = entry->worth == Worth::precious ? Need::second_copy : Need::checkpoint_copy;
  if (need == Need::second_copy && tally.elsewhere == 0) need = Need::rescue;
  if (need == Need::tidying) forget(id);
  if (!survey.is_current() || lack_second_.contains(id)) note_lack(id, need);
  const bool stays = tally.belongs_here || keeps_all();
  if (held < tally.wanted) handed_on_.erase(id);
  if (held < tally.wanted || !(stays || is_handed_on(id))) enqueue(id, need);
}

/// The fault of a failing disk may pass, and a node with notice may come back.
bool Repair::keeps_all() const {
  const Member* self = ring_.find(host_.name());
  return has_notice_ || (self != nullptr && self->disk_fails && !draining());
}

void Repair::note_lack(const PieceId& id, Need need) {
  lack_second_.erase(id);
  lack_third_.erase(id);
  if (need != Need::tidying) (need == Need::third_copy ? lack_third_ : lack_second_).insert(id);
}

void Repair::forget(const PieceId& id) {
  handed_on_.erase(id);
  for (Queue& queue : queues_) queue.ids.erase(id);
  if (lack_second_.erase(id) + lack_third_.erase(id) + without_room_.ids.erase(id) > 0) changed_();
}

void Repair::top_up(const PieceId& id) {
  host_.after(top_up_after, lifetime_.bind([this, id] {
    if (local_.find(id) == nullptr || is_queued(id)) return;
    if (const auto open = under_way_.find(id); open != under_way_.end() && open->second) return;
    enqueue(id, Need::third_copy);
    start_tasks();
  }));
}

void Repair::hurry(const PieceId& id) {
  const LocalCopies::Entry* entry = local_.find(id);
  if (entry == nullptr || under_way_.contains(id)) return;
  enqueue(id, entry->worth == Worth::precious ? Need::awaited : Need::checkpoint_copy);
  start_tasks();
}

bool Repair::is_queued(const PieceId& id) const {
  return std::ranges::any_of(queues_, [&](const Queue& queue) { return queue.ids.contains(id); });
}

void Repair::enqueue(const PieceId& id, Need need) {
  for (Queue& queue : queues_) queue.ids.erase(id);
  if (const auto open = under_way_.find(id); open != under_way_.end()) {
    open->second = need;
  } else {
    queues_.at(static_cast<std::size_t>(need)).ids.insert(id);
  }
}

bool Repair::hurries(Need need) const { return need < Need::third_copy || draining(); }

/// What rests for its pace does not hold up what hurries, and nothing holds up a rescue.
bool Repair::waits(Need need) const {
  if (need == Need::rescue) return bytes_rescuing_ >= most_bytes_under_way;
  if (hurries(need)) return bytes_under_way_ >= most_bytes_under_way;
  return bytes_under_way_ + bytes_resting_ >= most_bytes_under_way || host_.now() < settled_at_;
}

std::optional<std::pair<PieceId, Repair::Need>> Repair::take_next() {
  for (std::size_t rank = 0; rank < queues_.size(); ++rank) {
    const Need need = std::max(static_cast<Need>(rank), Need::rescue);
    Queue& queue = queues_.at(rank);
    if (queue.ids.empty() || waits(need)) continue;
    const auto next = queue.ids.upper_bound(queue.last);
    queue.last = queue.ids.extract(next == queue.ids.end() ? queue.ids.begin() : next).value();
    return std::pair(queue.last, need);
  }
  return std::nullopt;
}

void Repair::start_tasks() {
  if (is_current() && lack_second_.empty() && !single_machine_) has_seen_second_copies_ = true;
  changed_();
  // A node that is taken for down may be cut off, and its copies only look like surplus.
  if (!ring_.answers(host_.name())) return;
  while (const auto task = take_next()) {
    if (local_.find(task->first) != nullptr) start(task->first, task->second);
  }
}

void Repair::start(const PieceId& id, Need need) {
  const LocalCopies::Entry& entry = *local_.find(id);
  const bool rescues = need == Need::rescue;
  const std::uint64_t bytes = std::max(entry.size, rescues ? least_rescue_bytes : least_task_bytes);
  // Several small pieces are under way at once, so each rests for longer than its bytes take.
  const std::uint64_t size = std::max(entry.size, least_paced_bytes);
  const std::uint64_t paced = std::max(size, size * most_bytes_under_way / bytes);
  const Duration rest(hurries(need) ? 0 : paced * 1'000'000 / paced_bytes_per_second);
  const auto make_way = lifetime_.bind([this, bytes] {
    bytes_resting_ -= bytes;
    start_tasks();
  });
  const Done done = [=, this](bool worked) {
    if (const auto again = under_way_.extract(id).mapped()) enqueue(id, *again);
    changed_();
    host_.after(worked ? Duration() : least_rest, lifetime_.bind([=, this] {
      bytes_under_way_ -= bytes;
      if (rescues) bytes_rescuing_ -= bytes;
      bytes_resting_ += bytes;
      host_.after(worked ? rest : Duration(), make_way);
      start_tasks();
    }));
  };
  bytes_under_way_ += bytes;
  if (rescues) bytes_rescuing_ += bytes;
  under_way_[id];
  if (need == Need::room) return give_up(id, done);
  if (!keeps_all()) return offer(id, need, done);
  local_.read(id, [=, this](const std::optional<Copy>& copy) {
    if (copy) return offer(id, need, done);
    // Any other holder will offer it. Only a survey can tell whether there was one.
    lack_second_.contains(id) ? survey_within(retry_after) : forget(id);
    done(false);
  });
}

/// Such a copy stays. If it were marked as leaving, the piece's other holders would make a fourth.
bool Repair::stands_in_for_a_full_disk(const PieceId& id,
                                       const std::vector<const Member*>& holders) {
  const auto is_full = [](const Member* member) { return member->defect == Defect::Kind::disk; };
  if (std::ranges::none_of(holders, is_full)) return false;
  if (!without_full_disks_) {
    const auto view = std::make_shared<View>(ring_.view());
    for (Member& member : view->members) member.disk_fails |= is_full(&member);
    without_full_disks_.emplace(view);
  }
  return std::ranges::count(without_full_disks_->holders(id, holders.size()), host_.name(),
                            &Member::name) > 0;
}

void Repair::offer(const PieceId& id, Need need, const Done& done) {
  LocalCopies::Entry& entry = *local_.find(id);
  const auto holders = ring_.holders(id, copies_wanted(entry.worth));
  if (holders.empty() || !ring_.answers(host_.name())) return done(false);
  const bool enough = holders.size() >= copies_needed(ring_.view());
  // A rescue makes one copy, and leaves the next to a task of its own.
  const bool partly = need == Need::rescue && holders.size() > 2;
  const bool surplus = enough && !partly && !keeps_all() &&
                       std::ranges::find(holders, host_.name(), &Member::name) == holders.end() &&
                       !stands_in_for_a_full_disk(id, holders);
  const bool hands_on = leaves_one_machine_;
  entry.leaving = surplus;
  const auto ended = [=, this, changes = changes_](const Replicator::Result& result) {
    LocalCopies::Entry* now = local_.find(id);
    const bool leaving = now != nullptr && std::exchange(now->leaving, false);
    const bool has_second =
        enough && (result.vouched || result.holders.size() >= copies_needed(ring_.view()));
    const bool has_all = !partly && (!result.error || result.lacks_room);
    if (now != nullptr && changes == changes_) {  // Or else the new survey judges.
      note_lack(id, !has_second ? Need::second_copy : has_all ? Need::tidying : Need::third_copy);
      if (hands_on && !result.error) handed_on_.insert(id);
    }
    if (without_room_.ids.erase(id) > 0 && result.moved && !result.error) use_new_room();
    if (has_second && has_all && result.error) await_room(id);
    local_.note_third(id, result.holders.size() > 2);
    if (result.moved && result.holders.size() > 2) tell_of_third(id, result.holders, true);
    if (partly && has_second && !under_way_.at(id)) enqueue(id, Need::third_copy);
    if (result.error && !(has_second && has_all)) {
      const bool presses = need == Need::rescue && !has_second && !result.lacks_room;
      survey_within(presses ? rescue_again_after : retry_after);
      // Full disks have been asked for room. Those that stay full are left to the surveys.
      if (need == Need::rescue && !has_second && result.lacks_room && result.may_make_room &&
          host_.now() - survey_period < settled_at_)
        host_.after(rescue_again_after, lifetime_.bind([this, id] { rescue_again(id); }));
    }
    // A drain does not wait for a third copy that no disk has room for.
    if (leaving && (!result.error || (draining() && has_second && has_all))) drop(id);
    done(result.moved || surplus);
  };
  Offer offer{id, entry.worth, entry.size, surplus || hands_on, host_.now() - entry.wanted_at};
  offer.spare = entry.worth == Worth::precious;
  const std::size_t wanted = partly ? 2 : holders.size();
  const auto replicated = [=, this](const Replicator::Result& result) {
    if (!result.met_silence) return ended(result);
    Offer request = offer;
    request.life = ring_.view().life;
    request.in_all = wanted;
    delegate(request, result, 0, ended);
  };
  replicator_.replicate(offer, wanted, replicated,
                        partly ? Replicator::First::own : Replicator::First::preferred);
}

/// One cut link must not hold a drain or a warning. So the members that did confirm are asked in
/// turn to get the others' word, and their own, as this node would have.
void Repair::delegate(const Offer& offer, Replicator::Result result, std::size_t holder,
                      const Replicator::Done& done) {
  if (holder < result.holders.size() && result.holders[holder].name == host_.name()) ++holder;
  if (holder == result.holders.size()) return done(result);
  const NodeName name = result.holders[holder].name;
  peers_.call(name, offer, [=, this](const std::optional<Offer::Reply>& reply) mutable {
    if (!reply || (reply->error && !reply->full)) return delegate(offer, result, holder + 1, done);
    result.error = reply->error;
    result.lacks_room = reply->full;
    result.moved = result.moved || !reply->had;
    result.vouched = true;
    done(result);
  });
}

void Repair::stand_in(const Offer& offer, const std::function<void(Offer::Reply)>& respond) {
  if (offer.life.id != local_.life().id || local_.find(offer.id) == nullptr)
    return respond({"it has dropped the piece"});
  Offer own = offer;
  own.in_all = 0;
  replicator_.replicate(own, offer.in_all, [respond](const Replicator::Result& result) {
    respond({result.error, !result.moved, result.lacks_room && result.holders.size() >= 2});
  });
}

}  // namespace adhex::store
