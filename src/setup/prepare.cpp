#include "setup/prepare.hpp"

#include <fmt/ranges.h>

#include <list>

#include "base/numerics.hpp"
#include "fit/given_tissue.hpp"
#include "fit/starts.hpp"
#include "formats/limits.hpp"
#include "formats/memo.hpp"
#include "formats/parallel.hpp"
#include "model/observables/names.hpp"
#include "protocol/footprint.hpp"
#include "protocol/piece.hpp"
#include "protocol/piece_calls.hpp"
#include "setup/content_hashes.hpp"
#include "setup/cutters/beats.hpp"
#include "setup/cutters/find_grid.hpp"
#include "setup/cutters/fit_coarse.hpp"
#include "setup/cutters/fit_defaults.hpp"
#include "setup/cutters/held_trust.hpp"
#include "setup/cutters/layout.hpp"
#include "setup/cutters/lead_constants.hpp"
#include "setup/cutters/parameters.hpp"
#include "setup/cutters/regions.hpp"
#include "setup/cutters/samples.hpp"
#include "setup/cutters/time_step.hpp"
#include "setup/doubts/heart.hpp"
#include "setup/doubts/stencil_survey.hpp"
#include "setup/doubts/units.hpp"
#include "setup/sites/first_sources.hpp"
#include "setup/sites/fit_sources.hpp"
#include "setup/sites/inside_starts.hpp"
#include "setup/sites/signal_sites.hpp"
#include "setup/velocities/velocities.hpp"

namespace adhex::setup {
namespace {

bool is_region(const std::string& input) { return input.starts_with("region_"); }

std::uint64_t count_runs(const Bytes& region) {
  std::uint64_t runs = 0;
  double before = 0;
  for (const double value : region.to_vector<double>()) {
    if (value != 0 && before == 0) ++runs;
    before = value;
  }
  return runs;
}

/// A job whose steps are not settled yet may have ever so few samples.
Job at_its_least(Job job) {
  constexpr int rare_samples = 1 << 20;
  if (job.problem.signals) job.problem.signals->stride = rare_samples;
  return job;
}

/// Cheap checks come first: every array is opened and its shape checked before any is read.
class Preparation {
 public:
  /// Velocities are tuned for the step `dt`.
  Preparation(const JobFile& file, const PieceSink& sink, int threads, double dt)
      : file_(file), sink_(sink), threads_(threads), shelf_(file_) {
    job_ = {.kind = file.kind, .resources = file.resources, .label = file.label};
    job_.accepted = file.accepted;
    job_.problem.dt = dt;
    if (file.purpose == Purpose::misfit) job_.kind = JobKind::gradient;
  }

  Prepared run(bool as_one_block, const Vet& vet = {}) {
    try {
      lay_out(as_one_block);
      open_fields();
      recall_blocks(vet);
      cut();
      return finish();
    } catch (const Failure& failure) {
      if (failure.kind() != FailureKind::bad_input || hints_.empty()) throw;
      bad_input("{}. Check the units: {}", failure.what(), fmt::join(hints_, "; "));
    }
  }

  /// Only the pieces, without the stability limit and the doubts, which are most of the work.
  void cut_again(const model::Problem& settled) {
    examines_ = false;
    lay_out(false);
    open_fields();
    recall_blocks({});
    cut();
    job_.problem.steps = settled.steps;
    Notes known;
    cut_traces(known);
  }

  /// The step that the tuned conductivities would get, and whether they allow the one in hand.
  std::pair<double, bool> try_step() {
    const double tuned_for = job_.problem.dt;
    lay_out(false);
    open_parameters();
    parameters_->overlook_bounds();
    recall_blocks({});
    parameters_->bound_scale([this](const auto& visit) { for_each_block(visit); });
    if (!is_heart_tissue()) stencil_.emplace(file_, shelf_, job_.problem);
    for_each_block([&](const Block& block) {
      cut_parameters(block);
      if (stencil_) stencil_->cut(block);
    });
    file_.time.dt.reset();
    settle_time(file_, parameters_->stable_step(), accurate_step(), job_.problem);
    return {job_.problem.dt, tuned_for <= parameters_->stable_step()};
  }

 private:
  bool is_heart_tissue() const { return equation_of(job_.problem).scalar_cell() != nullptr; }

