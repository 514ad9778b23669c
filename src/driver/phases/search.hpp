// An optimiser at work: its requests, as stages. The phases that search have one of these.
#pragma once

#include "driver/phases/fit_phase.hpp"

namespace adhex::driver {

/// All its evaluations are trial steps.
class Search {
 public:
  /// It goes on from the optimiser's `saved` state, or begins if that is empty. It keeps that state
  /// up to date. With `own_limit` it takes so many iterations, even in a fit that is stopping.
  Search(Fit& fit, Start start, Bytes& saved, std::optional<int> own_limit = {});
  Search(const Search&) = delete;
  Search& operator=(const Search&) = delete;
  virtual ~Search() = default;

  /// Answers one request.
  Routine step();
  /// If so, the blocks have its final fields and their run.
  bool has_ended() const { return has_ended_; }
  /// Has the blocks drop what the optimiser kept, and their coarse grid.
  void drop_registers();

  // As in a FitPhase.
  sweep::Names kept_registers() const;
  double fraction(double run) const;
  Saving saving() const;
  bool reverses() const;

  const Start& start() const { return start_; }
  const fit::Optimiser& optimiser() const { return *optimiser_; }
  std::vector<fit::Iteration> history() const;

 protected:
  int iterations() const { return static_cast<int>(optimiser_->history().size()); }
  /// On the job's own grid.
  virtual Routine evaluate(const fit::Request& request) { return run_beats(request, false); }
  /// A result has the job's own tolerance.
  Routine run_beats(const fit::Request& request, bool is_result);

  Fit& fit_;

 private:
  void add_ops(const fit::Request& request);
  Routine evaluate_coarse(const fit::Request& request);
  void accept_screening();
  sweep::Names sharpened_registers(const fit::Request& request) const;
  /// Before and after the request's evaluation: see fit::RepolarisationUse.
  Routine amend_repolarisation(const fit::Request& request);
  Routine restore_repolarisation(const fit::Request& request);
  sweep::Names without_inputs(sweep::Names names) const;

  Start start_;
  Bytes& saved_;
  std::unique_ptr<fit::Optimiser> optimiser_;
  bool has_own_limit_;
  bool has_ended_ = false;
};

}  // namespace adhex::driver
