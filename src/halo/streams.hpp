// Codes the parcels of a block's links that leave the node. Each link has a stream each way for the
// state and one for the adjoint; a stream starts anew wherever its steps do not follow each other.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "halo/parcel.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Streams {
 public:
  explicit Streams(int round_steps) : round_steps_(round_steps) {}

  /// Call it for each exchange, before its parcels. Those of fields are sent as they are.
  void begin(const Occasion& occasion);
  void encode(Parcel& parcel);
  /// The parcel has `count` values once it is decoded.
  void decode(Parcel& parcel, std::size_t count);

 private:
  struct Track {
    std::optional<Occasion> last;
    std::map<Index, Predictor> out;
    std::map<Index, Predictor> in;
  };

  int round_steps_;
  std::array<Track, lanes> tracks_;
};

}  // namespace adhex::halo
