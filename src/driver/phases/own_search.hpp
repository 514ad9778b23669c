// A search whose fields may become the fit's result, and the contest between several of them.
#pragma once

#include "driver/phases/search.hpp"
#include "fit/objective.hpp"

namespace adhex::driver {

class OwnSearch : public Search {
 public:
  OwnSearch(Fit& fit, Start start, saves::OwnSearch& saved)
      : Search(fit, std::move(start), saved.optimiser), saved_(saved) {}

  /// Once it has ended: gives the fit its Ending, whose registers have their sweep::fitted_name().
  Routine end();

 private:
  /// A site that gives no cell any charge can be dropped without running its beat again.
  enum class Stranded : std::uint8_t { beside_the_tissue, without_charge };

  Routine evaluate(const fit::Request& request) override;
  void note_lost_site();
  Routine drop_stranded_sites(fit::Iteration& last, Stranded which);
  Routine count_turned(double& cells);
  Routine appraise(const fit::Objective& objective, const fit::Evaluated& at, double& loss);

  saves::OwnSearch& saved_;
};

/// Where the registers of the best finished search lie, while others are made.
class Podium {
 public:
  /// A kept register never changes, so each winner has a `number` of its own in its `contest`.
  Podium(Fit& fit, std::string contest, std::size_t number)
      : fit_(fit), contest_(std::move(contest)), number_(number) {}

  std::string name(const std::string& of) const { return fit::tried_name(of + contest_, number_); }
  sweep::Names registers() const;
  /// A search under way has other points than this one, so their losses say nothing.
  FitPhase::Preview preview(const saves::Ending& best) const;

  /// Copies the registers of the fit's Ending here.
  void fill() const;
  void clear() const { fit_.ops.emplace_back(fit::Drop{registers()}); }
  /// The search that lies here becomes the fit's Ending.
  void award(saves::Ending best) const;

 private:
  Fit& fit_;
  std::string contest_;
  std::size_t number_;
};

/// Gives the fit's Ending up, for the search of the `next` phase.
void search_again(Fit& fit, saves::FitPhase next);

}  // namespace adhex::driver
