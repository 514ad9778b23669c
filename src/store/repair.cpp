#include "store/repair.hpp"

#include <algorithm>

namespace adhex::store {
namespace {

using std::chrono::seconds;

constexpr Duration survey_period = seconds(60);
constexpr Duration settling_time = seconds(3);
constexpr Duration retry_after = seconds(10);
constexpr Duration top_up_after = seconds(2);
constexpr std::size_t most_ids_asked = 2048;
constexpr std::uint64_t most_bytes_under_way = 16 << 20;
constexpr std::uint64_t least_task_bytes = most_bytes_under_way / 16;
constexpr std::uint64_t paced_bytes_per_second = 16 << 20;
/// For a checkpoint's second copy. Its job is recovering, and needs the disks for its next saves.
constexpr std::uint64_t checkpoint_bytes_per_second = 32 << 20;

std::size_t copies_wanted(Worth worth) { return worth == Worth::precious ? 3 : 2; }

}  // namespace

struct Repair::Survey {
  struct Tally {
    std::size_t held = 0;
    std::size_t wanted = 0;
    bool belongs_here = false;
  };
  std::map<PieceId, Tally> pieces;
  std::size_t unanswered = 0;
  std::size_t needed = 0;  ///< Copies, when it began.
};

Repair::Repair(Host& host, LocalCopies& local, Peers& peers, Replicator& replicator,
               const Ring& ring)
    : host_(host), local_(local), peers_(peers), replicator_(replicator), ring_(ring) {}

bool Repair::draining() const {
  const Member* self = ring_.find(host_.name());
  return self != nullptr && self->state == Member::State::draining;
}

// Then it is either cut off or about to get a later view, and its copies only look like surplus.
bool Repair::is_taken_for_down() const {
  const Member* self = ring_.find(host_.name());
  return self == nullptr || self->state == Member::State::down;
}

void Repair::survey_soon() { survey_within(draining() ? Duration() : settling_time); }

void Repair::make_second_copies() {
  lacks_second_copies_ = true;
  survey_within({});
}

void Repair::survey_within(Duration delay) {
  const Duration due = host_.now() + delay;
  if (survey_due_ && *survey_due_ <= due) return;
  survey_due_ = due;
  host_.after(delay, lifetime_.bind([this, due] {
    if (survey_due_ != due) return;
    survey_due_.reset();
    survey_within(lacks_second_copies_ ? seconds(1) : draining() ? settling_time : survey_period);
    survey();
  }));
}

void Repair::survey() {
  if (is_taken_for_down()) return;
  const auto survey = std::make_shared<Survey>();
  survey->needed = copies_needed(ring_.view());
  std::map<NodeName, std::vector<PieceId>> questions;
  for (const auto& [id, entry] : local_.entries()) {
    if (entry.gone()) continue;  // Any other holder will offer it.
    Survey::Tally& tally = survey->pieces[id];
    for (const Member* member : ring_.holders(id, copies_wanted(entry.worth))) {
      ++tally.wanted;
      tally.belongs_here = tally.belongs_here || member->name == host_.name();
      std::vector<PieceId>& ids = questions[member->name];
      if (ids.size() == most_ids_asked) ask(survey, member->name, std::exchange(ids, {}));
      ids.push_back(id);
    }
  }
  for (auto& [node, ids] : questions) ask(survey, node, std::move(ids));
  if (questions.empty()) conclude(*survey);
}

void Repair::ask(const std::shared_ptr<Survey>& survey, const NodeName& node,
                 std::vector<PieceId> ids) {
  ++survey->unanswered;
  peers_.call(node, Ask{std::move(ids), false, ring_.view().life},
              [this, survey](std::optional<Ask::Reply> reply) {
                if (!reply) reply.emplace();
                for (const PieceId& id : reply->held) ++survey->pieces[id].held;
                if (--survey->unanswered == 0) conclude(*survey);
              });
}

void Repair::conclude(const Survey& survey) {
  const std::size_t needed = copies_needed(ring_.view());
  const auto has_two = [](const auto& piece) { return piece.second.held >= 2; };
  if (survey.needed > 1 && std::ranges::all_of(survey.pieces, has_two))
    lacks_second_copies_ = false;
  for (const auto& [id, tally] : survey.pieces) {
    if (tally.belongs_here && tally.held == tally.wanted) continue;
    enqueue({.id = id, .urgent = tally.held < needed || draining()});
  }
  start_tasks();
}

void Repair::top_up(const PieceId& id) {
  host_.after(top_up_after, lifetime_.bind([this, id] {
    enqueue({id});
    start_tasks();
  }));
}

void Repair::enqueue(const RepairTask& task) {
  const LocalCopies::Entry* entry = local_.find(task.id);
  if (entry == nullptr || !queued_.insert(task.id).second) return;
  const bool first = task.urgent && entry->worth == Worth::precious;
  tasks_.insert(first ? tasks_.begin() : tasks_.end(), task);
}

void Repair::start_tasks() {
  while (!tasks_.empty() && bytes_under_way_ < most_bytes_under_way) {
    const RepairTask task = std::move(tasks_.front());
    tasks_.pop_front();
    const LocalCopies::Entry* entry = local_.find(task.id);
    if (entry == nullptr) {
      queued_.erase(task.id);
      continue;
    }
    const std::uint64_t bytes = std::max(entry->size, least_task_bytes);
    // Several small pieces are under way at once, so each rests for longer than its bytes take.
    const std::uint64_t paced = std::max(entry->size, entry->size * most_bytes_under_way / bytes);
    const bool hurries = task.urgent && (entry->worth == Worth::precious || draining());
    const std::uint64_t rate = task.urgent ? checkpoint_bytes_per_second : paced_bytes_per_second;
    const Duration rest(hurries ? 0 : paced * 1'000'000 / rate);
    const auto make_way = lifetime_.bind([this, bytes, id = task.id] {
      queued_.erase(id);
      bytes_under_way_ -= bytes;
      start_tasks();
    });
    bytes_under_way_ += bytes;
    perform(task, *entry, [this, rest, make_way] { host_.after(rest, make_way); });
  }
}

void Repair::perform(const RepairTask& task, const LocalCopies::Entry& entry, Callback done) {
  const auto holders = ring_.holders(task.id, copies_wanted(entry.worth));
  if (holders.empty() || is_taken_for_down()) return done();
  const bool surplus = holders.size() >= copies_needed(ring_.view()) &&
                       std::ranges::find(holders, host_.name(), &Member::name) == holders.end();
  local_.find(task.id)->leaving = surplus;
  const Offer offer{task.id, entry.worth, entry.size, surplus, host_.now() - entry.wanted_at};
  replicator_.replicate(offer, holders.size(), [=, this](const std::optional<std::string>& error) {
    LocalCopies::Entry* now = local_.find(task.id);
    const bool leaving = now != nullptr && std::exchange(now->leaving, false);
    if (error) {
      survey_within(retry_after);
    } else if (leaving) {
      local_.remove(task.id);
    }
    done();
  });
}

}  // namespace adhex::store
