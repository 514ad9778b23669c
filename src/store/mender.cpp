#include "store/mender.hpp"

namespace adhex::store {
namespace {

constexpr std::size_t most_under_way = 4;
constexpr std::size_t most_checked_at_once = 256;
constexpr Duration mend_again_after = std::chrono::seconds(2);

}  // namespace

void Mender::mend(const PieceId& id) {
  lacking_.insert(id);
  waiting_.insert(id);
  go_on();
}

void Mender::forget(const PieceId& id) {
  waiting_.erase(id);
  unreviewed_.erase(id);
  if (lacking_.erase(id) > 0) changed_();
}

void Mender::add_to(Holdings& review) {
  for (std::size_t count = 0; count < most_checked_at_once && !unreviewed_.empty(); ++count) {
    const PieceId id = std::move(unreviewed_.extract(unreviewed_.begin()).value());
    id.is_input() ? review.inputs.push_back(id.content) : review.items.push_back(id.item);
  }
}

void Mender::forget(const Holdings& garbage) {
  for (const Hash& content : garbage.inputs) forget(PieceId{.content = content});
  for (const ItemId& item : garbage.items) {
    auto next = lacking_.lower_bound({.item = item});
    while (next != lacking_.end() && next->item == item) forget(PieceId(*next++));
  }
}

void Mender::go_on() {
  if (!local_.counts()) {  // The copies belong elsewhere now.
    for (std::set<PieceId>* ids : {&lacking_, &waiting_, &unreviewed_}) ids->clear();
  }
  while (!waiting_.empty() && under_way_ < most_under_way) {
    ++under_way_;
    const PieceId id = std::move(waiting_.extract(waiting_.begin()).value());
    obtain_(id, [this, id](bool settled) {
      host_.after({}, lifetime_.bind([=, this] { end_try(id, settled); }));
    });
  }
  changed_();
}

/// A piece that waits has been found damaged again since this try began.
void Mender::end_try(const PieceId& id, bool settled) {
  --under_way_;
  if (settled && !waiting_.contains(id)) forget(id);
  if (!settled && lacking_.contains(id)) {
    unreviewed_.insert(id);
    host_.after(mend_again_after, lifetime_.bind([this, id] {
      if (lacking_.contains(id)) mend(id);
    }));
  }
  go_on();
}

}  // namespace adhex::store
