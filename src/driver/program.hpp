// A job from start to result, as a sequence of stages that all its blocks run. It sees only sums.
#pragma once

#include <memory>

#include "base/routine.hpp"
#include "driver/batch.hpp"
#include "driver/coarse_plan.hpp"
#include "fit/objective.hpp"
#include "model/band/bound.hpp"
#include "model/jumps.hpp"
#include "protocol/awake.hpp"
#include "protocol/orders.hpp"
#include "saves/job_state.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::driver {

using saves::BeatState;
using saves::CheckpointPlan;
using saves::JobState;
using saves::SaveTracker;

/// Run `stage` on every block, and answer with the totals.
struct Dispatch {
  Stage stage;
  sweep::PackedTotals totals;
};
/// Answer once SaveTracker::kept().
struct AwaitKept {};
/// Answer once the save that the beat owes, if any, is recorded or has failed.
struct AwaitSaved {};
/// Once SaveTracker::shown(), hand out `shown`, and answer with the true cotangents.
struct AwaitCotangents {
  Outcome shown;
  Inputs cotangents;
};
using Need = std::variant<Dispatch*, AwaitKept, AwaitSaved, AwaitCotangents*>;

class Program {
 public:
  /// All three must outlive it.
  Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves);
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  /// Runs to the next need, or returns null once outcome() is complete. Throws a Failure if the
  /// job must be refused, and halo::Unsound if the ledgers disagree.
  const Need* resume() { return port_.resume(); }

  void stop_fit() { stopping_ = true; }

  /// In a beat its phase is `forward`, and its step the least that the blocks have reached: they
  /// know more. Once the beat has ended, it is the beat's last step.
  const Position& position() const { return position_; }
  /// See Trouble::last_beat.
  Position last_running_beat() const;
  int beats_at_once() const { return beats_at_once_; }
  /// What this epoch will have computed by the end of the present evaluation, and that one's share.
  std::uint64_t planned_cell_steps() const { return planned_; }
  std::uint64_t evaluation_cell_steps() const { return whole_evaluation_; }
  /// Of the whole job, once this epoch has computed `cell_steps`.
  double fraction_done(std::uint64_t cell_steps) const;

  /// As each beat last ran. Empty until all have in this epoch.
  const Awake& awake() const { return awake_; }

  /// Without its times and recoveries.
  Outcome& outcome() { return outcome_; }

 private:
  using Ops = sweep::Ops;
  using TeamOps = std::vector<Ops>;

  Routine run();
  /// The sums of the coarse grid's ops come before the others.
  Routine stage(TeamOps ops, sweep::Totals& totals, int first_tick = 0);
  /// For the first team alone.
  Routine stage(Ops ops, sweep::Totals& totals, int first_tick = 0);
  Routine dispatch(TeamOps ops, sweep::PackedTotals& totals, int first_tick);
  TeamOps for_first_team(Ops ops) const;
  Routine load();
  Routine finish(sweep::Names outputs);
  static Digest digest_of(const sweep::Totals& sealed, const Outcome& outcome);
  Routine sum_source_gradient(Values& gradient);
  Routine await_kept();
  /// Counts the next evaluation before it has begun.
  void plan_ahead(bool reverse);
  void plan_evaluation(bool reverse);
  sweep::Names carried(bool reverse) const;
  sweep::Names readout_names(std::size_t beats) const;
  sweep::Names differentiated() const;
  /// Those, and the sources if there are any: the registers that have a gradient.
  sweep::Names variables() const;
  bool keeps_maps_early(const Batch& batch, int first_tick) const;
  bool wants_maps(bool reverse) const { return assignment_.job.kind != JobKind::fit || !reverse; }
  /// The one that is under way, or is next.
  Batch batch() const;
  Progress point() const;
  double misfit() const;

  // In program_fraction.cpp. `run` is the finished part of the present evaluation.
  double fraction_of_search(double run) const;
  double fraction_of_fit(double run) const;
  double fraction_of_verify(std::uint64_t cell_steps) const;

  // In program_beats.cpp.
  /// One forward or gradient evaluation, after `ops`. Leaves its beats in beats_.
  /// `shift` and `shifted` are as in a Prepare.
  Routine evaluate(Ops ops, bool reverse, double shift = 0, sweep::Names shifted = {});
  Routine prepare(Ops first_ops, bool reverse, sweep::Prepare op);
  Routine run_batch(bool reverse);
  bool needs_dense_rerun(const Batch& batch, const sweep::Totals& measured,
                         std::span<const model::Passage> passages);
  TeamOps forward_ops(const Batch& batch, bool reverse);
  Ops closing_ops(const Batch& batch, int team, const sweep::Totals& measured, bool reverse) const;
  Ops hand_in(const Batch& batch, bool reverse) const;

  // In program_bound.cpp.
  /// An evaluation whose gradient is handed out, so that it must be within its bound of the dense
  /// run's. If sleeping may have moved it further, all beats run again densely.
  Routine evaluate_within_bound();
  Routine gauge_beats(model::Gauges& gauges);
  Routine gauge_tissue(model::Gauges& gauges);
  Routine gauge_gradients(model::Gauges& gauges);
  /// Whether the beat's forward pass is followed by a SortArrivals.
  bool sorts_arrivals(int beat, bool reverse) const;
  std::size_t first_arrival_sum(int team) const;
  /// For each of the batch's beats. One that sorts no arrivals has an empty one.
  std::vector<model::Passage> passages_of(const Batch& batch, const sweep::Totals& measured,
                                          bool reverse) const;

  // In program_pause.cpp.
  Routine pause(sweep::Totals& measured);

  // In program_fit.cpp.
  Routine fit();
  int iterations_done() const;
  /// Whether the epoch's first evaluation is one.
  bool starts_with_gradient() const;
  Routine recall_kept();
  Routine iterate(bool restored);
  void note_captures();
  void note_lost_site();
  /// Runs them on the first team, and settles the ledger.
  Routine add_up(Ops ops, Values& sums);
  static Values values_of(const std::vector<ExactSum>& sums);
  Routine commit(Ops& ops);
  bool is_saved(const fit::Request& request) const;

  // In program_starts.cpp.
  /// Of the search that is under way, or else of the one that has won.
  fit::InsideBeats start() const;
  fit::Settings started_settings() const;
  /// For each input, the one that stands in for it in that start.
  std::map<std::string, std::string> stand_ins() const;
  std::vector<fit::Iteration> search_history() const;
  sweep::Names kept_in_contest() const;
  /// Of one of the last two Endings, whose readouts have these names, on the points of both.
  Routine measure_shared(const saves::Ending& search, sweep::Names maps, fit::Tried& measured);
  Routine enter_contest();
  /// Takes the Ending of a search. Then it has either the next one's optimiser, or the best Ending.
  Routine weigh_start();

  // In program_ending.cpp.
  saves::Ending& ending() { return state_.ending.value(); }
  const saves::Ending& ending() const { return state_.ending.value(); }
  Routine begin_ending();
  Routine count_turned(double& cells);
  /// Of the fitted fields, as they are.
  Routine appraise(const fit::Objective& objective, const fit::Evaluated& at, double& loss);
  Routine end_fit(bool restored);
  /// Forgets the optimiser, and has `ops` drop what it kept.
  void end_search(Ops& ops);
  sweep::Names fitted_registers() const;
  /// Brings them back from where they were put by.
  void add_fitted(Ops& ops) const;
  void add_fitted_sources(Ops& ops) const;
  sweep::Names kept_in_ending();
  sweep::Rerecord rerecording(int beat, const std::string& draw) const;
  Routine substitute(Ops ops, std::vector<sweep::Rerecord> recordings);
  static void add_all(const fit::AnyOps& more, Ops& ops);
  static Ops ops_of(const fit::AnyOps& given);

  // In program_trust.cpp.
  Routine find_trust(bool restored);
  fit::Probes probes() const;
  fit::Trust trust() const;
  sweep::Rerecord probing(int beat, double total_weight) const;
  Routine probe_exactly(bool restored);
  /// The kept registers with the sums over the finished probes.
  sweep::Names summed_squares() const;
  Routine coarsen_fitted(Ops& ops);
  Routine probe_coarsely(bool restored, Ops& ops);
  Routine sum_over_regions(std::string name, Ops& ops);
  Routine add_probe(Ops& ops);
  bool is_heart() const;
  /// Whether its regions and all else that it fits are more than its points.
  bool has_too_few_points() const;
  /// Of a beat's times, in ms.
  double time_noise(int beat) const;
  void add_density(int beat, Ops& ops) const;
  void add_signatures(Ops& ops) const;
  /// Writes the products of each two unknowns' slopes, as a fit::Marginalise needs them.
  Routine finish_products(Ops& ops);
  Routine add_nearness(Ops& ops);
  Routine limit_trust_of_regions(Ops& ops);
  /// Multiplies every trust by a register, and drops that.
  void add_trust_only_in(const std::string& name, Ops& ops) const;
  void add_trust_only_if_activated(Ops& ops) const;

  // In program_rims.cpp.
  Routine check_rims();

  // In program_error_bars.cpp.
  /// Adds to the result's `outputs`.
  Routine find_error_bars(bool restored, sweep::Names& outputs);
  std::vector<fit::ErrorBar> error_bars();
  std::vector<sweep::Rerecord> member_recordings() const;
  double member_noise(int beat) const;
  Routine measure_textures();
  Routine plant_member(bool restored);
  Routine fit_member(bool restored);

  // In program_coarse.cpp.
  /// Unless the coarse blocks have been made.
  Routine coarsen();
  void add_ops(const fit::Request& request, Ops& ops);
  void add_coarse_forward(const fit::Request& request, int beat, Ops& ops) const;
  Routine evaluate_coarse(const fit::Request& request, Ops& ops);

  // In program_planted.cpp.
  sweep::Plant plant(sweep::Plant::What what) const;
  Routine record_planted();
  Routine score_planted();

  // In program_screen.cpp.
  struct Screened {
    std::optional<fit::Findings> findings;
    std::optional<double> misfit_as_before;
    std::vector<fit::Front> sites;
  };
  /// Sets the batch's wrong annotations aside, and measures it again without them.
  Routine screen(const Batch& batch, int tick, sweep::Totals& measured,
                 std::vector<Screened>& screened);
  /// Raises `largest_shift` to the most by which setting points aside has moved an offset.
  Routine screen_once(const Batch& batch, int tick, sweep::Totals& measured,
                      std::vector<Screened>& screened, double& largest_shift);
  /// Once the last evaluation has become an iteration.
  void accept_screening();

  // In program_verify.cpp.
  Routine verify();
  saves::Verification& verification() { return state_.verification.value(); }
  /// The registers that its next runs need.
  sweep::Names kept_in_verify();
  Routine recall_verification();
  Routine commit_verification();
  Routine verify_exchange(bool integers);
  /// Runs densely, and keeps the outputs.
  Routine keep_dense_run(bool observed);
  /// Compares the last evaluation with that.
  Routine verify_band(bool observed);
  Awake awake_in_bands() const;
  struct Compared {
    sweep::Names names;
    bool is_gradient = true;
  };
  std::map<std::string, Compared> compared_outputs(bool observed) const;
  Routine direct_sources(bool observed);
  /// The job's own run, and the direction along which the others test it.
  Routine verify_run(bool observed);
  Routine verify_tangent(bool observed);
  Routine verify_transpose();
  Routine compare_wide_difference(model::Jump jump, std::size_t& runs, Check& check);
  Routine verify_taylor(double loss);
  /// `runs` counts the Taylor test's. One that an earlier epoch has made is not made again.
  Routine shifted_misfit(sweep::Names moved, double shift, std::size_t& runs, double& found);
  Routine compare_differences(sweep::Names moved, double slope, double noise, std::size_t& runs,
                              Check& check);
  void append_dots_with_direction(Ops& ops) const;

  const Assignment& assignment_;
  const model::Problem& problem_;
  const CheckpointPlan& plan_;
  SaveTracker& saves_;
  JobState state_;
  saves::Verification verified_before_ = state_.verification.value_or(saves::Verification());
  std::unique_ptr<fit::Optimiser> optimiser_;
  std::optional<CoarsePlan> coarse_;  ///< While there are coarse blocks.
  std::vector<BeatState> beats_;
  std::map<int, sweep::BandTotals> bands_;  ///< By beat.
  Awake awake_;
  Position position_;
  int beats_at_once_ = 1;
  std::uint32_t stages_ = 0;
  std::uint64_t planned_ = 0;
  std::optional<std::uint64_t> planned_before_;  ///< Without what has been planned ahead.
  std::uint64_t whole_evaluation_ = 0;
  bool stopping_ = false;
  Outcome outcome_;
  Port<Need> port_;
};

/// The register with d loss / d readout.
inline std::string pull_name(int beat) { return "pull_" + std::to_string(beat); }
/// Those of `verify`: a tangent run's readouts, and an output of the dense run.
inline std::string change_name(int beat) { return "change_" + std::to_string(beat); }
inline std::string dense_name(const std::string& output) { return "dense_" + output; }

}  // namespace adhex::driver
