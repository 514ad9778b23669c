#include "archive/couriers.hpp"

#include <algorithm>

#include "base/codec.hpp"
#include "control/timing.hpp"

namespace adhex::archive {
namespace {

constexpr std::uint32_t most_tries = 4;
/// An errand that has failed for this long gets no third try, since the archive itself hangs.
constexpr Duration longest_tries = 30s;
/// A node with so many lapses is spared its errands for a while.
constexpr int lapses_until_shunned = 2;
constexpr Duration shunned_for = 1min;
/// For another node to show that only one machine's mount hangs.
constexpr Duration wait_for_stand_in = 2s;
constexpr Duration shortest_hang = 10s;

}  // namespace

/// One call's errands. They go out in waves, and a node has at most one of a wave, since each may
/// hold a pack in its memory.
class Couriers::Round {
 public:
  enum class For : std::uint8_t { pieces, listing, object };

  Round(Couriers& couriers, Place place, std::map<NodeName, Bytes> works, For purpose, Done done)
      : couriers_(couriers), place_(std::move(place)), purpose_(purpose), done_(std::move(done)) {
    for (auto& [node, work] : works) open_[node].work = std::move(work);
    begin();
  }

 private:
  struct Open {
    Bytes work;
    std::uint32_t tries = 0;
    Duration spent{};
    std::optional<ArchiveError> error;
    std::map<NodeName, std::string> unusable_on;  ///< With the reasons.
    std::shared_ptr<void> sent;

    bool is_hopeless() const { return tries >= (spent < longest_tries ? most_tries : 2); }
  };

  void begin() {
    Host& host = couriers_.host_;
    landmark_ = couriers_.landmark_;
    if (!landmark_ && place_.key != first_folder_of(place_.key)) {
      return host.after(
          {}, lifetime_.bind([this] { end(ArchiveError{.reason = "it has no head yet"}); }));
    }
    for (const auto& [node, errand] : open_) {
      if (purpose_ != For::pieces || !couriers_.is_shunned(node)) give(node, node);
    }
    if (under_way_ == 0) host.after({}, lifetime_.bind([this] { next_wave(); }));
  }

  void give(const NodeName& meant_for, const NodeName& node) {
    Open& errand = open_.at(meant_for);
    ++under_way_;
    const auto ended = [=, this, began = couriers_.host_.now()](std::optional<ErrandResult> got) {
      open_.at(meant_for).spent += couriers_.host_.now() - began;
      take(meant_for, node, began, std::move(got));
      if (--under_way_ == 0) next_wave();
    };
    if (landmark_ && couriers_.landmark_) landmark_ = couriers_.landmark_;
    errand.sent = couriers_.dispatch_.send(
        node, {place_, landmark_.value_or(""), errand.tries++, errand.work}, ended);
  }

  void take(const NodeName& meant_for, const NodeName& node, Duration began,
            std::optional<ErrandResult> result) {
    Open& errand = open_.at(meant_for);
    if (!result) {
      failed_.insert(node);
      if (!errand.error) errand.error = {ArchiveError::Kind::cluster, node + " does not answer"};
      return;
    }
    if (std::optional<ArchiveError>& error = result->error) {
      error->reason = fmt::format("{}: {}", node, error->reason);
      errand.error = error;
      if (error->kind <= ArchiveError::Kind::elsewhere) errand.unusable_on[node] = error->reason;
      if (!error->is_of_object()) failed_.insert(node);
      if (error->kind == ArchiveError::Kind::unusable && !couriers_.outage_ &&
          std::ranges::includes(failed_, proven_))
        couriers_.outage_ = Outage{*error, began, couriers_.host_.now()};
      const bool is_final = error->is_of_object() ? node == couriers_.lister_
                                                  : error->kind == ArchiveError::Kind::full;
      if (!is_final) return;
    } else {
      note_success(errand, node);
    }
    results_[meant_for] = std::move(*result);
    open_.erase(meant_for);
  }

  void note_success(const Open& errand, const NodeName& node) {
    proven_.insert(node);
    couriers_.outage_.reset();
    if (purpose_ == For::pieces) couriers_.last_carried_ = couriers_.host_.now();
    couriers_.lapses_.erase(node);
    if (purpose_ != For::pieces && landmark_.has_value() == couriers_.landmark_.has_value())
      couriers_.lister_ = node;
    for (const auto& [other, reason] : errand.unusable_on) {
      Lapses& lapses = couriers_.lapses_[other];
      lapses = {lapses.count + 1, couriers_.host_.now(), reason};
    }
  }

