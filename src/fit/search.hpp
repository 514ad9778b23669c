// The course of a fit: which step to try next, whether to accept it, and when to stop. It sees only
// scalars, and knows nothing of registers. Its steps are of four kinds, in this order:
//
//   lifts    While fronts miss many observations, whole fields are doubled or halved: cells that no
//            front reaches give no derivative.
//   shifts   Each whole field is fitted by one number and all fibres by one rotation, along with
//            the sources.
//   turns    Crossed fibres are turned (see turn.hpp), here and now and then later.
//   descent  Projected L-BFGS. A step that does not lower the loss enough is shortened.
//
// No step of any kind is accepted if it loses a front (see front.hpp). A small site starts no front
// in fast tissue, and the search would stall at that limit. So where steps keep losing a front, the
// sites whose radii are fitted grow, and never shrink back.
//
// Noise that neighbouring points share pulls as fewer, independent points would, and would dig
// false scars. So where the search has all but ended with such residuals, it counts the points as
// fewer, which raises the regulariser's weight, and goes on. See journal/correlated-noise.md.
//
// A spike that misses its recording by its own width has no slope towards it. So a fit to signals
// begins with them smoothed, and narrows that in stages. A stage ends where the search would, or
// once it has had its share of the iterations.
#pragma once

#include <span>
#include <vector>

#include "fit/curvature.hpp"
#include "fit/optimiser.hpp"
#include "fit/source_memory.hpp"
#include "fit/trial.hpp"

namespace adhex::fit {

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
  /// If `preconditioned`, step registers stand for the fields' part of the direction's by_y.
  void aim(Direction direction, bool preconditioned);
  void stop();
  /// See Descent::renew(). The move in hand is then none, and is accepted whatever its loss.
  void renew(int iterations);

  /// How many have been judged, which is also the number of the one in hand.
  int evaluations() const { return evaluations_; }
  /// ms. The present stage's. It is 0 in the last.
  double smoothing() const { return smoothings_.empty() ? 0 : smoothings_.front(); }
  const Curvature& curvature() const { return curvature_; }
  const std::vector<Iteration>& history() const { return history_; }
  Reason reason() const { return reason_; }
  bool converged() const { return converged_; }
  bool was_held_back() const;
  /// How many recorded points count as one.
  double redundancy() const { return redundancy_; }

  /// The ops that write the levels of the move in hand, from the last accepted iteration.
  void add_move(const Settings& settings, const Memory& memory, std::vector<FieldOp>& ops) const;
  /// The sources' numbers after that move.
  Values move_sources(const Settings& settings, const Memory& memory,
                      const SourceMemory& sources) const;
  /// Above this ratio of sigma_t to sigma_l, a cell counts as crossed.
  double crossed_above() const;
  /// Narrows the ranges of the fit's sources to those that it still allows.
  void limit(std::vector<SourceRange>& sources) const;
  std::optional<int> step() const { return step_; }

 private:
  bool lifting() const { return direction_.lift != 0; }
  bool loses_front(const Trial& trial) const;
  bool is_better(const Trial& trial, double loss) const;
  bool has_settled(const Settings& settings) const;
  Next judge_in_stage(const Trial& trial, const Settings& settings);
  Next narrow();
  bool recounts(Next next, const Settings& settings);
  Next accept(const Trial& trial, Iteration iteration, const Settings& settings);
  Next go_on(const Trial& trial, const Settings& settings);
  Next shorten(const Trial& trial, double loss, const Settings& settings);
  Next widen_sites(double least_radius);
  bool lift_further(const Trial& trial);
  Next turn();
  Next descend();
  Next converge();
  Next finish(Reason reason);
  void clear_move();

  int iterations_ = 0;
  int evaluations_ = 0;
  int rejected_ = 0;  ///< Along this direction.
  Curvature curvature_;
  Direction direction_;
  double length_ = 0;
  std::vector<Iteration> history_;
  Reason reason_;
  bool liftable_ = true;              ///< Whether a lift moves any unknown.
  std::optional<WholeSearch> whole_;  ///< Until descent begins.
  std::optional<Trial> before_lift_;  ///< The accepted one, while a lift from it is tried.
  std::optional<Shift> shift_;
  std::optional<int> step_;
  bool turning_ = false;
  int turns_ = 0;
  Values gains_;  ///< Of the last steps of descent, each on the objective that it began with.
  bool converged_ = false;
  bool renewing_ = false;
  int fronts_lost_ = 0;      ///< Trials that lost one, since the sites last grew.
  double least_radius_ = 0;  ///< mm. All sites lie in much the same tissue, so they share it.
  Values smoothings_;        ///< Those of the Settings that are left.
  int stage_began_ = 0;      ///< The number of the present stage's first iteration.
  double redundancy_ = 1;

 public:
  ADHEX_FIELDS(iterations_, evaluations_, rejected_, curvature_, direction_, length_, history_,
               reason_, liftable_, whole_, before_lift_, shift_, step_, turning_, turns_, gains_,
               converged_, renewing_, fronts_lost_, least_radius_, smoothings_, stage_began_,
               redundancy_)
};

}  // namespace adhex::fit
