// A handle on one array of a block's cells, and the loops that move its values along a Route. Each
// loop tallies what it really moved, from the register that held it, with the global cell that its
// own side worked out.
#pragma once

#include "base/parity.hpp"
#include "halo/route.hpp"

namespace adhex::halo {

class Field {
 public:
  /// A route's offsets count from `cells`. What an addition rounds away goes to `errors`, an array
  /// of the same layout, if it is given. `parity`, if it is given, follows the changes of both.
  explicit Field(double* cells, double* errors = nullptr, Parity* parity = nullptr)
      : cells_(cells), errors_(errors), parity_(parity) {}

  /// Fetches a part's cells into the cache.
  void fetch(const Route& route, const Route::Runs& part) const;

  /// Each is a Walk of a whole route, in which idle threads may join.
  Tally hash(const Route& route, const Selection& tiles, std::uint64_t salt) const;
  Tally pack(const Route& route, const Selection& tiles, std::uint64_t salt, double* values) const;
  Tally unpack(const Route& route, const Selection& tiles, std::uint64_t salt,
               const double* values) const;

  /// The furthest that a cell of one of the route's parts is from `rest`. NaN is passed over.
  double departure(const Route& route, const Route::Runs& part, double rest) const;
  /// Rounds them to multiples of 2^exponent, or of 2^-50 of the largest's power of two if that is
  /// more. Values so small or large that this would leave the range of doubles stay as they are.
  void round(const Route& route, const Route::Runs& part, int exponent) const;

 private:
  friend class Walk;

  /// Adding this and taking it off again is round(). It is 0 if they are to stay as they are.
  double rounding_shift(const Route& route, const Route::Runs& part, int exponent) const;

  double* cells_;
  double* errors_;
  Parity* parity_;
};

/// Moves a field's values one part at a time, so that a codec can have each while it is in the
/// first-level cache. Meanwhile it fetches the next part's cells. The field's parity is brought up
/// to date when the walk ends.
class Walk {
 public:
  Walk(const Field& field, const Route& route, std::uint64_t salt)
      : field_(field), route_(route), salt_(salt) {}
  Walk(const Walk&) = delete;
  Walk& operator=(const Walk&) = delete;
  ~Walk() {
    if (field_.parity_ != nullptr) merge_into(*field_.parity_, changes_);
  }

  void hash(Route::Leg leg);
  /// values = cells
  void pack(Route::Leg leg, double* values);
  /// cells = values. Returns their Field::departure() from `rest`, if that is given.
  double unpack(Route::Leg leg, const double* values, std::optional<double> rest = {});
  /// values = cells, cells = 0: the transpose of unpack(). With an exponent, the values are rounded
  /// as by Field::round().
  void take(Route::Leg leg, double* values, std::optional<int> exponent = {});
  /// cells += values: the transpose of pack(). A bug that a test has planted strikes the `victim`,
  /// which is one value's place among all that the walk adds.
  void add(Route::Leg leg, const double* values, std::optional<std::size_t> victim = {});
  /// cells = (cells + shift) - shift, which is not tallied.
  void round(Route::Leg leg, double shift);

  const Tally& tally() const { return tally_; }

 private:
  template <class Move>
  double walk(Route::Leg leg, Move move);

  const Field& field_;
  const Route& route_;
  std::uint64_t salt_;
  Tally tally_;
  Parity changes_ = 0;
  std::size_t exposed_values_ = 0;  ///< Those that add() has come to while it had a victim.
  bool has_begun_ = false;
};

}  // namespace adhex::halo
