// Codes the messages that go one way along one link, with a predictor for each part. So a tile
// keeps its past while others wake and freeze. Both ends must restart at the same message.
#pragma once

#include <span>
#include <vector>

#include "halo/lattice_predictor.hpp"
#include "halo/message.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Stream {
 public:
  /// Call it before a message whose values don't follow from the last one's.
  void restart() { parts_.clear(); }

  /// `parts` are those of the message's values, in order, which must be aligned. If they have
  /// been `rounded`, each part that lies on a lattice is coded in its steps.
  void encode(Message& message, std::span<const Part> parts, bool rounded = false);
  /// Throws Unsound unless the message holds just these parts.
  void decode(Message& message, std::span<const Part> parts);

  /// The memory that its past takes.
  std::size_t bytes() const;

 private:
  /// At most one of its predictors has a past.
  struct Followed {
    std::size_t number;
    Predictor predictor;
    LatticePredictor on_lattice;

    std::size_t bytes() const { return predictor.bytes() + on_lattice.bytes(); }
    LatticePredictor& turn_to_lattice(std::size_t count);
    Predictor& leave_lattice();
  };

  void follow(std::span<const Part> parts);
  /// The next that has a past.
  const Followed& after(std::size_t part) const;

  std::vector<Followed> parts_;  ///< The last message's.
};

}  // namespace adhex::halo
