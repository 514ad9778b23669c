#include "model/kernel/monodomain_stepper.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/grain.hpp"
#include "model/kernel/camera.hpp"
#include "model/kernel/falls.hpp"
#include "model/kernel/planes.hpp"
#include "model/kernel/seeds.hpp"
#include "model/kernel/source.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

std::size_t accumulator_fields(const Problem& problem) {
  return Conductivities::sum_fields(problem, Conductivities::widest_form(problem)) +
         Parameters::differentiated_in_cell(problem);
}

bool tapes_voltages(const EquationInfo& info, bool lean) {
  return !lean && info.states.size() <= small_model_states;
}

/// Those of a round's first `steps`.
std::size_t taped_fields(const EquationInfo& info, bool lean, int steps) {
  const int whole = (steps + taped_stride - 1) / taped_stride;
  return whole * info.states.size() + (tapes_voltages(info, lean) ? steps - whole : 0);
}

/// Makes `pages` hold `count` zeros. Memory that is already there is quicker than new memory.
void zero(Pages& pages, std::size_t count) {
  if (pages.size() == count) {
    std::ranges::fill(pages.span(), 0);
  } else {
    pages = Pages(count);
  }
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
      forward_(vector_size()),
      state_(info, cells, [this](Index cell) { return rows_.offset(rows_.local(cell)); }),
      tape_(taped_fields(info, lean_, problem.round_steps) * rows_.size(), Tape::Use::part),
      arrays_{.stride = static_cast<std::ptrdiff_t>(rows_.size()),
              .states = states(),
              .dt = problem.dt,
              .threshold = problem.parameters[threshold_parameter].uniform.value(),
              .grain = voltage_grain(problem),
              .mean_square = mean_square(problem.quadrature),
              .state = forward_.data(),
              .distinct_rates = rates_.distinct(),
              .parameters = parameters_.cell().data()} {
  place(Vector::state, forward_);
  if (problem.signals)
    potentials_ = std::make_unique<Potentials>(problem, rows_, rates_, kernels.vectors);
  constants_parity_ = guarded_constants().actual_parity();
  stored_parity_ = guarded_layout().actual_parity();
}

StepperMemory MonodomainStepper::memory(const EquationInfo& info, const Problem& problem,
                                        const BlockInfo& block) {
  constexpr std::uint64_t page = 4096;
  const auto bytes = [](std::uint64_t doubles) {
    return (doubles * sizeof(double) + page - 1) / page * page;
  };
  const std::uint64_t vector = info.states.size() * block.stored;
  const std::uint64_t tensors = record_lines(Conductivities::widest_form(problem)) * block.stored;
  const std::uint64_t tables = page + (List::cell_bytes + 2) * block.stored;  // And rates and bits.
  const std::uint64_t lean = bytes(vector) + bytes(Conductivities::most_size(problem, block)) +
                             bytes(Parameters::values_size(problem, block)) + tables +
                             Potentials::bytes(problem, block);
  const auto taped_round = [&](bool is_lean) {
    return Tape::bytes_of_round(taped_fields(info, is_lean, problem.round_steps) * block.stored);
  };
  return {.forward = lean + bytes(tensors),
          .reverse = bytes(vector + accumulator_fields(problem) * block.stored),
          .tangent = bytes(vector + tensors) + bytes(Parameters::direction_size(problem, block)) +
                     Potentials::tangent_bytes(problem, block),
          .taped_round = taped_round(false),
          .accumulators = accumulator_fields(problem) * block.padded * sizeof(double),
          .lean_forward = lean,
          .lean_taped_round = taped_round(true),
          .seam = Seams::bytes_of_one(problem, block)};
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
    arrays_.form = conductivities_.form_of(padded);
    arrays_.inflows = inflow_kernels(kernels_.vectors, arrays_.form);
    arrays_.rings = &ring_kernels(kernels_.vectors, arrays_.form);
    conductivities_.set(padded, arrays_.form);
    arrays_.tissue = conductivities_.arrays();
  });
  build_coefficients();
}

