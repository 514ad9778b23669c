#include "model/kernel/monodomain_stepper.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/kernel/seeds.hpp"

namespace adhex::model {
namespace {

std::size_t accumulator_fields(const Problem& problem) {
  return tensor_lines + Parameters::differentiated_in_cell(problem);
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

}  // namespace

MonodomainStepper::MonodomainStepper(const EquationInfo& info, const KernelChoice& kernels,
                                     const Problem& problem, const Cells& cells)
    : info_(info),
      kernels_(kernels),
      problem_(problem),
      pencils_(cells),
      rates_(pencils_, problem.dt),
      elements_(pencils_),
      parameters_(problem, pencils_),
      stimuli_(problem, pencils_),
      forward_(vector_size() + tensor_lines * pencils_.size()),
      arrays_{.stride = static_cast<std::ptrdiff_t>(pencils_.size()),
              .next_y = pencils_.next_y(),
              .dt = problem.dt,
              .threshold = problem.parameters[threshold_parameter].uniform.value(),
              .state = forward_.data(),
              .distinct_rates = rates_.distinct(),
              .rate_places = rates_.places(),
              .coefficients = forward_.data() + vector_size(),
              .parameters = parameters_.cell().data()} {}

StepperMemory MonodomainStepper::memory(const EquationInfo& info, bool rewinds,
                                        const Problem& problem, const BlockInfo& block) {
  constexpr std::uint64_t page = 4096;
  const auto bytes = [](std::uint64_t doubles) {
    return (doubles * sizeof(double) + page - 1) / page * page;
  };
  const std::uint64_t vector = info.states.size() * block.stored;
  const std::uint64_t with_coefficients = bytes(vector + tensor_lines * block.stored);
  const std::uint64_t tables = page + 2 * block.stored;  // Runs, rates, stimuli and bits.
  return {.forward = with_coefficients + bytes(Parameters::values_size(problem, block)) + tables,
          .reverse = bytes(vector + accumulator_fields(problem) * block.stored),
          .tangent = with_coefficients + bytes(Parameters::direction_size(problem, block)),
          .taped_round = taped_fields(info, rewinds, problem) * block.stored * sizeof(double),
          .accumulators = accumulator_fields(problem) * block.padded * sizeof(double)};
}

double* MonodomainStepper::values(Vector vector, int field) {
  Pages& pages = vector == Vector::state     ? forward_
                 : vector == Vector::tangent ? tangent_
                                             : reverse_;
  ADHEX_CHECK(pages.size() > 0 && field < states());
  return pages.data() + field * pencils_.size();
}

void MonodomainStepper::set_parameters(const Fields& padded) {
  parameters_.set(padded);
  stimuli_.set_regions(padded);
  elements_.assemble(parameters_.tissue(), forward_.data() + vector_size());
}

void MonodomainStepper::start(int beat, std::span<const Sample> sampled) {
  for (int field = 0; field < states(); ++field) {
    std::fill_n(values(Vector::state, field), pencils_.size(), info_.states[field].initial);
  }
  stimuli_.start(beat);
  probes_.start(problem_.beats[beat]);
  crossings_.start(pencils_.cells().owned(), sampled);
}

void MonodomainStepper::reserve_tape(std::size_t rounds) {
  const std::size_t size =
      rounds * taped_fields(info_, kernels_.rewinds, problem_) * pencils_.size();
  if (size != tape_.size()) tape_ = Pages(size);
}

void MonodomainStepper::advance(Round round, std::optional<std::size_t> tape_slot,
                                std::vector<Sample>* samples) {
  run_forward(tape_slot ? Pass::taped : Pass::forward, round, tape_slot.value_or(0), samples,
              nullptr);
}

void MonodomainStepper::start_tangent(const Fields& padded_direction) {
  zero(tangent_, forward_.size());
  double* changes = tangent_.data() + vector_size();
  elements_.assemble_changes(parameters_.tissue(), parameters_.set_direction(padded_direction),
                             changes);
  arrays_.tangent = tangent_.data();
  arrays_.coefficient_changes = changes;
}

void MonodomainStepper::advance_tangent(Round round, std::vector<Sample>& samples,
                                        std::vector<Sample>& tangents) {
  run_forward(Pass::tangent, round, 0, &samples, &tangents);
}

void MonodomainStepper::run_forward(Pass pass, Round round, std::size_t tape_slot,
                                    std::vector<Sample>* samples, std::vector<Sample>* tangents) {
  const AdvanceKernel kernel = pass == Pass::tangent ? kernels_.advance_tangent : kernels_.advance;
  const Wavefront wavefront(pencils_, pass, round.steps, states());
  std::vector<TileCrossings> tiles;
  for (int i = 0; i < wavefront.tiles(); ++i) tiles.emplace_back(pencils_, wavefront.tile_rows());
  probes_.begin(round, arrays_.state, pass == Pass::tangent ? arrays_.tangent : nullptr);
  wavefront.for_each([&](Slice& slice) {
    const int step = round.first_step + slice.step;
    stimuli_.force(slice, step);
    if (pass == Pass::taped) slice.tape = tape(tape_slot, round, slice.step);
    const Crossing* end = kernel(arrays_, slice, tiles[slice.tile].room());
    if (samples == nullptr) return;
    probes_.note(slice);
    tiles[slice.tile].keep(slice.x, step, end);
  });
  if (samples == nullptr) return;
  crossings_.append(tiles, *samples, tangents);
  probes_.finish(round, *samples, tangents);
}

void MonodomainStepper::start_adjoint() {
  zero(reverse_, vector_size() + accumulator_fields(problem_) * pencils_.size());
  arrays_.adjoint = reverse_.data();
  arrays_.sensitivities = reverse_.data() + vector_size();
  parameters_.set_sensitivities(arrays_.sensitivities + tensor_lines * pencils_.size());
}

void MonodomainStepper::reverse(Round round, std::size_t tape_slot, std::span<const Sample> seeds) {
  const Seeds filed(pencils_, rates_, arrays_.adjoint, round, probes_.take_seeds(seeds));
  for (int x = 0; x < pencils_.planes(); ++x) filed.add(round.steps, x, {0, pencils_.rows()});
  Wavefront(pencils_, Pass::reverse, round.steps, states()).for_each([&](Slice& slice) {
    slice.tape = tape(tape_slot, round, slice.step);
    kernels_.reverse(arrays_, slice);
    filed.add(slice.step, slice.x, slice.rows);
    probes_.seed(slice, arrays_.adjoint);
  });
}

void MonodomainStepper::fold(Fields& padded_gradient) {
  const auto gradient = [&](std::size_t number) -> double* {
    const Parameter& parameter = problem_.parameters[number];
    if (!parameter.differentiate) return nullptr;
    Values& values = padded_gradient[parameter.name];
    values.resize(pencils_.cells().padded_count());
    return values.data();
  };
  TissueGradients of_tissue;
  for (int i = 0; i < tissue_parameters; ++i) of_tissue[i] = gradient(i);
  elements_.fold(parameters_.tissue(), arrays_.sensitivities, of_tissue);

  for (std::size_t i = 0; i < parameters_.cell().size(); ++i) {
    double* to = gradient(first_cell_parameter + i);
    if (to == nullptr) continue;
    const double* from = parameters_.cell()[i].sensitivity;
    pencils_.for_each_segment([&](const Segment& segment) {
      for (int lane = 0; lane < segment.count; ++lane) {
        to[segment.index + lane] += from[segment.offset + lane] / rates_[segment.offset + lane];
      }
    });
  }
  std::ranges::fill(sums().subspan(tensor_lines * pencils_.size()), 0);
}

/// Calls visit(accumulator, whether it counts) for each simulated cell. Those of inactive elements
/// hold products of whatever they read.
void MonodomainStepper::for_each_accumulator(const auto& visit) const {
  pencils_.for_each_segment([&](const Segment& segment) {
    for (std::size_t offset = segment.offset; offset < segment.offset + segment.count; ++offset) {
      double* record = arrays_.sensitivities + tensor_offset(offset);
      const bool active = elements_.active(offset);
      for (int m = 0; m < tensor_lines; ++m) visit(record[m * pencil_width], active);
      for (std::size_t at = tensor_lines * pencils_.size(); at < sums().size();
           at += pencils_.size()) {
        visit(arrays_.sensitivities[at + offset], true);
      }
    }
  });
}

Values MonodomainStepper::accumulators() const {
  Values values;
  values.reserve(accumulator_fields(problem_) * pencils_.cells().padded_count());
  // Adding +0 drops the sign of a zero, which the values read beyond the box decide.
  for_each_accumulator(
      [&](double sum, bool counts) { values.push_back(counts ? sum + 0.0 : 0.0); });
  return values;
}

void MonodomainStepper::set_accumulators(const Values& values) {
  ADHEX_CHECK(values.size() == accumulator_fields(problem_) * pencils_.cells().padded_count());
  const double* next = values.data();
  for_each_accumulator([&](double& sum, bool) { sum = *next++; });
}

std::span<double> MonodomainStepper::sums() const {
  return {arrays_.sensitivities, reverse_.size() - vector_size()};
}

Tape MonodomainStepper::tape(std::size_t slot, Round round, int step) {
  const std::size_t size = taped_fields(info_, kernels_.rewinds, problem_) * pencils_.size();
  ADHEX_CHECK((slot + 1) * size <= tape_.size() && round.steps <= problem_.round_steps);
  double* first = tape_.data() + slot * size;
  const int gates = problem_.round_steps + (kernels_.rewinds ? 0 : step * (states() - 1));
  return {first + step * pencils_.size(), first + gates * pencils_.size(), step == round.steps - 1};
}

}  // namespace adhex::model
