// Codes the parcels of one lane of a block, with a predictor each way on each link. Both ends of a
// link must restart at the same exchange.
#pragma once

#include <map>

#include "halo/parcel.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Streams {
 public:
  /// Call it before an exchange whose values don't follow from the last one's.
  void restart() {
    for (auto& [direction, predictor] : out_) predictor.forget();
    for (auto& [direction, predictor] : in_) predictor.forget();
  }

  void encode(Parcel& parcel) {
    parcel.values = out_[parcel.name.direction].encode(parcel.values);
    parcel.coded = true;
  }

  /// The parcel has `count` values once it is decoded.
  void decode(Parcel& parcel, std::size_t count) {
    parcel.values = in_[parcel.name.direction].decode(parcel.values, count);
    parcel.coded = false;
  }

 private:
  std::map<Index, Predictor> out_;
  std::map<Index, Predictor> in_;
};

}  // namespace adhex::halo
