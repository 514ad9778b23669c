#include "model/stencil/stepper.hpp"

namespace adhex::model::stencil {
namespace {

std::uint64_t wanted_parameters(const Problem& problem) {
  std::uint64_t bits = 0;
  for (std::size_t p = 0; p < problem.parameters.size(); ++p) {
    if (problem.parameters[p].differentiate) bits |= std::uint64_t{1} << p;
  }
  return bits;
}

/// The last entry is a round's length.
std::vector<std::ptrdiff_t> tape_starts(const Layout& layout, int steps, std::ptrdiff_t lines) {
  std::vector<std::ptrdiff_t> starts{0};
  for (int left = 0; left < steps; ++left) {
    starts.push_back(starts.back() + layout.extent(left).size() * lines);
  }
  return starts;
}

Pages uniform(double value) {
  Pages line(group);
  std::ranges::fill(line.span(), value);
  return line;
}

}  // namespace

StencilStepper::StencilStepper(const EquationInfo& info, const Kernels& kernels,
                               std::vector<Tap> taps, const Problem& problem, const Cells& cells)
    : info_(info),
      kernels_(kernels),
      taps_(std::move(taps)),
      problem_(problem),
      cells_(cells),
      layout_(problem.grid, cells.owned(), info.radius, problem.round_steps),
      wanted_(wanted_parameters(problem)),
      tape_lines_(kernels.tape_lines(wanted_)),
      tape_starts_(tape_starts(layout_, problem.round_steps, tape_lines_)),
      sources_(problem, cells, layout_) {
  for (const Tap& tap : taps_) {
    weights_.push_back(tap.weight);
    distances_.push_back(
        layout_.offset(layout_.planes_apart(tap.offset), layout_.places_apart(tap.offset)));
  }
  for (int left = 0; left <= problem.round_steps; ++left)
    live_.push_back(layout_.live(cells, left));
}

StepperMemory StencilStepper::memory(const EquationInfo& info, const Kernels& kernels,
                                     const Problem& problem, const BlockInfo& block) {
  const Layout layout(problem.grid, problem.partition().box(block.id), info.radius,
                      problem.round_steps);
  const std::uint64_t array = layout.size() * sizeof(double);
  const std::uint64_t states = info.states.size();
  const std::uint64_t wanted = std::popcount(wanted_parameters(problem));
  const std::uint64_t fields = std::ranges::count_if(
      problem.parameters, [](const Parameter& p) { return !p.uniform || p.differentiate; });
  const std::uint64_t tape =
      tape_starts(layout, problem.round_steps, kernels.tape_lines(wanted_parameters(problem)))
          .back();
  // Beside the states: the next value of the first, and each step's sources and bits.
  return {.forward = array * (states + fields + 1 + problem.round_steps) +
                     array * (problem.round_steps + 1) / 64,
          .reverse = array * (states + wanted + 2 * problem.round_steps),
          .tangent = array * (states + wanted + 1),
          .taped_round = std::max<std::uint64_t>(tape, 1) * sizeof(double),
          .accumulators = block.padded * wanted * sizeof(double)};
}

void StencilStepper::clear(Vector vector) {
  Arrays& arrays = of(vector);
  arrays.fields.resize(info_.states.size());
  for (Pages& field : arrays.fields) {
    std::ranges::fill(field.span(), 0);
    if (field.size() == 0) field = Pages(layout_.size());
  }
  if (vector != Vector::adjoint && arrays.next.size() == 0) arrays.next = Pages(layout_.size());
  arrays.fields_at.resize(arrays.fields.size());
  arrays.parameters_at.resize(problem_.parameters.size());
  arrays.taps_at.resize(taps_.size());
}

Pages StencilStepper::lay_out(const Values& padded) const {
  Pages array(layout_.size());
  layout_.for_each(cells_, [&](auto offset, auto i) { array.data()[offset] = padded[i]; });
  return array;
}

void StencilStepper::set_parameters(const Fields& padded) {
  std::vector<Pages>& lines = of(Vector::state).parameters;
  lines.clear();
  for (const Parameter& p : problem_.parameters) {
    lines.push_back(p.uniform ? uniform(*p.uniform) : lay_out(padded.at(p.name)));
  }
  sources_.locate(padded);
}

void StencilStepper::start(int beat, std::span<const Sample> /*sampled*/) {
  beat_ = beat;
  receivers_ = Receivers(problem_.beats[beat], cells_, [&](Index cell) {
    return Receivers::Place{layout_.offset(cell), layout_.offset(cell)};
  });
  clear(Vector::state);
  for (int field = 0; field < std::ssize(info_.states); ++field) {
    const double initial = info_.states[field].initial;
    double* array = values(Vector::state, field);
    if (initial != 0) layout_.for_each(cells_, [&](auto at, auto /*i*/) { array[at] = initial; });
  }
}

void StencilStepper::start_tangent(const Fields& padded_direction) {
  clear(Vector::tangent);
  std::vector<Pages>& lines = of(Vector::tangent).parameters;
  lines.clear();
  for (const Parameter& p : problem_.parameters) {
    lines.push_back(p.differentiate ? lay_out(padded_direction.at(p.name)) : uniform(0));
  }
}

void StencilStepper::reserve_tape(std::size_t rounds) {
  tape_ = {};
  tape_ = Pages(rounds * tape_starts_.back());
}

double* StencilStepper::tape_at(std::size_t slot, int left, std::ptrdiff_t plane,
                                std::ptrdiff_t place) {
  const auto [planes, line] = layout_.extent(left);
  const std::ptrdiff_t cell = (plane - planes.begin) * line.size() + place - line.begin;
  return tape_.data() + slot * tape_starts_.back() + tape_starts_[left] + cell * tape_lines_;
}

void StencilStepper::aim(Arrays& arrays, int stage, std::ptrdiff_t offset) const {
  std::ranges::transform(arrays.fields, arrays.fields_at.begin(),
                         [&](Pages& field) { return field.data() + offset; });
  arrays.fields_at[0] = arrays.first(stage) + offset;
  std::ranges::transform(distances_, arrays.taps_at.begin(),
                         [&](std::ptrdiff_t distance) { return arrays.fields_at[0] + distance; });
  std::ranges::transform(arrays.parameters, arrays.parameters_at.begin(), [&](const Pages& line) {
    return line.size() == group ? Line{line.data(), 0} : Line{line.data() + offset, -1};
  });
}

Stretch StencilStepper::stretch_at(Vector vector, int stage, int left, std::ptrdiff_t plane,
                                   Interval line) {
  const std::ptrdiff_t offset = layout_.offset(plane, line.begin);
  aim(of(Vector::state), stage, offset);
  if (vector != Vector::state) aim(of(vector), stage, offset);
  return {.count = line.size(),
          .live = &live_[left][offset / 8],
          .dt = problem_.dt,
          .stencil = {of(vector).taps_at.data(), weights_.data(), weights_.size()},
          .source = {zeros_.data(), 0},
          .parameters = of(Vector::state).parameters_at.data(),
          .states = of(vector).fields_at.data(),
          .tape_lines = tape_lines_,
          .wanted = wanted_};
}

void StencilStepper::advance_tangent_cells(const Stretch& stretch, int stage,
                                           std::ptrdiff_t offset) {
  Arrays& tangent = of(Vector::tangent);
  aim(tangent, stage, offset);
  kernels_.advance_tangent(stretch, {{tangent.taps_at.data(), weights_.data(), taps_.size()},
                                     tangent.parameters_at.data(),
                                     tangent.fields_at.data(),
                                     tangent.first(stage + 1) + offset});
}

void StencilStepper::take_round(Round round, std::optional<std::size_t> tape_slot,
                                std::span<const Vector> vectors) {
  const auto note = [&](int stage, Receivers::Ranks offsets) {
    for (const Vector v : vectors) receivers_.note(stage, of(v).first(stage), offsets, of(v).noted);
  };
  sources_.set_round(beat_, round);
  note(0, {0, layout_.offset(layout_.planes(), 0)});
  layout_.sweep(round.steps, [&](int stage, std::ptrdiff_t plane, Interval tile) {
    const int left = round.steps - 1 - stage;
    const Interval line = tile.within(layout_.extent(left).line);
    if (!layout_.extent(left).planes.contains(plane) || line.size() == 0) return;
    const std::ptrdiff_t offset = layout_.offset(plane, line.begin);
    Stretch stretch = stretch_at(Vector::state, stage, left, plane, line);
    stretch.next = of(Vector::state).first(stage + 1) + offset;
    if (const double* sums = sources_.sums(stage, plane)) stretch.source = {sums + offset, -1};
    if (tape_slot) stretch.tape = tape_at(*tape_slot, left, plane, line.begin);
    if (vectors.back() == Vector::tangent) advance_tangent_cells(stretch, stage, offset);
    kernels_.advance(stretch);
    if (left > 0) note(stage + 1, {offset, offset + line.size()});
  });
  for (const Vector vector : vectors) {
    if (round.steps % 2 == 1) std::swap(of(vector).fields[0], of(vector).next);
  }
}

void StencilStepper::advance(Round round, std::optional<std::size_t> tape_slot,
                             std::vector<Sample>* samples) {
  take_round(round, tape_slot, std::array{Vector::state});
  if (samples != nullptr) receivers_.read(round, of(Vector::state).noted, *samples);
  // The tape is written past the cache, and another thread may be the one to read it.
  if (tape_slot) _mm_sfence();
}

void StencilStepper::advance_tangent(Round round, std::vector<Sample>& samples,
                                     std::vector<Sample>& tangents) {
  take_round(round, std::nullopt, std::array{Vector::state, Vector::tangent});
  receivers_.read(round, of(Vector::state).noted, samples);
  receivers_.read(round, of(Vector::tangent).noted, tangents);
}

}  // namespace adhex::model::stencil