  Index own_blocks() const {
    if (file_.grid.blocks) return *file_.grid.blocks;
    const model::EquationInfo& info = equation_of(job_.problem).info();
    const Index& shape = job_.problem.grid.shape;
    const Filling filling = file_.grid.mask ? Filling::masked : Filling::solid;
    const bool has_dear_cells = is_heart_tissue() && info.round_steps == 1;
    return has_dear_cells ? default_blocks(shape, filling, fewest_dear_blocks)
                          : default_blocks(shape, info.radius, filling);
  }

  bool needs_all_cells() const {
    return has_end_states(file_) || std::ranges::any_of(file_.beats, [](const BeatSpec& beat) {
             return beat.repolarisation || !std::holds_alternative<std::monostate>(beat.receivers);
           });
  }

  /// Frames need all cells too, but a fit writes them only in its last evaluation.
  bool always_films() const {
    const auto films = [](const BeatSpec& beat) { return beat.snapshots.any(); };
    return job_.kind != JobKind::fit && std::ranges::any_of(file_.beats, films);
  }

  void lay_out(bool as_one_block) {
    model::Problem& problem = job_.problem;
    problem.model = file_.model;
    problem.model_version = equation_of(problem).info().version;
    problem.grid = find_grid(file_, shelf_);
    if (file_.grid.quadrature && !is_heart_tissue())
      bad_input("grid.quadrature is for cardiac models, and {} has no elements", problem.model);
    problem.quadrature = file_.grid.quadrature.value_or(model::Quadrature::gauss);
    if (!as_one_block) {
      problem.block_counts = own_blocks();
      check_partition(problem.partition());
    }
    problem.round_steps = file_.time.round_steps.value_or(default_round_steps(problem));
    if (is_heart_tissue()) hints_ = hints_on_units(problem.grid, file_.time);
  }

  void open_parameters() {
    if (file_.grid.mask) mask_.emplace(*file_.grid.mask, shelf_, job_.problem.grid);
    if (has_velocities(file_)) {
      tuning_ = tune_conductivities(file_, shelf_, job_.problem, threads_);
      if (!file_.time.steps) file_.time.dt = job_.problem.dt;
    }
    if (file_.kind == JobKind::fit) job_.fit = file_.fit.settings;
    parameters_.emplace(file_, shelf_, job_);
    samples_.emplace(file_, shelf_, job_.problem.grid);
  }

  void open_fields() {
    open_parameters();
    if (tuning_) tuning_->judge(job_.accepted);
    if (file_.signals)
      job_.problem.signals = leads_.emplace(*file_.signals, shelf_, job_.problem).signals();
    if (file_.time.cuts_on_tiles && !needs_all_cells())
      sleep_if_sound(job_.problem, own_blocks(), file_.time.dense || always_films());
    for (int beat = 0; beat < std::ssize(file_.beats); ++beat) {
      make_sources(file_.beats[beat], job_.problem.grid, mask_.has_value());
      beats_.emplace_back(file_, beat, shelf_, job_.problem, mask_, leads_, threads_);
    }
    job_.problem.tolerance = file_.time.tolerance;
    job_.problem.dense = file_.time.dense && !is_heart_tissue();
    if (!is_heart_tissue() && examines_) stencil_.emplace(file_, shelf_, job_.problem);
  }

  void recall_blocks(const Vet& vet) {
    model::Problem& problem = job_.problem;
    const std::string key = fmt::format("blocks {} {} {}", fmt::join(problem.block_counts, ","),
                                        problem.round_steps, problem.sleeps || problem.kept_awake);
    std::tie(masks_, problem.blocks) = Memo::recall(file_.arrays.memo.get(), key, [&] {
      std::vector<Bytes> masks = find_blocks(problem, mask_, threads_, [&] {
        if (vet) vet(at_its_least(job_));
      });
      return std::pair(std::move(masks), problem.blocks);
    });
  }

  void emit(const std::string& name, std::uint32_t block, Bytes bytes) {
    if (bytes.size() > largest_input_piece) {
      bad_input("a block's piece of {} may have at most {} bytes, not {}: use more blocks", name,
                largest_input_piece, bytes.size());
    }
    const Hash content = recalled_content_hash(bytes);
    const std::uint64_t size = is_region(name) ? count_runs(bytes) : bytes.size();
    {
      const std::lock_guard lock(mutex_);
      job_.inputs.try_emplace(name, masks_.size()).first->second[block] = content;
      sizes_.try_emplace(name, masks_.size()).first->second[block] = size;
      if (job_.inputs.size() > limits::inputs) {
        bad_input("the job has more fields than the limit of {}", limits::inputs);
      }
    }
    if (sink_) sink_({name, block, content, std::move(bytes)});
  }

