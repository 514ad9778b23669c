// Codes the messages that go one way along one link, with a predictor for each part. So a tile
// keeps its past while others wake and freeze. Both ends must restart at the same message.
#pragma once

#include <span>
#include <vector>

#include "halo/message.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Stream {
 public:
  /// Call it before a message whose values don't follow from the last one's.
  void restart() { parts_.clear(); }

  /// `parts` are those of the message's values, in order, which must be aligned.
  void encode(Message& message, std::span<const Part> parts);
  /// Throws Unsound unless the message holds just these parts.
  void decode(Message& message, std::span<const Part> parts);

  /// The memory that its past takes.
  std::size_t bytes() const;

 private:
  struct Followed {
    std::size_t number;
    Predictor predictor;
  };

  void follow(std::span<const Part> parts);
  /// The next that has a past.
  const Predictor& after(std::size_t part) const;

  std::vector<Followed> parts_;  ///< The last message's.
};

}  // namespace adhex::halo
