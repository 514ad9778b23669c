#include "setup/doubts/heart.hpp"

#include <functional>

#include "base/numerics.hpp"
#include "model/cell_model.hpp"
#include "model/observables/observable.hpp"
#include "model/tissue.hpp"
#include "setup/doubts/pacing.hpp"
#include "setup/doubts/units.hpp"

namespace adhex::setup {
namespace {

/// The recordings' apparent speed is a rough figure, and scar or a detour lowers it.
constexpr double benefit_of_doubt = 1.25;

/// Whether its loss depends on more than the first upstroke of rested cells.
bool reads_late_voltages(const model::Beat& beat) {
  const bool is_rested = !beat.states || beat.states->initial.empty();
  return std::ranges::any_of(model::observables_of(beat), [&](const model::Observable& yielded) {
    return yielded.term(beat).observation != model::Observation::none &&
           (yielded.kind() != model::Output::times || !is_rested);
  });
}

std::optional<Doubt> doubt_rough_gradient(const Job& job) {
  using enum model::RoughGradients;
  const model::RoughGradients rough = equation_of(job.problem).scalar_cell()->rough_gradients;
  if (job.kind == JobKind::forward || rough == none) return std::nullopt;
  if (rough == late && std::ranges::none_of(job.problem.beats, reads_late_voltages))
    return std::nullopt;
  return Doubt{"rough-gradient",
               fmt::format("a rate of the model {} changes too abruptly for its steps, so this "
                           "job's gradient may be far from the slope of its loss",
                           job.problem.model),
               rough == late ? "Use another model, or only activation times of tissue at rest"
                             : "Use another model"};
}

/// A wrong unit or a mark for "no time" would mislead the later doubts, so those come first.
class Examination {
 public:
  Examination(const JobFile& file, const Job& job, const std::list<BeatCutter>& beats,
              const Survey& survey, const TypicalTissue& tissue, Notes& notes)
      : file_(file), job_(job), survey_(survey), tissue_(tissue), notes_(notes) {
    for (const BeatCutter& cutter : beats) {
      const int beat = static_cast<int>(beats_.size());
      beats_.emplace_back(job.problem, beat, file.beats[beat], cutter, survey, tissue);
    }
  }

  void run() {
    raise(doubt_rough_gradient(job_));
    if (tissue_.conducts()) {
      raise(doubt_scales(job_.problem, file_.time, tissue_));
      raise(doubt_threshold(tissue_));
    }
    raise(doubt_anisotropy(file_, job_, survey_.tissue()));
    raise(doubt_lead_positions(job_.problem, survey_));
    examine_gates();
    for (const Pacing& beat : beats_) {
      raise(doubt_radius(beat));
      raise(doubt_time_marks(beat));
      raise(doubt_recorded_units(beat));
      raise(doubt_repolarisation_units(beat));
      raise(doubt_voltage(beat));
      raise(doubt_initial_states(beat));
    }
    if (tissue_.conducts()) {
      const std::vector<Values> sample = survey_.tissue();
      if (gives_conductivity(file_))
        raise_if_all([&](const Pacing& beat) { return doubt_conductivity(beat, sample); });
      raise_if_all(doubt_lengths);
    }
    examine_thin_things();
    for (const Pacing& beat : beats_) examine_beat(beat);
    if (tissue_.conducts()) examine_resolution();
  }

 private:
  void raise(const std::optional<Doubt>& doubt) {
    if (doubt) notes_.push_back(raise_doubt(job_.accepted, *doubt));
  }

  /// For a doubt of the whole job, which any one beat can dispel.
  void raise_if_all(const std::function<std::optional<Doubt>(const Pacing&)>& doubt_of) {
    const auto doubted = [&](const Pacing& beat) { return doubt_of(beat).has_value(); };
    if (std::ranges::all_of(beats_, doubted)) raise(doubt_of(beats_.front()));
  }

  /// Typical cells, and those with one parameter at an end of its range or of a fit's bounds.
  std::set<Values> extreme_cells() const {
    std::set<Values> cells{tissue_.parameters()};
    const std::vector<Values> sample = survey_.tissue();
    for (std::size_t i = model::first_cell_parameter; i < tissue_.parameters().size(); ++i) {
      const auto [least, most] = std::ranges::minmax(sample, {}, [&](auto& at) { return at[i]; });
      const auto& unknowns = job_.fit.unknowns;
      const auto fitted =
          std::ranges::find(unknowns, job_.problem.parameters[i].name, &fit::Unknown::name);
      for (const double end :
           fitted == unknowns.end() ? std::array{least[i], most[i]} : fitted->bounds) {
        Values cell = tissue_.parameters();
        cell[i] = end;
        cells.insert(std::move(cell));
      }
    }
    return cells;
  }

