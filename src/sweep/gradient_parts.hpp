// Coded parts of a block's padded gradient. A tile's gradient is zero until the reverse pass meets
// it, and final after the first fold below the round in which it woke. So a save needs only the
// tiles in between, if each final one has been written once, in a chunk: see saves.hpp.
#pragma once

#include "sweep/band.hpp"

namespace adhex::sweep {

class GradientParts {
 public:
  using Coded = std::map<std::string, Bytes>;

  GradientParts(const model::Problem& problem, const Cells& cells, const Band& band)
      : problem_(problem), cells_(cells), band_(band) {}

  /// The tiles of the chunk that ends as `round` is reversed, or else those that are in none by
  /// then.
  halo::Selection finished_at(int round) const;
  halo::Selection unfinished_at(int round) const;

  Coded read(Fields& gradient, const halo::Selection& tiles);
  void write(const Coded& coded, const halo::Selection& tiles, Fields& gradient);

  /// Of all its cells, whatever the sign of a zero.
  static std::uint64_t hash(const Fields& gradient);

 private:
  const halo::Route& route();

  const model::Problem& problem_;
  const Cells& cells_;
  const Band& band_;
  std::optional<halo::Route> route_;  ///< Made when it is first needed.
};

}  // namespace adhex::sweep
