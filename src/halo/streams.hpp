// Codes the messages of one lane of a block, with a predictor for each part of each link, each way.
// So a tile keeps its past while others wake and freeze. Both ends of a link must restart at the
// same exchange.
#pragma once

#include <map>
#include <span>

#include "halo/message.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Streams {
 public:
  /// Call it before an exchange whose values don't follow from the last one's.
  void restart();

  /// `parts` are those of the message's values, in order.
  void encode(Message& message, std::span<const Part> parts);
  /// Throws Unsound unless the message holds just these parts.
  void decode(Message& message, std::span<const Part> parts);

 private:
  using Stream = std::map<std::size_t, Predictor>;  ///< Of the last message's parts.

  std::map<Index, Stream> out_;
  std::map<Index, Stream> in_;
};

}  // namespace adhex::halo