void MonodomainStepper::set_lean(bool lean) {
  if (lean == lean_) return;
  change_constants([&] { lean_ = lean; });
  tape_.set_slot_size(taped_fields(info_, lean_, problem_.round_steps) * rows_.size());
  if (arrays_.rings != nullptr) build_coefficients();
}

void MonodomainStepper::build_coefficients() {
  const int record = record_lines(arrays_.form);
  const std::size_t size = lean_ ? 0 : record * rows_.size();
  if (coefficients_.size() != size) {
    coefficients_ = Pages();
    coefficients_ = Pages(size);
  }
  change_constants([&] { arrays_.coefficients = coefficients_.data(); });
  coefficients_parity_ = 0;
  if (lean_) return;
  share_planes({0, rows_.planes()}, rows_.size() / line_width, [&](int x) {
    double* const carries = scratch(Scratch::carries, record * rows_.width());
    std::fill_n(carries, record * rows_.width(), 0);
    SpreadParity written;
    arrays_.rings->expand(arrays_, rows_.start(x), stored_[x]->all(),
                          coefficients_.data() + record * rows_.start(x), carries, written);
    merge_into(coefficients_parity_, total(written));
  });
}

void MonodomainStepper::set_lead_fields(std::span<const std::span<const double>> fields) {
  if (potentials_) potentials_->fields().set_given({fields.begin(), fields.end()});
}

void MonodomainStepper::choose_beat(int beat) {
  beat_ = &problem_.beats[beat];
  stimuli_.start(beat);
  if (potentials_) potentials_->start(beat);
}

void MonodomainStepper::start(int beat, std::span<const Sample> sampled) {
  for (int field = 0; field < states(); ++field) {
    std::fill_n(arrays_.state + field * rows_.size(), rows_.size(), info_.states[field].initial);
  }
  state_.parity(Vector::state) = 0;  // Each field has an even number of equal values.
  choose_beat(beat);
  probes_.start(*beat_);
  crossings_.start(rows_.cells().owned(), beat_->repolarisation.has_value(), sampled);
}

void MonodomainStepper::advance(Round round, Taped taped, std::vector<Sample>* samples) {
  if (samples != nullptr && reverse_.size() > 0) {  // Paths need its room before the reverse pass.
    reverse_ = Pages();
    change_constants([&] { arrays_.adjoint = arrays_.tissue.sums = nullptr; });
  }
  run_forward(taped == Taped::yes ? Pass::taped : Pass::forward, round, samples, nullptr);
}

void MonodomainStepper::complete_samples(std::span<Sample> samples) {
  if (potentials_) potentials_->complete(awake_, samples);
}

void MonodomainStepper::start_tangent(const Fields& padded_direction) {
  zero(tangent_, vector_size() + record_lines(arrays_.form) * rows_.size());
  double* changes = tangent_.data() + vector_size();
  conductivities_.write_changes(padded_direction, changes);
  parameters_.set_direction(padded_direction);
  const auto sources = padded_direction.find(sources_name);
  stimuli_.set_direction(sources == padded_direction.end() ? Values() : sources->second);
  place(Vector::tangent, tangent_);
  state_.parity(Vector::tangent) = 0;
  changes_parity_ = guarded_coefficient_changes().actual_parity();
  change_constants([&] {
    arrays_.tangent = tangent_.data();
    arrays_.tissue.changes = changes;
  });
}

void MonodomainStepper::advance_tangent(Round round, std::vector<Sample>& samples,
                                        std::vector<Sample>& tangents) {
  run_forward(Pass::tangent, round, &samples, &tangents);
}

