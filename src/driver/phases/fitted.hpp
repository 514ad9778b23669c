// A fit's result, once its searches have ended, as the later phases see it.
#pragma once

#include "driver/phases/fit.hpp"
#include "fit/freedom.hpp"
#include "fit/recordings.hpp"

namespace adhex::driver {

using fit::Concern;
using fit::Recording;

struct Fitted {
  /// The fit has an Ending.
  explicit Fitted(Fit& of) : Fitted(of, of.saved.ending.value()) {}
  /// Of a later search, whose fields and run the blocks have.
  Fitted(Fit& of, saves::Ending& found)
      : fit(of), problem(of.problem), settings(of.settings), ending(found) {}

  Start start() const;
  /// The last iteration's: see model/sources.hpp.
  Values sources() const;
  std::vector<Recording> recordings() const {
    return recordings_of(problem, settings, ending.beats);
  }
  fit::Freedom freedom() const {
    return freedom_of(problem, fit.started_settings(start()), ending.beats);
  }
  double misfit() const { return Runner::misfit_of(ending.beats); }
  /// The registers of the samples that it has so far.
  sweep::Names sample_names() const {
    return fit::sample_names(fit::changes_of(settings.unknowns),
                             static_cast<int>(ending.samples.size()));
  }
  bool is_heart() const;
  /// With those of the fit that it has continued.
  int iterations() const;
  fit::Handover handover() const;
  /// A continued fit has no fewer than the earlier one, or its trust would be rougher.
  fit::Probes probes() const;
  /// Whether a low limit of iterations or an early stop has cut it off, so that slight signs in it
  /// mean nothing.
  bool is_first_look() const;
  /// Whether its regions and all else that it fits are more than its points.
  bool has_too_few_points() const;
  /// On the job's own grid, unless another is given.
  fit::Trust trust() const { return trust(problem.grid); }
  fit::Trust trust(const Grid& grid) const;

  /// Has the fit's ops bring the fitted registers and sources back from where they were put by.
  void bring_back() const;
  void add_sources(Ops& ops) const;
  /// `draw` names the random signs.
  sweep::Rerecord rerecording(int beat, const std::string& draw) const;
  sweep::Weigh weighing(const Recording& of, const std::string& into) const;
  /// Multiplies every trust by a register, and drops that.
  void add_trust_only_in(const std::string& name, Ops& ops) const;
  /// Leaves that share of these unknowns' trust, and so lowers that of all together.
  Ops distrusting(const std::vector<fit::Unknown>& unknowns, double left = 0) const;

  /// Has each cell of a register take the sum over its region. It first runs `ops`.
  Routine sum_over_regions(std::string name, Ops& ops) const;
  /// For each electrode, the times in which a fitted lead of it has values, as in a
  /// fit::KeepWithin. The `shares` of the electrodes in each such lead, which go by their squared
  /// weights, are added up too if they are wanted.
  Routine find_recorded_spans(int beat, std::map<int, Values>& spans,
                              std::map<int, double>* shares = nullptr) const;

  Fit& fit;
  const model::Problem& problem;
  const fit::Settings& settings;
  saves::Ending& ending;
};

}  // namespace adhex::driver
