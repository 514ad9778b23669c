// A handle on one array of a block's cells, and the loops that move its values along a Route. Each
// loop tallies what it really moved, with the global cell that its own side worked out.
#pragma once

#include "base/parity.hpp"
#include "halo/route.hpp"

namespace adhex::halo {

class Field {
 public:
  /// A route's offsets count from `cells`. What add() rounds away goes to `errors`, an array of the
  /// same layout, if it is given. `parity`, if it is given, follows the changes of both.
  explicit Field(double* cells, double* errors = nullptr, Parity* parity = nullptr)
      : cells_(cells), errors_(errors), parity_(parity) {}

  /// Fetches its cells into the cache, for a short route that is about to be walked.
  void fetch(const Route& route) const;

  Tally hash(const Route& route, const Selection& tiles, std::uint64_t salt) const;
  /// values = cells
  Tally pack(const Route& route, const Selection& tiles, std::uint64_t salt, double* values) const;
  /// cells = values
  Tally unpack(const Route& route, const Selection& tiles, std::uint64_t salt,
               const double* values) const;
  /// values = cells, cells = 0: the transpose of unpack().
  Tally take(const Route& route, const Selection& tiles, std::uint64_t salt, double* values) const;
  /// cells += values: the transpose of pack(). Tests can plant a bug in it where `exposed`.
  Tally add(const Route& route, const Selection& tiles, std::uint64_t salt, const double* values,
            bool exposed) const;

  /// The furthest that a cell of one of the route's parts is from `rest`, or NaN if any is NaN.
  double departure(const Route& route, const Route::Runs& part, double rest) const;
  /// Rounds them to multiples of 2^exponent, or of 2^-50 of the largest's power of two if that is
  /// more. Values so small or large that this would leave the range of doubles stay as they are.
  void round(const Route& route, const Route::Runs& part, int exponent) const;

 private:
  double* cells_;
  double* errors_;
  Parity* parity_;
};

}  // namespace adhex::halo