  void for_each_block(const std::function<void(const Block&)>& visit) {
    // A block takes over 100 bytes for each cell while it is cut, so large ones get fewer threads.
    constexpr std::size_t cells_at_once = std::size_t{1} << 24;
    const std::size_t most =
        std::clamp<std::size_t>(cells_at_once / job_.problem.partition().box(0).size(), 16, 32);
    const int threads = std::min(formats::threads_for(threads_), static_cast<int>(most));
    parallel_for(masks_.size(), threads, [&](std::size_t place) {
      const FlushSubnormals flush;
      const BlockId id = job_.problem.blocks[place].id;
      visit({id, block_cells(job_.problem, id, masks_[place]),
             [&](const std::string& name, Bytes bytes) { emit(name, place, std::move(bytes)); }});
    });
  }

  /// Returns the fields, padded.
  Fields cut_parameters(const Block& block) {
    Fields padded = parameters_->cut(block);
    std::function<void(const Fields&)> examine;
    if (examines_) {
      examine = [&](const Fields& fields) { parameters_->find_stable_steps(block.cells, fields); };
      examine(padded);
    }
    samples_->cut(block, padded, examine);
    return padded;
  }

  void cut_and_survey(const Block& block) {
    const Fields padded = cut_parameters(block);
    std::map<std::string, Bytes> pieces;
    const auto keep = [&](const std::string& name, Bytes piece) {
      block.emit(name, pieces[name] = std::move(piece));
    };
    for (BeatCutter& beat : beats_) beat.cut({block.id, block.cells, keep});
    cut_inside_starts(file_, beats_, block);
    if (heart_) heart_->add(block.cells, padded, pieces);
  }

  void start_sources(const ForEachBlock& blocks) {
    std::size_t number = 0;
    for (BeatCutter& beat : beats_) {
      beat.drop_idle_weights(blocks);
      if (has_sources_to_place(file_, file_.beats[number])) {
        place_sources(file_, number, beat.sample_times(blocks), shelf_, job_.problem, mask_,
                      site_notes_);
        drop_idle_inside_start(file_.beats[number], blocks);
        beat.take_stimuli(shelf_, job_.problem.grid);
      }
      ++number;
    }
  }

  void find_sites_in_signals(const ForEachBlock& blocks) {
    SignalSites& sites = signal_sites_.emplace(file_, shelf_, job_, leads_.value(), threads_);
    for (std::size_t number = 0; BeatCutter & beat : beats_)
      sites.place(number++, beat, blocks, site_notes_);
    if (const std::optional<double> scale = sites.scale()) parameters_->start_scale_at(*scale);
  }

  void cut() {
    const ForEachBlock blocks = [this](const auto& visit) { for_each_block(visit); };
    start_sources(blocks);
    parameters_->bound_scale(blocks);
    if (leads_) find_sites_in_signals(blocks);
    std::optional<RegionCutter> regions;
    if (job_.kind == JobKind::fit && file_.fit.regions) {
      regions.emplace(Field(*file_.fit.regions, shelf_, job_.problem.grid), file_.wall_reach,
                      blocks, shelf_.reporter_for(*file_.fit.regions));
      job_.fit.regions = regions->count();
    }
    if (is_heart_tissue() && examines_)
      heart_.emplace(file_, job_.problem, beats_, mask_, threads_);
    std::optional<LeadConstants> lead_fields;
    if (leads_ && leads_->signals().lead_fields > 0) {
      model::Problem& problem = job_.problem;
      given_leads_ = lead_fields.emplace(*leads_, blocks).hash_as_given(problem);
      problem.signals.value().has_flat_field =
          (problem.sleeps || problem.kept_awake) && lead_fields->has_flat_field();
    }
    const HeldTrustCutter held_trust(file_, shelf_, job_.problem.grid);
    for_each_block([&](const Block& block) {
      cut_and_survey(block);
      held_trust.cut(block);
      if (regions) regions->cut(block);
      if (lead_fields) lead_fields->cut(block);
      if (stencil_) stencil_->cut(block);
    });
    parameters_->check_claims();
    if (const auto hint = hint_on_conductivity(file_, parameters_->spread("sigma_l"))) {
      hints_.push_back(*hint);
    }
    if (!mask_) return;
    parallel_for(masks_.size(), threads_,
                 [&](std::size_t place) { emit(model::mask_name, place, masks_[place]); });
  }

