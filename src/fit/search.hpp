// The course of a fit: which step to try next, whether to accept it, and when to stop. It sees only
// scalars, and knows nothing of registers.
//
// A fit takes projected L-BFGS steps and shortens one that does not lower the loss enough. Before
// those, while fronts miss many observations, it "lifts" whole fields, by doubling or halving
// them so that fronts quicken: cells that no front reaches give no derivative, so L-BFGS alone
// would only creep towards them.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "fit/curvature.hpp"
#include "fit/optimiser.hpp"

namespace adhex::fit {

class Search {
 public:
  enum class Next : std::uint8_t {
    evaluate,  ///< Evaluate direction() at length(), or the first guess, and call judge().
    aim,       ///< Call aim() with the sums of Products.
    finish,
  };

  Search() = default;
  Search(int iterations, bool liftable) : iterations_(iterations), liftable_(liftable) {}

  /// `record` has the sums of the evaluation's Record.
  Next judge(const Evaluated& evaluated, double penalty, std::span<const double> record);
  void aim(std::span<const double> products);
  void stop();

  /// How many have been judged, which is also the number of the one in hand.
  int evaluations() const { return evaluations_; }
  const Curvature& curvature() const { return curvature_; }
  const Direction& direction() const { return direction_; }
  double length() const { return length_; }
  const std::vector<Iteration>& history() const { return history_; }
  std::string verdict() const;

 private:
  bool lifting() const { return direction_.lift != 0; }
  bool has_settled() const;
  Next accept(Iteration iteration, std::span<const double> record);
  Next shorten(double loss, std::span<const double> record);
  Next lift_further(const Evaluated& evaluated, std::span<const double> record);
  Next descend();
  Next finish(std::string reason);

  int iterations_ = 0;
  int evaluations_ = 0;
  int rejected_ = 0;  ///< Along this direction.
  Curvature curvature_;
  Direction direction_;
  double length_ = 0;
  std::vector<Iteration> history_;
  std::string reason_;
  bool liftable_ = true;  ///< Whether a lift moves any unknown.

 public:
  ADHEX_FIELDS(iterations_, evaluations_, rejected_, curvature_, direction_, length_, history_,
               reason_, liftable_)
};

}  // namespace adhex::fit
