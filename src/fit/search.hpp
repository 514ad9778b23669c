// The course of a fit: which step to try next, whether to accept it, and when to stop. It sees only
// scalars, and knows nothing of registers. Its steps are of four kinds, in this order:
//
//   lifts    While fronts miss many observations, whole fields are doubled or halved: cells that no
//            front reaches give no derivative.
//   shifts   Each whole field is fitted by one number, so that the parts need not make up for it.
//   turns    Crossed fibres are turned (see turn.hpp), here and now and then later.
//   descent  Projected L-BFGS. A step that does not lower the loss enough is shortened.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "fit/curvature.hpp"
#include "fit/optimiser.hpp"
#include "fit/whole.hpp"

namespace adhex::fit {

/// An evaluation, and the sums that followed it.
struct Trial {
  Evaluated evaluated;
  double penalty = 0;
  double penalty_as_before = 0;  ///< With the weights of the last accepted iteration.
  double weight = 0;
  double on_bound = 0;
  double crossed = 0;  ///< The share of cells.
  double whole_curvature = 0;
  Values record;              ///< The sums of its Records, over all unknowns.
  std::vector<Level> levels;  ///< For each unknown.
  ADHEX_FIELDS(evaluated, penalty, penalty_as_before, weight, on_bound, crossed, whole_curvature,
               record, levels)
};

class Search {
 public:
  enum class Next : std::uint8_t {
    evaluate,  ///< Evaluate the move in hand, or the first guess, and call judge().
    aim,       ///< Call aim() with the next direction of descent.
    finish,
  };

  Search() = default;
  explicit Search(const Settings& settings);

  Next judge(const Trial& trial, const Settings& settings);
  /// If `preconditioned`, the direction's by_y stands for step registers.
  void aim(Direction direction, bool preconditioned);
  void stop();

  /// How many have been judged, which is also the number of the one in hand.
  int evaluations() const { return evaluations_; }
  const Curvature& curvature() const { return curvature_; }
  const std::vector<Iteration>& history() const { return history_; }
  const std::string& reason() const { return reason_; }

  /// The move in hand, from the last accepted iteration.
  Move move(const Settings& settings, std::size_t unknown, Memory memory) const;
  std::optional<int> step() const { return step_; }
  bool turning() const { return turning_; }
  bool turning_through_wall() const { return whole_ && turns_ > 1; }

 private:
  bool lifting() const { return direction_.lift != 0; }
  bool is_better(const Trial& trial, double loss) const;
  bool has_settled(const Settings& settings) const;
  Next accept(const Trial& trial, Iteration iteration, const Settings& settings);
  Next go_on(const Trial& trial, const Settings& settings);
  Next shorten(const Trial& trial, double loss, const Settings& settings);
  bool lift_further(const Trial& trial);
  Next turn();
  Next descend();
  Next finish(std::string reason);
  void clear_move();

  int iterations_ = 0;
  int evaluations_ = 0;
  int rejected_ = 0;  ///< Along this direction.
  Curvature curvature_;
  Direction direction_;
  double length_ = 0;
  std::vector<Iteration> history_;
  std::string reason_;
  bool liftable_ = true;              ///< Whether a lift moves any unknown.
  std::optional<WholeSearch> whole_;  ///< Until descent begins.
  std::optional<Trial> before_lift_;  ///< The accepted one, while a lift from it is tried.
  Values shifts_;
  std::optional<int> step_;
  bool turning_ = false;
  int turns_ = 0;
  Values gains_;  ///< Of the last steps of descent, each on the objective that it began with.

 public:
  ADHEX_FIELDS(iterations_, evaluations_, rejected_, curvature_, direction_, length_, history_,
               reason_, liftable_, whole_, before_lift_, shifts_, step_, turning_, turns_, gains_)
};

}  // namespace adhex::fit
