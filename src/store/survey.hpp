// Asks the members where this node's pieces of one worth belong whether they hold them. It asks
// about one batch at a time, so neither its memory nor its steps grow with the number of pieces.
//
// After a change of the layout it passes over each piece that the same holders have all confirmed
// before, unless one of them has since restarted, or has ceased to have any copy.
#pragma once

#include "protocol/ring.hpp"
#include "store/lap.hpp"
#include "store/peers.hpp"

namespace adhex::store {

inline std::size_t copies_wanted(Worth worth) { return worth == Worth::precious ? 3 : 2; }

class Survey {
 public:
  struct Tally {
    std::vector<std::string> held;  ///< The machines that have it, of those where it belongs.
    std::size_t wanted = 0;
    std::size_t elsewhere = 0;  ///< Those of `held` that other nodes have.
    bool belongs_here = false;
    std::vector<std::pair<NodeName, std::uint64_t>> asked;  ///< With their incarnations.
  };
  struct Events {
    std::function<void(const PieceId&, const Tally&)> counted;
    Callback batch_ended;
  };
  /// `ring` follows the latest view.
  Survey(Host& host, LocalCopies& local, Peers& peers, const Ring& ring, Worth worth, Events events)
      : host_(host),
        local_(local),
        peers_(peers),
        ring_(ring),
        worth_(worth),
        events_(std::move(events)),
        lap_(local) {}

  /// The layout has changed, so all must be counted anew.
  void restart();
  /// Begins another lap, unless one is under way.
  void repeat();
  bool is_open() const { return busy_; }
  /// Whether it has counted all since the last restart().
  bool is_current() const { return current_; }

 private:
  using LapseCounts = std::map<NodeName, std::uint64_t>;
  struct Batch {
    std::map<PieceId, Tally> pieces;
    std::set<NodeName> awaited;
    LapseCounts lapses;        ///< Of those that have answered it.
    bool is_outdated = false;  ///< It began before the last restart().
  };
  /// A hash of the holders and their lapses, or 0 if those of one are not known.
  static std::uint64_t mark_of(const Tally& tally, const LapseCounts& lapses);
  void go_on();
  void ask_next();
  void ask(const NodeName& node, std::vector<PieceId> ids);
  void conclude();

  Host& host_;
  LocalCopies& local_;
  Peers& peers_;
  const Ring& ring_;
  Worth worth_;
  Events events_;
  Lap lap_;
  std::shared_ptr<Batch> batch_;
  std::set<NodeName> unanswering_;  ///< Since the last restart.
  LapseCounts lapses_;  ///< As heard since the last restart, until all has been counted.
  bool busy_ = false;
  bool current_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::store