Crossing* MonodomainStepper::step_slice(const auto& kernel, Slice& slice, int step,
                                        bool with_tangent, Crossing* crossings) const {
  stimuli_.force(slice, step, with_tangent);
  const bool rounds = arrays_.grain.shift != 0 && rounds_voltage_after(step);
  const VoltageGrain grain = rounds ? grain_at(arrays_.grain, *beat_, step) : VoltageGrain();
  slice.grain = rounds ? &grain : nullptr;
  Crossing* const end = kernel(arrays_, slice, crossings);
  slice.grain = nullptr;
  return end;
}

/// A step that needs only its voltage on the tape records that of the live lines itself.
void MonodomainStepper::record(Slice& slice, std::span<double> slot) const {
  TapedSteps tape = taped_steps(awake_, slot, slice.step);
  const List& list = awake_.list(slice.x);
  const auto copy = [&](Range lines, int count) {
    arrays_.rings->record(list.in(lines), count, slice.before,
                          tape.at(awake_, slice.x, lines.begin), slice.parities->tape);
  };
  const int later = slice.step % taped_stride;
  if (later == 0) return copy(list.lines_of(slice.rows), states());
  if (tape.gates == nullptr) return;
  tape.values += (states() + later - 1) * tape.stride;
  copy({slice.visited.begin, slice.live.begin}, 1);
  copy({slice.live.end, slice.visited.end}, 1);
  slice.taped = tape.at(awake_, slice.x, 0).first;
}

