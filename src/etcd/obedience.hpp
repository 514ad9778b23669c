// The steps from an operator's order to the generation that it founds.
//
// What a node has overheard proves nothing, so it asks. Its questions show the order, and a node
// that has seen one enters no generation, so the answers stay true while the order is shown.
#pragma once

#include <set>

#include "etcd/override.hpp"

namespace adhex::etcd {

class Obedience {
 public:
  /// A node that has been asked for this long is passed over.
  static constexpr Duration patience = std::chrono::seconds(5);

  enum class Step : std::uint8_t {
    wait,
    close,        ///< Call closed() afterwards.
    end_members,  ///< Of all nodes that answer.
    be_awaited,   ///< Have the keepers note that a restart must wait for this node too.
    found,
    conclude,
  };

  explicit Obedience(Override order) : order_(std::move(order)) {}

  /// Throws a Failure if the order is refused. The reports must be answers to questions that
  /// showed it.
  Step advance(const Scene& scene, const std::set<NodeName>& silent, Duration period);
  void ask_too(const std::set<NodeName>& nodes) { asked_.insert(nodes.begin(), nodes.end()); }
  /// `worked`: the old generation acknowledges nothing more.
  void closed(bool worked);

  const Override& order() const { return order_; }
  const std::set<NodeName>& asked() const { return asked_; }
  /// Whether it needs this node's present life.
  bool is_founding() const { return phase_ == Phase::founding; }
  bool has_closed() const { return phase_ >= Phase::ending; }

 private:
  enum class Phase : std::uint8_t { asking, closing, ending, founding };

  bool has_heard_all(const Scene& scene, const std::set<NodeName>& silent);
  bool is_alone(const Scene& scene) const;
  Step ask(const Scene& scene);
  Step end(const Scene& scene);
  Step confirm(const Scene& scene) const;
  void begin(Phase phase);

  Override order_;
  Phase phase_ = Phase::asking;
  Duration waited_{};  ///< In this phase, counted in ticks.
  std::set<NodeName> asked_;
  Roster replaced_;  ///< What was known when the order was judged.
  bool is_closed_ = false;
};

}  // namespace adhex::etcd
