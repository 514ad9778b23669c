// Codes the parcels of one lane of a block, with a stream each way on each link.
//
// A stream is cut into chapters, and a parcel's `age` is how many came before it in its chapter.
// Coded bytes depend only on the values since the chapter began, so it does not matter which copy
// of a block made them. A block that joins a chapter midway sends plain values until the next.
#pragma once

#include <map>
#include <optional>

#include "halo/parcel.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

/// The length of a logged lane's chapters. Longer ones code better, and take longer to enter.
inline constexpr int chapter_rounds = 16;

class Streams {
 public:
  void encode(Parcel& parcel, int age);
  /// The parcel has `count` values once it is decoded. Throws Unsound if it is coded, and not all
  /// earlier parcels of its chapter were decoded just before.
  void decode(Parcel& parcel, int age, std::size_t count);

  /// Whether a coded parcel of this name could be decoded next.
  bool can_decode(const Name& name, int age) const;

 private:
  struct Stream {
    Predictor predictor;
    std::optional<std::uint64_t> next;  ///< The place that follows what the predictor has seen.

    /// Whether the predictor is ready for this parcel, which it must then be given.
    bool enter(std::uint64_t place, int age);
  };

  std::map<Index, Stream> out_;
  std::map<Index, Stream> in_;
};

}  // namespace adhex::halo
