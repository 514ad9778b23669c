#include "model/kernel/monodomain_stepper.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/grain.hpp"
#include "model/kernel/camera.hpp"
#include "model/kernel/falls.hpp"
#include "model/kernel/seeds.hpp"

namespace adhex::model {
namespace {

constexpr int fibre_z = 4;

/// What the problem tells without its arrays. A block of a solid one may still be planar.
Form widest_form(const Problem& problem) {
  if (problem.grid.thin(kernel_axes(problem.grid)[0])) return Form::sheet;
  const Parameter& across = problem.parameters[fibre_z];
  return across.uniform == 0.0 && !across.differentiate ? Form::planar : Form::solid;
}

std::size_t tensor_fields(const Problem& problem) { return record_lines(widest_form(problem)); }

std::size_t accumulator_fields(const Problem& problem) {
  return tensor_fields(problem) + Parameters::differentiated_in_cell(problem);
}

/// The voltage before each step, and then the gates.
std::size_t taped_fields(const EquationInfo& info, bool rewinds, const Problem& problem) {
  return problem.round_steps + (rewinds ? 1 : problem.round_steps) * (info.states.size() - 1);
}

/// Makes `pages` hold `count` zeros. Memory that is already there is quicker than new memory.
void zero(Pages& pages, std::size_t count) {
  if (pages.size() == count) {
    std::ranges::fill(pages.span(), 0);
  } else {
    pages = Pages(count);
  }
}

Form form_of(const Problem& problem, const Rows& rows, const TissueValues& tissue) {
  const Form widest = widest_form(problem);
  if (widest != Form::solid || !tissue[fibre_z].field || problem.parameters[fibre_z].differentiate)
    return widest;
  const std::span across(tissue[fibre_z].values, rows.cells().padded_count());
  return std::ranges::all_of(across, [](double part) { return part == 0; }) ? Form::planar : widest;
}

}  // namespace

MonodomainStepper::MonodomainStepper(const EquationInfo& info, const KernelChoice& kernels,
                                     const Problem& problem, const Cells& cells)
    : info_(info),
      kernels_(kernels),
      problem_(problem),
      rows_(cells),
      rates_(rows_, problem.dt),
      parameters_(problem, rows_),
      stimuli_(problem, rows_),
      forward_(vector_size() + tensor_fields(problem) * rows_.size()),
      state_(info, cells, [this](Index cell) { return rows_.offset(rows_.local(cell)); }),
      tape_(taped_fields(info, kernels.rewinds, problem) * rows_.size(), Tape::Use::part),
      arrays_{.stride = static_cast<std::ptrdiff_t>(rows_.size()),
              .states = states(),
              .dt = problem.dt,
              .threshold = problem.parameters[threshold_parameter].uniform.value(),
              .voltage_shift = voltage_shift(problem),
              .mean_square = mean_square(problem.quadrature),
              .state = forward_.data(),
              .distinct_rates = rates_.distinct(),
              .coefficients = forward_.data() + vector_size(),
              .parameters = parameters_.cell().data()} {
  place(Vector::state, forward_);
  arrays_.bx = !getenv("BX");
  arrays_.bc = !getenv("BC");
  if (problem.signals)
    potentials_ = std::make_unique<Potentials>(problem, rows_, rates_, kernels.vectors);
  constants_parity_ = guarded_constants().actual_parity();
  stored_parity_ = guarded_layout().actual_parity();
}

StepperMemory MonodomainStepper::memory(const EquationInfo& info, bool rewinds,
                                        const Problem& problem, const BlockInfo& block) {
  constexpr std::uint64_t page = 4096;
  const auto bytes = [](std::uint64_t doubles) {
    return (doubles * sizeof(double) + page - 1) / page * page;
  };
  const std::uint64_t vector = info.states.size() * block.stored;
  const std::uint64_t with_coefficients = bytes(vector + tensor_fields(problem) * block.stored);
  const std::uint64_t tables = page + (List::cell_bytes + 2) * block.stored;  // And rates and bits.
  return {.forward = with_coefficients + bytes(Parameters::values_size(problem, block)) + tables +
                     Potentials::bytes(problem, block),
          .reverse = bytes(vector + accumulator_fields(problem) * block.stored),
          .tangent = with_coefficients + bytes(Parameters::direction_size(problem, block)) +
                     Potentials::tangent_bytes(problem, block),
          .taped_round = Tape::bytes_of_round(taped_fields(info, rewinds, problem) * block.stored),
          .accumulators = accumulator_fields(problem) * block.padded * sizeof(double)};
}

/// A parity that was wrong stays so.
void MonodomainStepper::change_constants(const auto& change) {
  constants_parity_ ^= guarded_constants().actual_parity();
  change();
  constants_parity_ ^= guarded_constants().actual_parity();
}

/// It shares the accumulators' parity.
void MonodomainStepper::change_accumulated(const auto& change) {
  accumulators_parity_ ^= accumulated_.parity();
  change();
  accumulators_parity_ ^= accumulated_.parity();
}

void MonodomainStepper::place(Vector vector, Pages& pages) {
  std::vector<double*> fields(states());
  for (int field = 0; field < states(); ++field)
    fields[field] = pages.data() + field * rows_.size();
  state_.place(vector, fields, rows_.size());
}

void MonodomainStepper::set_parameters(const Fields& padded) {
  parameters_.set(padded);
  stimuli_.set_regions(padded);
  change_constants([&] {
    arrays_.form = form_of(problem_, rows_, parameters_.tissue());
    arrays_.inflows = inflow_kernels(kernels_.vectors, arrays_.form);
    elements_.set_form(arrays_.form);
  });
  elements_.assemble(parameters_.tissue(), forward_.data() + vector_size());
  coefficients_parity_ = guarded_coefficients().actual_parity();
  parameters_.guarded_of_tissue().check();  // A forward pass's saves check only the coefficients.
}

void MonodomainStepper::set_lead_fields(std::span<const std::span<const double>> fields) {
  if (potentials_) potentials_->fields().set_given({fields.begin(), fields.end()});
}

void MonodomainStepper::choose_beat(int beat) {
  stimuli_.start(beat);
  if (potentials_) potentials_->start(beat);
}

void MonodomainStepper::start(int beat, std::span<const Sample> sampled) {
  for (int field = 0; field < states(); ++field) {
    std::fill_n(arrays_.state + field * rows_.size(), rows_.size(), info_.states[field].initial);
  }
  state_.parity(Vector::state) = 0;  // Each field has an even number of equal values.
  choose_beat(beat);
  beat_ = &problem_.beats[beat];
  probes_.start(*beat_);
  crossings_.start(rows_.cells().owned(), beat_->repolarisation.has_value(), sampled);
}

void MonodomainStepper::advance(Round round, Taped taped, std::vector<Sample>* samples) {
  run_forward(taped == Taped::yes ? Pass::taped : Pass::forward, round, samples, nullptr);
}

void MonodomainStepper::complete_samples(std::span<Sample> samples) {
  if (potentials_) potentials_->complete(awake_, samples);
}

void MonodomainStepper::start_tangent(const Fields& padded_direction) {
  zero(tangent_, vector_size() + tensors_size());
  double* changes = tangent_.data() + vector_size();
  elements_.assemble_changes(parameters_.tissue(), parameters_.set_direction(padded_direction),
                             changes);
  const auto sources = padded_direction.find(sources_name);
  stimuli_.set_direction(sources == padded_direction.end() ? Values() : sources->second);
  place(Vector::tangent, tangent_);
  state_.parity(Vector::tangent) = 0;
  changes_parity_ = guarded_coefficient_changes().actual_parity();
  change_constants([&] {
    arrays_.tangent = tangent_.data();
    arrays_.coefficient_changes = changes;
  });
}

void MonodomainStepper::advance_tangent(Round round, std::vector<Sample>& samples,
                                        std::vector<Sample>& tangents) {
  run_forward(Pass::tangent, round, &samples, &tangents);
}

void MonodomainStepper::run_forward(Pass pass, Round round, std::vector<Sample>* samples,
                                    std::vector<Sample>* tangents) {
  const AdvanceKernel kernel = pass == Pass::tangent ? kernels_.advance_tangent : kernels_.advance;
  select(awake_, round);
  // What is awake now will be recorded later.
  if (pass == Pass::forward) tape_.expect(taped_size(awake_));
  Tape::Slot* slot = pass == Pass::taped ? &tape_.record(round, taped_size(awake_)) : nullptr;
  const Wavefront wavefront(rows_, awake_, pass, round.steps, arrays_.form, states(),
                            !is_sampled(round));
  const bool finds_falls = samples != nullptr && beat_->repolarisation;
  std::vector strips(wavefront.strips(), StripCrossings(arrays_, finds_falls));
  std::vector<Parities> parities(wavefront.strips());
  probes_.begin(round, arrays_.state, pass == Pass::tangent ? arrays_.tangent : nullptr);
  const bool takes_signals = potentials_ && samples != nullptr;
  if (takes_signals) potentials_->begin(round, awake_, *samples, pass == Pass::tangent);
  const Camera camera(rows_, arrays_.state, round, std::exchange(frames_, {}));
  std::optional<FallSearch> falls;
  if (finds_falls) falls = {kernel, beat_->repolarisation.value().threshold, pass == Pass::tangent};
  wavefront.for_each([&](Slice& slice) {
    if (slice.portion == Portion::elements) return arrays_.inflows.forward_elements(arrays_, slice);
    const int step = round.first_step + slice.step;
    if (takes_signals && is_sampled(step)) potentials_->note(arrays_, slice, step);
    stimuli_.force(slice, step, pass == Pass::tangent);
    slice.rounds_voltage = mask_ != nullptr && rounds_voltage_after(step);
    slice.parities = &parities[slice.strip];
    if (slot != nullptr) slice.tape = tape_place(awake_, slot->values, slice);
    Crossing* const first = StripCrossings::room(slice);
    Crossing* const end = falls ? fall_kernel(kernels_.vectors)(*falls, arrays_, slice, first)
                                : kernel(arrays_, slice, first);
    camera.note(slice, step);
    if (samples == nullptr) return;
    probes_.note(slice);
    strips[slice.strip].keep(rows_, slice.x, step, {first, end});
  });
  state_.parity(Vector::state) ^= total(parities, &Parities::vector);
  if (pass == Pass::tangent) state_.parity(Vector::tangent) ^= total(parities, &Parities::tangent);
  if (slot != nullptr) slot->parity = total(parities, &Parities::tape);
  if (samples == nullptr) return;
  crossings_.append(strips, *samples, tangents);
  has_grazed_ = has_grazed_ || crossings_.has_graze(strips, *samples);
  probes_.finish(round, *samples, tangents);
  if (takes_signals) potentials_->finish(round, awake_, *samples, tangents);
}

void MonodomainStepper::start_adjoint() {
  zero(reverse_, vector_size() + tensors_size() +
                     Parameters::differentiated_in_cell(problem_) * rows_.size());
  accumulated_ = TileSet(rows_, false);
  stimuli_.start_adjoint();
  place(Vector::adjoint, reverse_);
  state_.parity(Vector::adjoint) = 0;
  accumulators_parity_ = accumulated_.parity();
  change_constants([&] {
    arrays_.adjoint = reverse_.data();
    arrays_.sensitivities = reverse_.data() + vector_size();
  });
  parameters_.set_sensitivities(arrays_.sensitivities + tensors_size());
}

Values MonodomainStepper::adjoint_factors() const {
  Values factors(rows_.cells().owned_count());
  rows_.cells().for_each(rows_.cells().owned(), [&](Index cell, std::size_t i) {
    factors[i] = rates_[rows_.offset(rows_.local(cell))];
  });
  return factors;
}

void MonodomainStepper::preview_seeds(std::span<const Sample> seeds) {
  if (potentials_) potentials_->start_adjoint(seeds);
}

void MonodomainStepper::reverse(Round round, std::span<const Sample> seeds) {
  select(awake_in_reverse_, round);
  const Tape::Slot slot = tape_.release(round);
  ADHEX_CHECK(slot.values.size() == taped_size(awake_in_reverse_));
  change_accumulated([&] { accumulated_.add(awake_in_reverse_.tiles()); });
  const Seeds filed(rows_, rates_, stored_, arrays_.adjoint, round, seeds);
  probes_.take_seeds(seeds);
  Parity& adjoint_parity = state_.parity(Vector::adjoint);
  for (int x = 0; x < rows_.planes(); ++x)
    adjoint_parity ^= filed.add(round.steps, x, {0, rows_.rows()});
  const Wavefront wavefront(rows_, awake_in_reverse_, Pass::reverse, round.steps, arrays_.form,
                            states(), !is_sampled(round));
  std::vector<Parities> parities(wavefront.strips());
  const auto enter = [&](Slice& slice) {
    slice.parities = &parities[slice.strip];
    slice.tape = tape_place(awake_in_reverse_, slot.values, slice);
    return round.first_step + slice.step;
  };
  if (is_sampled(round)) {
    potentials_->expand_seeds(round, awake_in_reverse_);
    wavefront.for_each([&](Slice& slice) {
      const int step = enter(slice);
      if (is_sampled(step)) potentials_->conduct_seeds(arrays_, slice, step);
    });
  }
  wavefront.for_each([&](Slice& slice) {
    const int step = enter(slice);
    if (slice.portion == Portion::elements) return arrays_.inflows.reverse_elements(arrays_, slice);
    stimuli_.gather(slice, step, arrays_.adjoint);
    kernels_.reverse(arrays_, slice);
    Parity& seeded = slice.parities->vector.lanes[0];
    seeded ^= filed.add(slice.step, slice.x, slice.rows);
    seeded ^= probes_.seed(slice, arrays_.adjoint);
    if (is_sampled(step)) seeded ^= potentials_->seed(slice, step, arrays_.adjoint);
  });
  adjoint_parity ^= total(parities, &Parities::vector);
  accumulators_parity_ ^= total(parities, &Parities::accumulators);
  slot.check(total(parities, &Parities::tape));
  filed.check();
  probes_.check_seeds();
}

Parity MonodomainStepper::fold(Fields& padded_gradient) {
  const auto gradient = [&](std::size_t number) -> double* {
    const Parameter& parameter = problem_.parameters[number];
    // The tensors' sensitivities serve all of the tissue's parameters, so the caller may add one.
    if (!parameter.differentiate && !padded_gradient.contains(parameter.name)) return nullptr;
    Values& values = padded_gradient[parameter.name];
    values.resize(rows_.cells().padded_count());
    return values.data();
  };
  TissueGradients of_tissue;
  for (int i = 0; i < tissue_parameters; ++i) of_tissue[i] = gradient(i);
  change_accumulated(
      [&] { awake_in_reverse_.select(std::exchange(accumulated_, TileSet(rows_, false))); });
  Elements::Folded folded =
      elements_.fold(awake_in_reverse_, parameters_.tissue(), arrays_.sensitivities, of_tissue);

  for (std::size_t i = 0; i < parameters_.cell().size(); ++i) {
    double* to = gradient(first_cell_parameter + i);
    if (to == nullptr) continue;
    const double* from = parameters_.cell()[i].sensitivity;
    rows_.for_each_segment([&](const Segment& segment) {
      for (int lane = 0; lane < segment.count; ++lane) {
        double& sum = to[segment.index + lane];
        replace(sum, sum + from[segment.offset + lane] / rates_[segment.offset + lane],
                folded.gradients);
      }
    });
  }
  const std::span of_cell = sums().subspan(tensors_size());
  accumulators_parity_ ^= folded.sensitivities ^ parity_of(std::as_bytes(of_cell));
  std::ranges::fill(of_cell, 0);
  return folded.gradients;
}

/// Calls visit(accumulator) for each simulated cell in `tiles`.
void MonodomainStepper::for_each_accumulator(const TileSet& tiles, const auto& visit) const {
  rows_.for_each_segment([&](const Segment& segment) {
    if (!tiles.reaches(rows_.local(segment.first))) return;
    for (std::size_t offset = segment.offset; offset < segment.offset + segment.count; ++offset) {
      double* record = arrays_.sensitivities + tensor_offset(arrays_.form, offset);
      for (int line = 0; line < record_lines(arrays_.form); ++line)
        visit(record[line * line_width]);
      for (std::size_t at = tensors_size(); at < sums().size(); at += rows_.size()) {
        visit(arrays_.sensitivities[at + offset]);
      }
    }
  });
}

std::size_t MonodomainStepper::all_accumulators() const {
  return sums().size() / rows_.size() * rows_.cells().padded_count();
}

// Either those of all cells or, if that is shorter, a flag for each tile and those of the flagged.
Values MonodomainStepper::accumulators() const {
  std::size_t size = accumulated_.flags().size();
  for_each_accumulator(accumulated_, [&](double /*sum*/) { ++size; });
  const bool sparse = size < all_accumulators();
  Values values;
  values.reserve(sparse ? size : all_accumulators());
  if (sparse) values.assign(accumulated_.flags().begin(), accumulated_.flags().end());
  // Adding +0 drops the sign of a zero, which the values read beyond the box decide.
  for_each_accumulator(sparse ? accumulated_ : TileSet(rows_, true),
                       [&](double sum) { values.push_back(sum + 0.0); });
  return values;
}

void MonodomainStepper::set_accumulators(const Values& values) {
  for_each_accumulator(accumulated_, [&](double& sum) { replace(sum, 0, accumulators_parity_); });
  auto next = values.begin();
  const auto take = [&] {
    ADHEX_CHECK(next != values.end());
    return *next++;
  };
  const bool sparse = values.size() < all_accumulators();
  change_accumulated([&] {
    for (std::uint8_t& flag : accumulated_.flags()) flag = !sparse || take() != 0 ? 1 : 0;
  });
  for_each_accumulator(accumulated_,
                       [&](double& sum) { replace(sum, take(), accumulators_parity_); });
  ADHEX_CHECK(next == values.end());
}

std::span<double> MonodomainStepper::sums() const {
  return {arrays_.sensitivities, reverse_.size() - vector_size()};
}

void MonodomainStepper::select(Selection& awake, Round round) const {
  ADHEX_CHECK(round.steps <= problem_.round_steps);
  const int period = band::period_of(round.first_step);
  ADHEX_CHECK(mask_ == nullptr || period == band::period_of(round.first_step + round.steps - 1));
  awake.select(mask_ == nullptr ? TileSet(rows_, true) : TileSet(rows_, *mask_, period));
}

Guarded MonodomainStepper::guarded_coefficients() const {
  Guarded coefficients{"coefficients", coefficients_parity_};
  coefficients.add(forward_.span().subspan(vector_size(), tensors_size()));
  return coefficients;
}

Guarded MonodomainStepper::guarded_coefficient_changes() const {
  Guarded changes{"direction", changes_parity_};
  changes.add(tangent_.span().subspan(vector_size()));
  return changes;
}

void MonodomainStepper::scale_grain(double factor) {
  change_constants([&] { arrays_.voltage_shift = voltage_shift(problem_, factor); });
}

void MonodomainStepper::watch_for_grazes(NearThreshold near) {
  change_constants([&] { arrays_.near = near; });
  has_grazed_ = false;
}

Guarded MonodomainStepper::guarded_constants() const {
  Guarded constants{"constants", constants_parity_};
  constants.add(std::span(&arrays_, 1));
  constants.add(std::span(&kernels_, 1));
  elements_.add_to(constants);
  return constants;
}

Guarded MonodomainStepper::guarded_layout() const {
  Guarded layout = guarded_lists(stored_, stored_parity_);
  rows_.add_to(layout);
  return layout;
}

std::vector<Guarded> MonodomainStepper::guarded() const {
  // These are shared, so another block may have repaired what this one has read.
  if (repair(*kernels_.tables) != earlier_repairs_) throw_corrupted("tables of rates");
  std::vector<Guarded> all{
      state_.guarded(Vector::state), tape_.guarded(),   guarded_coefficients(), guarded_constants(),
      parameters_.guarded_of_cell(), rates_.guarded(),  guarded_layout(),       awake_.guarded(),
      stimuli_.guarded_cells(),      probes_.guarded(), crossings_.guarded()};
  if (potentials_) std::ranges::move(potentials_->guarded(), std::back_inserter(all));
  return all;
}

std::vector<Guarded> MonodomainStepper::guarded_in_tangent() const {
  return {state_.guarded(Vector::tangent), guarded_coefficient_changes(),
          parameters_.guarded_direction(), stimuli_.guarded_direction(),
          parameters_.guarded_of_tissue()};
}

std::vector<Guarded> MonodomainStepper::guarded_in_reverse() const {
  Guarded accumulators{"accumulators", accumulators_parity_};
  accumulators.add(sums());
  accumulated_.add_to(accumulators);
  return {state_.guarded(Vector::adjoint), accumulators, parameters_.guarded_of_tissue(),
          awake_in_reverse_.guarded(), stimuli_.guarded_sums()};
}

std::size_t MonodomainStepper::taped_size(const Selection& awake) const {
  return taped_fields(info_, kernels_.rewinds, problem_) * Rows::staggered(awake.packed_size());
}

TapePlace MonodomainStepper::tape_place(const Selection& awake, std::span<double> slot,
                                        const Slice& slice) const {
  double* first = slot.data() + awake.packed_start(slice.x);
  const std::ptrdiff_t stride = Rows::staggered(awake.packed_size());
  const int gates = problem_.round_steps + (kernels_.rewinds ? 0 : slice.step * (states() - 1));
  const auto row_start = [&](int ahead) {
    const int x = std::min(slice.x + ahead, rows_.planes() - 1);
    return awake.packed_start(x) + awake.list(x).rows[slice.rows.begin] * line_width;
  };
  return {first + slice.step * stride,         first + gates * stride,
          kernels_.rewinds ? states() - 1 : 0, stride,
          row_start(1) - row_start(0),         row_start(2) - row_start(0)};
}

}  // namespace adhex::model
