#include "store/survey.hpp"

namespace adhex::store {
namespace {

constexpr std::size_t batch_size = 512;
constexpr std::size_t most_passed_at_once = 2048;

}  // namespace

// An open batch is finished, so that repair advances however often the layout changes.
void Survey::restart() {
  current_ = false;
  unanswering_.clear();
  lapses_.clear();
  lap_.begin();
  if (!std::exchange(busy_, true)) return go_on();
  if (!batch_) return;
  batch_->is_outdated = true;
  std::erase_if(batch_->awaited, [this](const NodeName& node) {
    const Member* member = ring_.find(node);
    return member == nullptr || !member->holds_copies();
  });
  host_.after({}, lifetime_.bind([this] {
    if (batch_ && batch_->awaited.empty()) conclude();
  }));
}

void Survey::repeat() {
  if (std::exchange(busy_, true)) return;
  lap_.begin();
  go_on();
}

std::uint64_t Survey::mark_of(const Tally& tally, const LapseCounts& lapses) {
  std::uint64_t mark = 0;
  for (const auto& [node, incarnation] : tally.asked) {
    const auto heard = lapses.find(node);
    if (heard == lapses.end()) return 0;
    mark = mix(mix(mark + checksum(node).low + incarnation) + heard->second) | 1;
  }
  return mark;
}

void Survey::go_on() {
  host_.after({}, lifetime_.bind([this] { local_.when_listed([this] { ask_next(); }); }));
}

void Survey::ask_next() {
  // A node that is taken for down is cut off or about to get a later view.
  if (!ring_.answers(host_.name())) {
    busy_ = false;
    return;
  }
  batch_ = std::make_shared<Batch>();
  std::map<NodeName, std::vector<PieceId>> questions;
  std::size_t passed = 0;
  lap_.walk([&](const PieceId& id, const LocalCopies::Entry& entry) {
    if (entry.worth != worth_) return true;
    Tally tally;
    for (const Member* member : ring_.holders(id, copies_wanted(worth_))) {
      ++tally.wanted;
      tally.belongs_here = tally.belongs_here || member->name == host_.name();
      tally.asked.emplace_back(member->name, member->incarnation);
    }
    if (entry.surveyed != 0 && entry.surveyed == mark_of(tally, lapses_))
      return ++passed < most_passed_at_once;
    for (const auto& [node, incarnation] : tally.asked) questions[node].push_back(id);
    batch_->pieces[id] = std::move(tally);
    return batch_->pieces.size() < batch_size;
  });
  for (auto& [node, ids] : questions) ask(node, std::move(ids));
  if (batch_->awaited.empty()) conclude();
}

void Survey::ask(const NodeName& node, std::vector<PieceId> ids) {
  // Or a cut link would cost every batch its seconds of silence.
  if (unanswering_.contains(node) && peers_.is_silent(node)) return;
  batch_->awaited.insert(node);
  peers_.call(node, Ask{std::move(ids), false, ring_.view().life},
              [this, node, machine = ring_.find(node)->machine,
               asked = std::weak_ptr(batch_)](const std::optional<Ask::Reply>& reply) {
                if (asked.expired() || batch_->awaited.erase(node) == 0) return;
                if (!reply) unanswering_.insert(node);
                if (reply && reply->counts) {
                  batch_->lapses[node] = reply->lapses;
                  for (const PieceId& id : reply->held) {
                    Tally& tally = batch_->pieces[id];
                    tally.held.push_back(machine);
                    if (node != host_.name()) ++tally.elsewhere;
                  }
                }
                if (batch_->awaited.empty()) conclude();
              });
}

void Survey::conclude() {
  const std::shared_ptr<Batch> batch = std::exchange(batch_, {});
  for (const auto& [id, tally] : batch->pieces) {
    const bool is_settled =
        tally.belongs_here && tally.wanted > 1 && tally.held.size() == tally.wanted;
    if (LocalCopies::Entry* entry = local_.find(id))
      entry->surveyed = is_settled ? mark_of(tally, batch->lapses) : 0;
    events_.counted(id, tally);
  }
  busy_ = lap_.is_open();
  current_ = current_ || !busy_;
  if (current_) {
    lapses_.clear();
  } else if (!batch->is_outdated) {
    for (const auto& [node, count] : batch->lapses) lapses_[node] = count;
  }
  if (busy_) go_on();
  events_.batch_ended();
}

}  // namespace adhex::store
