// Fetches this node's own copies again when they are found damaged, a few at a time. What fails is
// left to the other holders' surveys.
#pragma once

#include <set>

#include "store/local_copies.hpp"

namespace adhex::store {

class Mender {
 public:
  using Obtain = std::function<void(const PieceId&, Callback done)>;
  Mender(Host& host, const LocalCopies& local, Obtain obtain, Callback changed)
      : host_(host), local_(local), obtain_(std::move(obtain)), changed_(std::move(changed)) {}

  void mend(const PieceId& id) {
    waiting_.insert(id);
    go_on();
  }
  void forget(const PieceId& id) { waiting_.erase(id); }
  std::size_t pieces() const { return waiting_.size() + under_way_; }

 private:
  static constexpr std::size_t most_under_way = 4;

  void go_on() {
    if (!local_.counts()) waiting_.clear();  // The copies belong elsewhere now.
    const Callback make_way = lifetime_.bind([this] {
      --under_way_;
      go_on();
    });
    while (!waiting_.empty() && under_way_ < most_under_way) {
      ++under_way_;
      obtain_(PieceId(std::move(waiting_.extract(waiting_.begin()).value())),
              [this, make_way] { host_.after({}, make_way); });
    }
    changed_();
  }

  Host& host_;
  const LocalCopies& local_;
  Obtain obtain_;
  Callback changed_;
  std::set<PieceId> waiting_;
  std::size_t under_way_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::store
