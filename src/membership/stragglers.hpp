// Gives up an operation that never ends on a disk that goes on with later ones, as over a bad
// sector. One that is only waiting its turn has not been overtaken, and is left alone.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "protocol/host.hpp"

namespace adhex::membership {

template <class Result>
class Stragglers {
 public:
  using Done = std::function<void(Result)>;

  /// Returns what the disk is to call in place of `done`, while this object lives.
  Done watch(const std::string& name, Done done) {
    open_[++begun_] = {name, std::move(done)};
    return [this, number = begun_](Result result) { end(number, std::move(result)); };
  }

  /// Whether an operation on this file has been given up, and has still not ended.
  bool is_stuck(const std::string& name) const {
    return std::ranges::any_of(given_up_, [&](const auto& one) {
      return one.second.name == name && !one.second.replaced;
    });
  }

  /// Another file has this name now.
  void note_replaced(const std::string& name) {
    for (auto& [number, one] : given_up_) one.replaced = one.replaced || one.name == name;
  }

  std::optional<std::string> first_stuck() const {
    return given_up_.empty() ? std::nullopt : std::optional(given_up_.begin()->second.name);
  }

  /// Those that were overtaken over `limit` ago get the `failure`.
  void pass(Duration passed, Duration limit, const Result& failure) {
    now_ += passed;
    while (!open_.empty() && now_ - open_.begin()->second.overtaken.value_or(now_) > limit) {
      const auto first = open_.extract(open_.begin());
      given_up_[first.key()] = {first.mapped().name};
      first.mapped().done(failure);
    }
  }

 private:
  struct GivenUp {
    std::string name;
    bool replaced = false;
  };
  struct Open {
    std::string name;
    Done done;
    /// One that waited for an earlier operation on its file joins the queue behind later ones.
    std::optional<std::uint64_t> last_ahead;
    std::optional<Duration> overtaken;
  };

  void end(std::uint64_t number, Result result) {
    given_up_.erase(number);
    const auto ended = open_.extract(number);
    if (!ended) return;
    for (auto& [other, open] : open_) {
      if (other > number && !open.last_ahead) break;
      if (open.name == ended.mapped().name) open.overtaken.reset();
      if (open.name == ended.mapped().name || !open.last_ahead) open.last_ahead = begun_;
      if (number > *open.last_ahead && !open.overtaken) open.overtaken = now_;
    }
    ended.mapped().done(std::move(result));
  }

  Duration now_{};
  std::uint64_t begun_ = 0;
  std::map<std::uint64_t, Open> open_;
  std::map<std::uint64_t, GivenUp> given_up_;
};

}  // namespace adhex::membership