  void cut_traces(Notes& notes) {
    if (job_.problem.signals) {
      settle_samples(file_, job_.problem);
      validate_size_of_signals(job_.problem, beats_.size());
    }
    if (std::ranges::none_of(beats_, &BeatCutter::has_traces)) return;
    for (BeatCutter& beat : beats_) beat.lay_traces(job_.problem, file_.time, notes);
    for_each_block([&](const Block& block) {
      for (const BeatCutter& beat : beats_) beat.cut_traces(block);
    });
  }

  void measure_lists() {
    for (int number = 0; number < std::ssize(job_.problem.beats); ++number) {
      const model::Beat& beat = job_.problem.beats[number];
      const std::string recorded = model::recorded_name(beat, number);
      std::vector<std::string> lists;
      if (beat.listed()) lists = {recorded, fit::inside_name(recorded)};
      if (beat.of_repolarisation() == model::Observation::electrodes)
        lists.push_back(model::observed_repolarisation_name(number));
      for (const std::string& name : lists) {
        job_.lists.resize(masks_.size());
        auto sizes = job_.lists.begin();
        for (const std::uint64_t size : sizes_[name]) {
          *sizes = {sizes->all + size, std::max(sizes->longest, size)};
          ++sizes;
        }
      }
    }
    for (const auto& [name, runs] : sizes_) {
      if (!is_region(name)) continue;
      job_.lists.resize(masks_.size());
      for (std::size_t block = 0; block < runs.size(); ++block)
        job_.lists[block].runs += runs[block];
    }
  }

  double accurate_step() const {
    const double longest = equation_of(job_.problem).info().longest_step;
    if (!stencil_ || file_.time.dt || file_.time.steps) return longest;
    return std::min(longest, stencil_->accurate_step(parameters_->stable_step()));
  }

  Prepared finish() {
    model::Problem& problem = job_.problem;
    settle_time(file_, parameters_->stable_step(), accurate_step(), problem);
    parameters_->orient_unknowns();
    Notes notes = shelf_.notes();
    if (tuning_) std::ranges::copy(tuning_->notes, std::back_inserter(notes));
    std::ranges::copy(parameters_->notes(), std::back_inserter(notes));
    std::ranges::copy(site_notes_, std::back_inserter(notes));
    if (const int asked = file_.time.round_steps.value_or(problem.round_steps);
        asked != problem.round_steps) {
      notes.push_back(fmt::format(
          "time.round_steps is lowered from {} to {}, since tiles wake and sleep every {} steps, "
          "and a round must divide that",
          asked, problem.round_steps, band::period_steps));
    }
    cut_traces(notes);
    for (const BeatCutter& beat : beats_) {
      for (const auto& [place, time, weight] : beat.some_paced()) {
        job_.provenance.paced_times.push_back(
            {static_cast<int>(problem.beats.size()), place, time, weight});
      }
      problem.beats.push_back(beat.finish(problem, notes));
    }
    std::ranges::copy(file_.fit.notes, std::back_inserter(notes));
    if (file_.kind == JobKind::fit) settle_fit(file_, beats_, job_, notes);
    const std::set<SourcePlace> continued = settle_sources(file_, beats_, job_, notes);
    if (signal_sites_ && file_.fits()) signal_sites_->settle(job_);
    if (file_.kind == JobKind::fit)
      settle_coarse_grid(file_, shelf_, mask_, parameters_->stable_step(), job_, notes);
    settle_samples(file_, job_, notes);
    if (job_.fit.sampling) {
      const Spread along = parameters_->spread("sigma_l");
      const Spread across = parameters_->spread("sigma_t");
      const auto are_alike = [](double one, double other) {
        return std::abs(one - other) <= fit::isotropic_within * one;
      };
      job_.fit.sampling->is_isotropic =
          are_alike(along.least, across.least) && are_alike(along.most, across.most);
    }
    measure_lists();
    hints_.clear();
    if (heart_) job_.provenance.appraisal = appraise_heart(file_, job_, beats_, *heart_, notes);
    if (stencil_) stencil_->doubt(notes);
    if (heart_ && job_.kind == JobKind::fit) {
      if (file_.purpose == formats::Purpose::run) require_level_of_durations(file_, job_);
      job_.provenance.speed_tables =
          tuning_ ? tuning_->tables : tables_for_result(file_, shelf_, problem, threads_);
    }
    return {job_,           parameters_->stable_step(), notes,
            shelf_.names(), shelf_.turned_names(),      {},
            continued,      file_.fit.unfitted,         shelf_.follows_turned(),
            given_leads_};
  }

