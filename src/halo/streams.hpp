// Codes the messages of one lane of a block, with a predictor each way on each link. Both ends of a
// link must restart at the same exchange.
#pragma once

#include <map>

#include "halo/message.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Streams {
 public:
  /// Call it before an exchange whose values don't follow from the last one's.
  void restart() {
    for (auto& [direction, predictor] : out_) predictor.forget();
    for (auto& [direction, predictor] : in_) predictor.forget();
  }

  void encode(Message& message) {
    message.values = out_[message.name.direction].encode(message.values);
    message.coded = true;
  }

  /// The message has `count` values once it is decoded.
  void decode(Message& message, std::size_t count) {
    message.values = in_[message.name.direction].decode(message.values, count);
    message.coded = false;
  }

 private:
  std::map<Index, Predictor> out_;
  std::map<Index, Predictor> in_;
};

}  // namespace adhex::halo