  /// The stability limit covers the voltage alone.
  void examine_gates() {
    const model::Problem& problem = job_.problem;
    for (const Values& cell : extreme_cells()) {
      const auto found =
          Membrane(equation_of(problem), cell).instability(problem.dt, problem.steps);
      if (!found) continue;
      return raise(Doubt{"coarse-step",
                         fmt::format("time.dt = {} ms is unstable for the cells' state {}, whose "
                                     "time constant falls to {:.2g} ms",
                                     problem.dt, found->state, 1 / found->rate),
                         "Use a step below that, and check that the model's times are in ms"});
    }
  }

  void examine_thin_things() {
    const Grid& grid = job_.problem.grid;
    std::uint64_t cells = 0;
    for (const model::BlockInfo& block : job_.problem.blocks) cells += block.cells;
    if (const auto& anatomy = survey_.anatomy()) {
      raise(doubt_thin_tissue(*anatomy, grid, cells, describe(*file_.grid.mask)));
    }
    for (const auto& [name, lost] : survey_.lost_scar()) {
      raise(doubt_thin_scar(lost, grid, cells, describe(file_.parameters.at(name))));
    }
  }

  void examine_beat(const Pacing& beat) {
    const Grid& grid = job_.problem.grid;
    raise(doubt_moves(beat.cutter.electrodes().moves, grid, beat.cutter.observed_name()));
    raise(doubt_moves(beat.cutter.receiver_moves(), grid, beat.spec.key + ".receivers"));
    if (const auto& late = beat.cutter.repolarisation()) {
      raise(doubt_moves(late->moves(), grid, late->name()));
      raise(doubt_repolarisation_marks(beat));
      if (job_.kind == JobKind::fit) raise(doubt_recorded_repolarisation(beat));
    }
    // The other doubts suppose that all fronts start at the stimuli, in tissue at rest.
    if (!beat.spec.states.initial.empty()) return raise(doubt_repeated_activation(beat));
    raise(doubt_weak_stimulus(beat));
    if (survey_.is_divided()) raise(doubt_cut_off_tissue(beat));
    raise(doubt_repeated_activation(beat));
    const Pacing given = beat.as_given();
    const std::optional<Doubt> backward = doubt_direction(given);
    raise(backward ? backward : doubt_mirror_image(given));
    raise(doubt_clock(beat));
    raise(doubt_short_run(beat));
  }

  /// A fit is judged where its recordings will take it, or else at the best that its bounds allow.
  void examine_resolution() {
    Values speeds;
    for (const Pacing& beat : beats_) {
      const std::vector<Arrival> direct = beat.in_sight(beat.arrivals, 512);
      const auto speed = direct.size() < 12 ? std::nullopt : beat.apparent_speed(direct);
      if (speed) speeds.push_back(benefit_of_doubt * *speed);
    }
    const auto [least, most] = tissue_.leeway();
    const double quicker =
        speeds.empty() ? most : std::clamp(std::ranges::max(speeds), least, most);
    std::optional<Doubt> doubt = tissue_.doubt_resolution(quicker);
    if (doubt && quicker != 1) {
      doubt->finding += fmt::format(", once the fit has its speed at about {:.2g} m/s",
                                    quicker * tissue_.slowest());
    }
    raise(doubt);
  }

  const JobFile& file_;
  const Job& job_;
  const Survey& survey_;
  const TypicalTissue& tissue_;
  Notes& notes_;
  std::list<Pacing> beats_;
};

}  // namespace

Appraisal appraise_heart(const JobFile& file, const Job& job, const std::list<BeatCutter>& beats,
                         const Survey& survey, Notes& notes) {
  const FlushSubnormals flush;
  const TypicalTissue tissue(job, survey.tissue());
  // A test of derivatives holds on any grid.
  if (job.kind != JobKind::verify && !accepts(job.accepted, "all")) {
    Examination(file, job, beats, survey, tissue, notes).run();
  }
  Appraisal appraisal;
  if (tissue.conducts()) {
    appraisal.speed_error = tissue.speed_error();
    appraisal.front_speed = tissue.axis_speeds();
    appraisal.front_foot = tissue.upstroke();
    // A smaller job takes few nodes, and the samples would be most of its record.
    constexpr std::uint64_t large_grid = 1 << 23;
    if (job.problem.grid.box().size() >= large_grid)
      appraisal.speeds = tissue.speeds_at(survey.placed_tissue());
  }
  for (const BeatCutter& beat : beats) {
    const std::size_t stimuli = file.beats[appraisal.paced_cells.size()].stimuli.size();
    std::uint64_t& paced = appraisal.paced_cells.emplace_back();
    for (std::size_t i = 0; i < stimuli; ++i) paced += beat.covered_cells(i);
  }
  return appraisal;
}

}  // namespace adhex::setup
