// The registers that a fit's passes leave on either grid, the ops that write them, and what those
// ops' sums say. two_grids.hpp decides when each list is run.
#pragma once

#include <span>

#include "fit/lbfgs.hpp"
#include "fit/objective.hpp"
#include "fit/trial.hpp"

namespace adhex::fit {

/// On the job's grid, a target's values after a pass.
std::string passed_name(const std::string& target, int pass);

class PassOps {
 public:
  using Names = std::vector<std::string>;

  /// `last` is the last accepted pass, or -1. `settings` must outlive it.
  PassOps(const Settings& settings, const Objective& objective, double cells, int last)
      : settings_(settings), objective_(objective), cells_(cells), last_(last) {}

  /// What the last pass leaves on the job's grid, and on the coarse one once that is anchored.
  Names fine_names() const { return fine_names(last_); }
  Names coarse_names() const { return coarse_names(last_); }

  /// The next pass's forward run: of the first guess, or of where `coarse` has got to.
  Request run(const Descent& coarse) const;
  /// Keeps that run's fields, and asks for the sums that judge it.
  Request appraise(const Evaluated& found) const;
  struct Appraisal {
    Trial trial;      ///< Its penalties, and its share of cells on a bound.
    double jump = 0;  ///< As in PassOutcome.
  };
  /// `before` is what the last pass found.
  Appraisal appraisal(const Evaluated& found, const Evaluated& before,
                      std::span<const double> sums) const;
  /// Writes the last pass's levels where an exact descent begins.
  Request hand_over() const;

 private:
  Names fine_names(int pass) const;
  Names coarse_names(int pass) const;
  bool may_show_edges() const { return last_ >= 0 && settings_.shows_finer_detail(); }
  double take_jump(std::span<const double>& sums) const;

  const Settings& settings_;
  Objective objective_;
  double cells_;
  int last_;
};

}  // namespace adhex::fit
