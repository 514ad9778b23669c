// A job from start to result, as a sequence of stages that all its blocks run. It sees only sums.
#pragma once

#include <memory>

#include "driver/coarse_plan.hpp"
#include "driver/evaluator.hpp"
#include "driver/recordings.hpp"
#include "driver/register_names.hpp"
#include "fit/objective.hpp"
#include "model/band/bound.hpp"
#include "model/jumps.hpp"

namespace adhex::driver {

class Program {
 public:
  /// All three must outlive it.
  Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves);
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  /// Runs to the next need, or returns null once outcome() is complete. Throws a Failure if the
  /// job must be refused, and halo::Unsound if the ledgers disagree.
  const Need* resume() { return stages_.port.resume(); }

  void stop_fit() { stopping_ = true; }

  /// In a beat its phase is `forward`, and its step the least that the blocks have reached: they
  /// know more. Once the beat has ended, it is the beat's last step.
  const Position& position() const { return stages_.position; }
  /// See Trouble::last_beat.
  Position last_running_beat() const;
  int beats_at_once() const { return evaluator_.beats_at_once(); }
  /// What this epoch will have computed by the end of the present evaluation, and that one's share.
  std::uint64_t planned_cell_steps() const { return evaluator_.planned_cell_steps(); }
  std::uint64_t evaluation_cell_steps() const { return evaluator_.evaluation_cell_steps(); }
  /// Of the whole job, once this epoch has computed `cell_steps`.
  double fraction_done(std::uint64_t cell_steps) const;

  /// As each beat last ran. Empty until all have in this epoch.
  const Awake& awake() const { return evaluator_.awake(); }

  /// Without its times and recoveries.
  Outcome& outcome() { return outcome_; }

 private:
  Routine run();
  /// Throws halo::Corrupted if a bit has flipped in one of its copies of parts of the job.
  void check_copies() const;
  /// One forward or gradient evaluation, after `ops`. Leaves its beats in beats_. In a fit it is
  /// a trial step.
  Routine evaluate(Ops ops, bool reverse);
  /// The same for any request, whose screening and smoothing it sets.
  Routine evaluate(Evaluator::Request request);
  Routine load();
  Routine finish(sweep::Names outputs);
  Routine sum_source_gradient(Values& gradient);
  Routine await_kept();
  Progress point() const;
  double misfit() const;

  // In program_fraction.cpp. `run` is the finished part of the present evaluation.
  double fraction_of_search(double run) const;
  double fraction_of_fit(double run) const;
  double fraction_of_verify(std::uint64_t cell_steps) const;

  // In program_bound.cpp.
  /// An evaluation whose gradient is handed out, so that it must be within its bound of the dense
  /// run's. If sleeping may have moved it further, all beats run again with more care.
  Routine evaluate_within_bound();
  Routine gauge_beats(model::Gauges& gauges);
  Routine gauge_gradients(model::Gauges& gauges);

  // In program_fit.cpp.
  Routine fit();
  int iterations_done() const;
  /// Whether the epoch's first evaluation is one.
  bool starts_with_gradient() const;
  Routine recall_kept();
  Routine iterate(bool restored);
  /// Once the last evaluation has become an iteration.
  void accept_screening();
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
  /// Where one of the best finished search's registers is put by.
  std::string name_in_best(const std::string& name) const;
  sweep::Names kept_in_contest() const;
  /// The Ending becomes the contest's best, in place of the one that had these registers.
  void put_by_as_best(sweep::Names earlier, Ops& ops);
  /// Each gives the Ending up: for a search with the started_settings(), or for the contest's best.
  void search_again(Ops& ops);
  void take_best(Ops& ops);
  /// Of one of the last two Endings, whose readouts have these names, on the points of both.
  Routine measure_shared(const saves::Ending& search, sweep::Names maps, fit::Tried& measured);
  Routine enter_contest();
  /// Takes the Ending of a search. Then it has either the next one's optimiser, or the best Ending.
  Routine weigh_start();

  // In program_signals.cpp.
  bool may_try_signals() const;
  /// Of the search that is under way, or else of the one that has won.
  saves::SignalReading signal_reading() const;
  void mirror_sites(fit::Settings& settings) const;
  std::set<int> beats_upside_down(const saves::Ending& search) const;
  /// Sentences for the verdict, or none.
  std::string doubt_of_direction() const;
  Routine doubt_overhangs();
  bool has_better_signals() const;
  /// As weigh_start().
  Routine weigh_signals();

  // In program_stranded.cpp.
  /// A site that gives no cell any charge can be dropped without running its beat again.
  enum class Stranded : std::uint8_t { beside_the_tissue, without_charge };
  Routine drop_stranded_sites(fit::Iteration& last, Stranded which);
  Routine add_sites_in_tissue(Ops& ops);