void MonodomainStepper::run_forward(Pass pass, Round round, std::vector<Sample>* samples,
                                    std::vector<Sample>* tangents) {
  const AdvanceKernel kernel = pass == Pass::tangent ? kernels_.advance_tangent : kernels_.advance;
  awake_.select(tiles_of(mask_, round));
  if (pass == Pass::forward) tape_.expect(taped_size(awake_));
  Tape::Slot* slot = pass == Pass::taped ? &tape_.record(round, taped_size(awake_)) : nullptr;
  const Wavefront wavefront(rows_, awake_, arrays_, pass, {0, round.steps}, !is_sampled(round),
                            slot != nullptr ? taped_steps(awake_, slot->values, 0) : TapedSteps{});
  const bool finds_falls = samples != nullptr && beat_->repolarisation;
  std::vector strips(wavefront.strips(), StripCrossings(arrays_, finds_falls));
  probes_.begin(round, arrays_.state, pass == Pass::tangent ? arrays_.tangent : nullptr);
  const bool takes_signals = potentials_ && samples != nullptr;
  if (takes_signals) potentials_->begin(round, awake_, *samples, pass == Pass::tangent);
  const Camera camera(rows_, arrays_.state, round, std::exchange(frames_, {}));
  std::optional<FallSearch> falls;
  if (finds_falls) falls = {kernel, beat_->repolarisation.value().threshold, pass == Pass::tangent};
  const auto advance = [&](const Arrays& arrays, const Slice& slice, Crossing* first) {
    return falls ? fall_kernel(kernels_.vectors)(*falls, arrays, slice, first)
                 : kernel(arrays, slice, first);
  };
  const std::vector<Parities> parities = wavefront.for_each([&](Slice& slice) {
    if (slice.portion == Portion::elements) return arrays_.inflows.forward_elements(arrays_, slice);
    const int step = round.first_step + slice.step;
    if (takes_signals && is_sampled(step)) potentials_->note(arrays_, slice, step);
    if (slot != nullptr) record(slice, slot->values);
    Crossing* const first = StripCrossings::room(slice);
    Crossing* const end = step_slice(advance, slice, step, pass == Pass::tangent, first);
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
  zero(reverse_, vector_size() + tissue_sums_size() +
                     Parameters::differentiated_in_cell(problem_) * rows_.size());
  accumulated_ = TileSet(rows_, false);
  stimuli_.start_adjoint();
  place(Vector::adjoint, reverse_);
  state_.parity(Vector::adjoint) = 0;
  accumulators_parity_ = accumulated_.parity();
  change_constants([&] {
    arrays_.adjoint = reverse_.data();
    arrays_.tissue.sums = reverse_.data() + vector_size();
  });
  parameters_.set_sensitivities(arrays_.tissue.sums + tissue_sums_size());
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

void MonodomainStepper::run_reverse(Round round, const Tape::Slot& slot,
                                    const Wavefront::Visit& visit) {
  const auto replay = [&](Slice& slice) {
    step_slice(kernels_.advance, slice, round.first_step + slice.step, false,
               StripCrossings::room(slice));
  };
  Parity read = 0;
  for (int end = round.steps; end > 0;) {
    const Range steps{(end - 1) / taped_stride * taped_stride, end};
    const Wavefront wavefront(rows_, awake_in_reverse_, arrays_, Pass::reverse, steps,
                              !is_sampled(round),
                              taped_steps(awake_in_reverse_, slot.values, steps.begin));
    const std::vector<Parities> parities = wavefront.for_each(visit, replay);
    state_.parity(Vector::adjoint) ^= total(parities, &Parities::vector);
    accumulators_parity_ ^= total(parities, &Parities::accumulators);
    read ^= total(parities, &Parities::tape);
    end = steps.begin;
  }
  slot.check(read);
}

void MonodomainStepper::reverse(Round round, std::span<const Sample> seeds) {
  awake_in_reverse_.select(tiles_of(mask_, round));
  const Tape::Slot slot = tape_.release(round);
  ADHEX_CHECK(slot.values.size() == taped_size(awake_in_reverse_));
  change_accumulated([&] { accumulated_.add(tiles_of(mask_, round)); });
  const Seeds filed(rows_, rates_, stored_, arrays_.adjoint, round, seeds);
  probes_.take_seeds(seeds);
  Parity& adjoint_parity = state_.parity(Vector::adjoint);
  for (int x = 0; x < rows_.planes(); ++x)
    adjoint_parity ^= filed.add(round.steps, x, {0, rows_.rows()});
  if (is_sampled(round)) {
    potentials_->expand_seeds(round, awake_in_reverse_);
    run_reverse(round, slot, [&](Slice& slice) {
      const int step = round.first_step + slice.step;
      if (slice.begins_sums)
        clear_sums(arrays_.form, slice.sums, {slice.visited.begin, slice.live.end});
      if (is_sampled(step)) potentials_->conduct_seeds(arrays_, slice, step);
    });
  }
  run_reverse(round, slot, [&](Slice& slice) {
    const int step = round.first_step + slice.step;
    if (slice.portion == Portion::elements) return arrays_.inflows.reverse_elements(arrays_, slice);
    stimuli_.gather(slice, step, arrays_.adjoint);
    kernels_.reverse(arrays_, slice);
    Parity& seeded = slice.parities->vector.lanes[0];
    seeded ^= filed.add(slice.step, slice.x, slice.rows);
    seeded ^= probes_.seed(slice, arrays_.adjoint);
    if (is_sampled(step)) seeded ^= potentials_->seed(slice, step, arrays_.adjoint);
  });
  filed.check();
  probes_.check_seeds();
}

Parity MonodomainStepper::fold(Fields& padded_gradient) {
  const auto gradient = [&](std::size_t number) -> double* {
    const Parameter& parameter = problem_.parameters[number];
    // The sums serve both conductivities, so the caller may add one.
    if (!parameter.differentiate && !padded_gradient.contains(parameter.name)) return nullptr;
    Values& values = padded_gradient[parameter.name];
    values.resize(rows_.cells().padded_count());
    return values.data();
  };
  TissueGradients of_tissue;
  for (int i = 0; i < tissue_parameters; ++i) of_tissue[i] = gradient(i);
  Conductivities::Folded folded =
      conductivities_.fold(accumulated_, arrays_.tissue.sums, of_tissue);
  change_accumulated([&] { accumulated_ = TileSet(rows_, false); });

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
  const std::span of_cell = sums().subspan(tissue_sums_size());
  accumulators_parity_ ^= folded.sums ^ parity_of(std::as_bytes(of_cell));
  std::ranges::fill(of_cell, 0);
  return folded.gradients;
}

/// Calls visit(accumulator) for each simulated cell in `tiles`.
void MonodomainStepper::for_each_accumulator(const TileSet& tiles, const auto& visit) const {
  rows_.for_each_segment([&](const Segment& segment) {
    if (!tiles.reaches(rows_.local(segment.first))) return;
    for (std::size_t offset = segment.offset; offset < segment.offset + segment.count; ++offset) {
      for (std::size_t at = offset; at < sums().size(); at += rows_.size())
        visit(arrays_.tissue.sums[at]);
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
  return {arrays_.tissue.sums, reverse_.size() - vector_size()};
}

TileSet MonodomainStepper::tiles_of(const band::Mask* mask, Round round) const {
  ADHEX_CHECK(round.steps <= problem_.round_steps);
  const int period = band::period_of(round.first_step);
  ADHEX_CHECK(mask == nullptr || period == band::period_of(round.first_step + round.steps - 1));
  return mask == nullptr ? TileSet(rows_, true) : TileSet(rows_, *mask, period);
}

Guarded MonodomainStepper::guarded_coefficients() const {
  Guarded coefficients{"coefficients", coefficients_parity_};
  coefficients.add(coefficients_.span());
  return coefficients;
}

Guarded MonodomainStepper::guarded_coefficient_changes() const {
  Guarded changes{"direction", changes_parity_};
  changes.add(tangent_.span().subspan(vector_size()));
  return changes;
}

void MonodomainStepper::scale_grain(double factor) {
  change_constants([&] { arrays_.grain = voltage_grain(problem_, factor); });
}

void MonodomainStepper::watch_for_grazes(NearThreshold near) {
  change_constants([&] { arrays_.near = near; });
  has_grazed_ = false;
}

Guarded MonodomainStepper::guarded_constants() const {
  Guarded constants{"constants", constants_parity_};
  constants.add(std::span(&arrays_, 1));
  constants.add(std::span(&kernels_, 1));
  constants.add(std::span(&lean_, 1));
  conductivities_.add_to(constants);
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
  std::vector<Guarded> all{state_.guarded(Vector::state),
                           tape_.guarded(),
                           guarded_coefficients(),
                           conductivities_.guarded(lean_ ? "coefficients" : "tissue"),
                           guarded_constants(),
                           parameters_.guarded(),
                           rates_.guarded(),
                           guarded_layout(),
                           awake_.guarded(),
                           stimuli_.guarded_cells(),
                           probes_.guarded(),
                           crossings_.guarded()};
  if (potentials_) std::ranges::move(potentials_->guarded(), std::back_inserter(all));
  return all;
}

std::vector<Guarded> MonodomainStepper::guarded_in_tangent() const {
  return {state_.guarded(Vector::tangent), guarded_coefficient_changes(),
          parameters_.guarded_direction(), stimuli_.guarded_direction()};
}

std::vector<Guarded> MonodomainStepper::guarded_in_reverse() const {
  Guarded accumulators{"accumulators", accumulators_parity_};
  accumulators.add(sums());
  accumulated_.add_to(accumulators);
  return {state_.guarded(Vector::adjoint), accumulators, awake_in_reverse_.guarded(),
          stimuli_.guarded_sums()};
}

std::size_t MonodomainStepper::taped_size(const Selection& awake) const {
  return taped_fields(info_, lean_, problem_.round_steps) * Rows::staggered(awake.packed_size());
}

TapedSteps MonodomainStepper::taped_steps(const Selection& awake, std::span<double> slot,
                                          int step) const {
  const std::ptrdiff_t stride = Rows::staggered(awake.packed_size());
  return {slot.data() + taped_fields(info_, lean_, step - step % taped_stride) * stride, stride,
          tapes_voltages(info_, lean_) ? kernels_.gates : nullptr};
}

}  // namespace adhex::model