  /// Without a landmark, another node might write to another folder than the lister has listed.
  void next_wave() {
    const auto is_hopeless = [](const auto& errand) { return errand.second.is_hopeless(); };
    if (std::ranges::any_of(open_, is_hopeless) || (!landmark_ && purpose_ != For::listing))
      return end();
    std::set<NodeName> free = stand_ins();
    bool is_lister_free = !failed_.contains(couriers_.lister_);
    for (const auto& [meant_for, errand] : open_) {
      const bool needs_lister = errand.error && errand.error->is_of_object();
      if (needs_lister ? !is_lister_free : free.empty()) continue;
      const NodeName node = needs_lister ? couriers_.lister_ : *free.begin();
      free.erase(node);
      is_lister_free &= node != couriers_.lister_;
      give(meant_for, node);
    }
    if (under_way_ == 0) end();
  }

  /// The nodes that have done an errand of this round. With none, the archive itself may fail, so
  /// only one other node tries.
  std::set<NodeName> stand_ins() const {
    std::set<NodeName> found;
    std::ranges::set_difference(proven_, failed_, std::inserter(found, found.end()));
    if (!found.empty() || open_.empty()) return found;
    if (!failed_.contains(couriers_.lister_)) return {couriers_.lister_};
    std::vector<NodeName> others = couriers_.nodes();
    std::erase_if(others, [this](const NodeName& node) { return failed_.contains(node); });
    if (others.empty()) return {};
    return {others[couriers_.host_.random() % others.size()]};
  }

  /// `done` may destroy the round.
  void end(std::optional<ArchiveError> worst = {}) {
    for (auto& [node, errand] : open_) {
      ArchiveError error = errand.error.value_or(
          ArchiveError{ArchiveError::Kind::cluster, "no node could stand in for " + node});
      if (error.is_of_object()) error.kind = ArchiveError::Kind::unusable;
      results_[node].error = std::move(error);
    }
    for (const auto& [node, result] : results_) {
      if (result.error && (!worst || result.error->kind < worst->kind)) worst = result.error;
    }
    std::exchange(done_, {})(std::move(results_), std::move(worst));
  }

  Couriers& couriers_;
  Place place_;
  For purpose_;
  Done done_;
  std::optional<std::string> landmark_;
  std::map<NodeName, Open> open_;  ///< Like Results.
  Results results_;
  int under_way_ = 0;
  std::set<NodeName> proven_;
  std::set<NodeName> failed_;
  Lifetime lifetime_;
};

std::vector<NodeName> Couriers::nodes() const {
  std::vector<NodeName> names;
  for (const auto& [name, node] : members_.nodes()) {
    if (node.answers()) names.push_back(name);
  }
  return names;
}

std::shared_ptr<void> Couriers::send_all(const Place& place, std::map<NodeName, Bytes> works,
                                         Done done) {
  return std::make_shared<Round>(*this, place, std::move(works), Round::For::pieces,
                                 std::move(done));
}

std::shared_ptr<void> Couriers::send(const Place& place, const Request& request, Done done) {
  return std::make_shared<Round>(
      *this, place, std::map<NodeName, Bytes>{{lister_, encode(Work(request))}},
      std::holds_alternative<List>(request) ? Round::For::listing : Round::For::object,
      std::move(done));
}

/// A cluster that was made with several machines waits for a second to join.
bool Couriers::needs_witness(const std::string& location) const {
  if (is_bucket(location) || members_.single_machine()) return false;
  std::set<std::string_view> staying;
  bool has_shrunk = false;
  for (const auto& [name, node] : members_.nodes()) {
    has_shrunk |= node.record.left;
    if (!node.record.left) staying.insert(node.record.offer.machine);
    if (staying.size() > 1) return true;
  }
  return !has_shrunk;
}

std::shared_ptr<void> Couriers::seek_witness(WitnessSearch::Claim claim, WitnessSearch::Done done) {
  const auto ended = [this, done = std::move(done)](const WitnessSearch::Verdict& verdict) {
    if (verdict.dissenter) lister_ = *verdict.dissenter;
    done(verdict);
  };
  claim.node = lister_;
  return std::make_shared<WitnessSearch>(host_, members_, dispatch_, std::move(claim), ended);
}

std::optional<Couriers::Outage> Couriers::outage() const {
  return outage_ && host_.now() - outage_->noticed >= wait_for_stand_in ? outage_ : std::nullopt;
}

std::optional<Couriers::Outage> Couriers::hang() const {
  return outage_ && outage_->noticed - outage_->began >= shortest_hang ? outage() : std::nullopt;
}

bool Couriers::is_shunned(const NodeName& node) const {
  const auto found = lapses_.find(node);
  return found != lapses_.end() && found->second.count >= lapses_until_shunned &&
         host_.now() - found->second.last < shunned_for;
}

std::optional<std::string> Couriers::trouble() const {
  for (const auto& [node, lapses] : lapses_) {
    if (is_shunned(node) && members_.answers(node))
      return "a node can't use the archive, so others do its share. " + lapses.reason;
  }
  return std::nullopt;
}

}  // namespace adhex::archive