  // In program_ending.cpp.
  saves::Ending& ending() { return state_.ending.value(); }
  const saves::Ending& ending() const { return state_.ending.value(); }
  Routine begin_ending();
  Routine count_turned(double& cells);
  /// Of the fitted fields, as they are.
  Routine appraise(const fit::Objective& objective, const fit::Evaluated& at, double& loss);
  Routine end_fit(bool restored);
  /// One more forward evaluation of the fitted fields, which writes the frames.
  Routine film_fitted(bool restored);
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
  std::vector<Recording> all_recordings() const;
  fit::Trust trust() const;
  /// That of the grid on which the probes run, once that has been made.
  const model::Problem& probed() const;
  sweep::Rerecord probing(int beat, double total_weight) const;
  Routine probe_exactly(bool restored);
  /// The kept registers with the sums over the finished probes.
  sweep::Names summed_squares() const;
  Routine coarsen_fitted(Ops& ops);
  Routine probe_coarsely(bool restored, Ops& ops);
  Routine sum_over_regions(std::string name, Ops& ops);
  Routine add_probe(Ops& ops);
  bool is_heart() const;
  /// Whether the probes must tell which fields can stand in for each other, since fronts can't.
  bool probes_products() const;
  /// Whether its regions and all else that it fits are more than its points.
  bool has_too_few_points() const;
  /// Multiplies every trust by a register, and drops that.
  void add_trust_only_in(const std::string& name, Ops& ops) const;
  void add_trust_only_if_activated(Ops& ops) const;

  // In program_nearness.cpp.
  Routine find_recorded_spans(int beat, std::map<int, Values>& spans);
  Routine count_electrodes(int beat, std::string into, Ops& ops);
  sweep::Weigh weighing(const Recording& of, const std::string& into) const;
  Routine add_density(Recording of, double worth, bool coarse, Ops& ops);
  Routine add_signatures(fit::AddSignatures op, Ops& ops);
  /// The fields that only conduct, if the probes would wrongly tell them apart by one front.
  std::vector<fit::Unknown> rivals() const;
  /// Writes the products of each two unknowns' slopes, as a fit::Marginalise needs them.
  Routine finish_products(Ops& ops);
  Routine add_nearness(fit::Phase phase, Ops& ops);
  Routine turn_density_to_nearness(Ops& ops);
  Routine require_crossing_fronts(Ops& ops);
  Routine limit_trust_of_regions(fit::Phase phase, Ops& ops);

  // In program_durations.cpp.
  sweep::Names sharpened_registers(const fit::Request& request) const;
  /// Before and after the request's evaluation: see fit::RepolarisationUse. The first may run
  /// `ops`.
  Routine amend_repolarisation(const fit::Request& request, Ops& ops);
  Routine restore_repolarisation(const fit::Request& request);
  Routine count_recorded_recoveries(Recording of, int loose, double& count);
  /// Takes all trust from fields whose level a fitted offset hides.
  Routine check_level_of_durations();
  void add_late_residuals(double& usual, Ops& ops) const;
  /// Halves the trust where a patch of recorded repolarisation is left unexplained.
  Routine doubt_flattened_patches();

  // In program_weak_sites.cpp.
  std::map<saves::SiteNumber, sweep::MarkSite> given_sites() const;
  /// May leave the Ending with a trial, which try_sites() runs.
  Routine suspect_sites();
  Routine halve_stimuli(bool restored);
  Routine search_with_doubled_stimuli(bool restored, double& preference);
  Routine compare_searches(std::vector<saves::SiteNumber> weak, double preference, Ops ops);
  Routine try_sites(bool restored);
  /// If the Ending has a rival, this register is 1 where their fields agree, and else 0.
  static constexpr const char* agreed_name = "weak.agreed";

  // In program_rivals.cpp.
  Routine try_rivals();
  /// These two write the verdict's sentences, if their rival explains more than the fields do.
  Routine try_anisotropy(std::string& fault);
  Routine try_filter(int beat, std::string& fault);

  // In program_rims.cpp.
  Routine check_rims();

  // In program_walls.cpp.
  /// If the recorded fronts go on where the simulated ones meet a wall, it takes the trust near
  /// those walls away, and sets `found`. `has_edges` is whether the tissue is a sheet or a slab.
  Routine doubt_walls(bool has_edges, bool& found);
  Routine measure_slowing(double& share);
  Routine lower_trust_near(std::string walls, double left);

  // In program_error_bars.cpp.
  /// Adds to the result's `outputs`.
  Routine find_error_bars(bool restored, sweep::Names& outputs);
  std::vector<fit::ErrorBar> error_bars();
  std::vector<sweep::Rerecord> member_recordings() const;
  double member_noise(const Recording& of) const;
  Routine measure_textures();
  Routine plant_member(bool restored);
  Routine fit_member(bool restored);

  // In program_coarse.cpp.
  /// Unless the coarse blocks have been made.
  Routine coarsen();
  void add_ops(const fit::Request& request, Ops& ops);
  Ops coarse_reverse(int beat, const model::BeatSums& sums) const;
  void add_coarse_forward(const fit::Request& request, int beat, Ops& ops) const;
  Routine evaluate_coarse(const fit::Request& request, Ops& ops);

  // In program_planted.cpp.
  sweep::Plant plant(sweep::Plant::What what) const;
  Routine record_planted();
  Routine score_planted();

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
  bool stopping_ = false;
  Outcome outcome_;
  Stages stages_;
  Evaluator evaluator_;
};

}  // namespace adhex::driver