  /// With conductivities for its velocities once they are tuned, and with its sources.
  JobFile file_;
  const PieceSink& sink_;
  int threads_;
  bool examines_ = true;
  ArrayShelf shelf_;
  Job job_;
  /// Of the pieces of job_.inputs: a region's runs, or else the bytes.
  std::map<std::string, std::vector<std::uint64_t>> sizes_;
  std::mutex mutex_;  ///< Guards those two.
  std::optional<Field> mask_;
  std::vector<Bytes> masks_;
  std::optional<ParameterCutter> parameters_;
  std::optional<SampleCutter> samples_;
  std::optional<LeadCutter> leads_;
  std::optional<Hash> given_leads_;
  std::list<BeatCutter> beats_;
  std::optional<SignalSites> signal_sites_;
  std::optional<StencilSurvey> stencil_;
  std::optional<Survey> heart_;
  std::optional<Tuning> tuning_;
  Notes site_notes_;
  Notes hints_;  ///< On units, for a job that is refused for another cause.
};

/// A front's speed depends on the step, and the longest stable step on the conductivities. So where
/// a job has velocities and no step, each trial is tuned for the step that the last one would get.
double step_for_velocities(const JobFile& file, int threads) {
  constexpr int most_trials = 8;
  const TimeSpec& time = file.time;
  if (!has_velocities(file)) return 0;
  if (time.dt) return *time.dt;
  if (time.steps) return time.duration.value() / *time.steps;
  const double longest = model::find_equation(file.model)->info().longest_step;
  double dt = time.of_fit ? time.of_fit->dt : longest;
  for (int trial = 0; trial < most_trials; ++trial) {
    const auto [chosen, stable] = Preparation(file, {}, threads, dt).try_step();
    if (chosen == dt || (stable && trial > 0)) break;
    dt = chosen;
  }
  return dt;
}

/// A job with bounds under [fit] takes the step that they give, whatever its kind. So the same
/// tissue has the same times in a fit and outside it.
JobFile with_step_of_bounds(JobFile file, int threads) {
  if (!file.fit.bounds_step || file.time.dt || file.time.steps) return file;
  const JobFile fit = parse_job(file.keys, Syntax::json, file.arrays, Purpose::step);
  if (fit.fit.settings.unknowns.empty()) return file;
  file.time.of_fit = {has_velocities(fit) ? step_for_velocities(fit, threads)
                                          : Preparation(fit, {}, threads, 0).try_step().first};
  return file;
}

Prepared run_preparation(const JobFile& given, const PieceSink& sink, int threads,
                         bool as_one_block, const Vet& vet = {}) {
  return given.arrays.watch().guard([&] {
    const JobFile file = with_step_of_bounds(given, threads);
    return Preparation(file, sink, threads, step_for_velocities(file, threads))
        .run(as_one_block, vet);
  });
}

}  // namespace

Prepared prepare(const JobFile& file, const PieceSink& sink, int threads, const Vet& vet) {
  Prepared prepared = run_preparation(file, sink, threads, false, vet);
  validate(prepared.job);
  return prepared;
}

void cut_again(const JobFile& file, const Job& prepared, const PieceSink& sink) {
  Preparation(file, sink, 0, prepared.problem.dt).cut_again(prepared.problem);
}

PreparedWhole prepare_whole(const JobFile& file) {
  std::map<std::string, Bytes> pieces;
  const PieceSink keep = [&](InputPiece piece) { pieces[piece.name] = std::move(piece.bytes); };
  JobFile alone = file;
  if (!std::exchange(alone.fit.samples, {}).arrays.empty())
    alone.fit.notes.emplace_back("fit.continue_from: a reference run gives no intervals");
  Prepared prepared = run_preparation(alone, keep, 0, true);
  return {std::move(prepared), std::move(pieces)};
}

}  // namespace adhex::setup
