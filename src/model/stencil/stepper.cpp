#include "model/stencil/stepper.hpp"

#include <climits>

#include "base/pipeline.hpp"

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

/// Idle threads may take parts of it.
void fill(std::span<double> values, double value) {
  constexpr std::ptrdiff_t part = 1 << 16;
  const std::ptrdiff_t size = std::ssize(values);
  Pipeline::run(static_cast<int>(round_up(size, part) / part), [&](Pipeline& /*all*/, int number) {
    std::ranges::fill(values.subspan(number * part, std::min(part, size - number * part)), value);
  });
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
      sources_(problem, cells, layout_, info.radius),
      state_(info, cells, [this](Index cell) { return layout_.offset(cell); }),
      tape_(tape_starts_.back(), Tape::Use::all) {
  for (const Tap& tap : taps_) {
    weights_.push_back(tap.weight);
    norm_[0] += std::abs(tap.weight);
    distances_.push_back(
        layout_.offset(layout_.planes_apart(tap.offset), layout_.places_apart(tap.offset)));
  }
  constants_.add(weights_);
  constants_.add(norm_);
  constants_.add(distances_);
  constants_.add(tape_starts_);
  constants_.parity = constants_.actual_parity();
  for (int left = 0; left <= problem.round_steps; ++left)
    live_.push_back(layout_.live(cells, left));
  lists_.add(taps_);
  layout_.add_to(lists_);
  for (const std::vector<std::uint8_t>& live : live_) lists_.add(live);
  lists_.add_values(wanted_, tape_lines_);
  lists_.parity = lists_.actual_parity();
}

StepperMemory StencilStepper::memory(const EquationInfo& info, const Kernels& kernels,
                                     const Problem& problem, const BlockInfo& block) {
  const Layout layout(problem.grid, problem.partition().box(block.id), info.radius,
                      problem.round_steps);
  const std::uint64_t array = (layout.size() + page) * sizeof(double);
  const std::uint64_t states = info.states.size();
  const std::uint64_t wanted = std::popcount(wanted_parameters(problem));
  const std::uint64_t fields = std::ranges::count_if(
      problem.parameters, [](const Parameter& p) { return !p.uniform || p.differentiate; });
  const std::uint64_t tape =
      tape_starts(layout, problem.round_steps, kernels.tape_lines(wanted_parameters(problem)))
          .back();
  // Beside the states: the next value of the first, and each step's sources and bits.
  return {.forward = array * (states + fields + 1 + problem.round_steps) +
                     array * (problem.round_steps + 1) / 64 + layout.size() / group * sizeof(Life) +
                     problem.steps * sizeof(std::int64_t),
          .reverse = array * (info.adjoint_fields() + 2 * wanted) +
                     Windows::bytes(layout, problem.round_steps),
          .tangent = array * (states + wanted + 1),
          .taped_round = Tape::bytes_of_round(tape),
          .accumulators = 2 * block.padded * wanted * sizeof(double)};
}

Lines StencilStepper::Arrays::before(int stage, std::ptrdiff_t plane) const {
  const bool even = stage % 2 == 0;
  return {even ? fields[0] : next, even ? next : fields[0], fields.data(),
          parameters[plane].data()};
}

double* StencilStepper::add_array(std::vector<Pages>& owner) {
  return owner.emplace_back(layout_.size() + page).data() + arrays_made_++ * stagger % page;
}

void StencilStepper::clear(Vector vector) {
  Arrays& arrays = of(vector);
  for (double* field : arrays.fields) fill({field, layout_.size()}, 0);
  if (!arrays.fields.empty()) return;
  arrays.fields.resize(vector == Vector::adjoint ? info_.adjoint_fields() : info_.states.size());
  for (double*& field : arrays.fields) field = add_array(arrays.pages);
  if (vector != Vector::adjoint) arrays.next = add_array(arrays.pages);
  place(vector);
}

void StencilStepper::place(Vector vector) {
  std::vector<double*> arrays = of(vector).fields;
  if (vector != Vector::adjoint) arrays.push_back(of(vector).next);
  state_.place(vector, arrays, layout_.size());
}

void StencilStepper::lay_out(Arrays& arrays, const Fields& fields, const Uniform& uniform) {
  arrays.parameter_pages.clear();
  arrays.parameters.assign(layout_.planes(), {});
  for (const Parameter& parameter : problem_.parameters) {
    std::vector<Line> lines;
    if (const std::optional<double> value = uniform(parameter)) {
      Pages& values = arrays.parameter_pages.emplace_back(group);
      std::ranges::fill(values.span(), *value);
      lines.assign(layout_.planes(), {values.data(), 0});
    } else {
      double* array = add_array(arrays.parameter_pages);
      const Values& padded = fields.at(parameter.name);
      layout_.for_each(cells_, [&](auto offset, auto i) { array[offset] = padded[i]; });
      lines = layout_.lines_of(array);
    }
    for (std::size_t i = 0; i < lines.size(); ++i) arrays.parameters[i].push_back(lines[i]);
  }
}

void StencilStepper::set_parameters(const Fields& padded) {
  lay_out(of(Vector::state), padded, &Parameter::uniform);
  parameters_parity_ = guarded_parameters().actual_parity();
  sources_.locate(padded);
}

void StencilStepper::choose_beat(int beat) {
  if (problem_.dense || !kernels_.homogeneous || !Cones::suit(taps_)) return;
  if (!cones_ || cones_->beat() != beat)
    cones_.emplace(problem_, beat, layout_, info_.radius, live_[0]);
}

std::optional<std::uint64_t> StencilStepper::awake_cells(int step) const {
  return cones_ ? std::optional(cones_->awake_cells(step)) : std::nullopt;
}

void StencilStepper::start(int beat, std::span<const Sample> /*sampled*/) {
  beat_ = beat;
  next_step_ = 0;
  choose_beat(beat);
  patches_ = Patches(problem_.beats[beat], cells_, layout_, info_.radius);
  clear(Vector::state);
  // The first state keeps its initial value wherever it is not simulated.
  if (rest() != 0) fill({of(Vector::state).fields[0], layout_.size()}, rest());
  fill({of(Vector::state).next, layout_.size()}, rest());
  Parity parity = 0;  // So far each value occurs an even number of times.
  for (int field = 1; field < std::ssize(info_.states); ++field) {
    const double initial = info_.states[field].initial;
    double* array = of(Vector::state).fields[field];
    if (initial == 0) continue;
    layout_.for_each(cells_, [&](auto at, auto /*i*/) { replace(array[at], initial, parity); });
  }
  state_.parity(Vector::state) = parity;
}

void StencilStepper::start_tangent(const Fields& padded_direction) {
  clear(Vector::tangent);
  fill({of(Vector::tangent).next, layout_.size()}, 0);
  state_.parity(Vector::tangent) = 0;
  lay_out(of(Vector::tangent), padded_direction,
          [](const Parameter& p) { return p.differentiate ? std::nullopt : std::optional(0.0); });
  direction_parity_ = guarded_direction().actual_parity();
}

Interval StencilStepper::cells_in(int left, std::ptrdiff_t plane, Interval line) const {
  const Extent& extent = layout_.extent(left);
  line = line.within(extent.line);
  if (!extent.planes.contains(plane) || line.size() == 0) return {};
  return line.shifted(layout_.offset(plane, 0));
}

TapePlace StencilStepper::tape_at(std::span<double> slot, int left, Interval cells) const {
  if (slot.empty() || cells.size() == 0) return {};
  const auto [planes, line] = layout_.extent(left);
  const std::ptrdiff_t plane = layout_.plane_of(cells.begin);
  const std::ptrdiff_t earlier =
      (plane - planes.begin) * line.size() + cells.begin - layout_.offset(plane, line.begin);
  return {slot.data() + tape_starts_[left] + earlier * tape_lines_, tape_lines_, wanted_};
}

void StencilStepper::clear_after_jump(Round round) {
  const bool jumps = std::exchange(next_step_, round.first_step + round.steps) != round.first_step;
  if (!jumps || !cones_) return;
  const std::span next(of(Vector::state).next, layout_.size());
  state_.parity(Vector::state) ^= parity_of(std::as_bytes(next));
  fill(next, 0);
}

/// A round and a step reach both arrays, ghosts too. If rounds are odd, ghosts are filled into each
/// array in turn, and what is left of them would differ after a jump.
int StencilStepper::clearing_steps() const {
  return problem_.round_steps % 2 == 0 ? problem_.round_steps + 1 : INT_MAX;
}

void StencilStepper::note(std::span<const Vector> vectors, int stage, Interval cells) {
  for (const Vector vector : vectors) {
    Arrays& arrays = of(vector);
    kernels_.note(patches_.ending_in(cells), arrays.before(stage, 0).first,
                  arrays.noted.data() + stage * patches_.size());
  }
}

void StencilStepper::take_round(Round round, Taped taped, std::span<const Vector> vectors,
                                std::span<const Vector> read) {
  const bool with_tangent = vectors.back() == Vector::tangent;
  Tape::Slot* slot = taped == Taped::yes ? &tape_.record(round, tape_starts_.back()) : nullptr;
  clear_after_jump(round);
  sources_.set_round(beat_, round);
  for (const Vector vector : read) of(vector).noted.resize(round.steps * patches_.size());
  note(read, 0, {0, layout_.offset(layout_.planes(), 0)});
  const Wavefront wavefront(layout_, round.steps);
  std::vector<Parities> parities(wavefront.tiles());
  const auto compute = [&](const Visit& visit, int left) {
    const Interval cells = cells_in(left, visit.plane, visit.line);
    if (cells.size() == 0) return;
    const double* sums = sources_.sums(visit.stage, visit.plane);
    const Stretch stretch{
        .cells = cells,
        .moment = with_tangent ? Moment{} : moment(round.first_step + visit.stage),
        .clearing_steps = clearing_steps(),
        .live = live_[left].data(),
        .dt = problem_.dt,
        .taps = {distances_.data(), weights_.data(), weights_.size()},
        .source = sums != nullptr ? Line{sums, -1} : Line{zeros_.data(), 0},
        .lines = of(Vector::state).before(visit.stage, visit.plane),
        .tape = slot != nullptr ? tape_at(slot->values, left, cells) : TapePlace{},
        .parities = &parities[visit.tile]};
    if (with_tangent) {
      kernels_.advance_tangent(stretch, of(Vector::tangent).before(visit.stage, visit.plane));
    }
    kernels_.advance(stretch);
  };
  wavefront.sweep([&](const Visit& visit) {
    const int left = round.steps - 1 - visit.stage;
    compute(visit, left);
    // A patch may end beyond a wall, where nothing is computed.
    const Interval line = visit.line.within({0, layout_.offset(1, 0)});
    if (left > 0) note(read, visit.stage + 1, line.shifted(layout_.offset(visit.plane, 0)));
  });
  state_.parity(Vector::state) ^= total(parities, &Parities::vector);
  if (with_tangent) state_.parity(Vector::tangent) ^= total(parities, &Parities::tangent);
  if (slot != nullptr) slot->parity = total(parities, &Parities::tape);
  for (const Vector vector : vectors) {
    if (round.steps % 2 == 0) continue;
    std::swap(of(vector).fields[0], of(vector).next);
    place(vector);
  }
}

void StencilStepper::advance(Round round, Taped taped, std::vector<Sample>* samples) {
  static constexpr std::array state{Vector::state};
  take_round(round, taped, state, std::span(state).first(samples != nullptr ? 1 : 0));
  if (samples != nullptr) patches_.read(round, of(Vector::state).noted, *samples);
}

void StencilStepper::advance_tangent(Round round, std::vector<Sample>& samples,
                                     std::vector<Sample>& tangents) {
  static constexpr std::array both{Vector::state, Vector::tangent};
  take_round(round, Taped::no, both, both);
  patches_.read(round, of(Vector::state).noted, samples);
  patches_.read(round, of(Vector::tangent).noted, tangents);
}

Guarded StencilStepper::guarded_parameters() const {
  Guarded parameters{"parameters", parameters_parity_};
  for (const Pages& pages : of(Vector::state).parameter_pages) parameters.add(pages.span());
  for (const auto& live : live_) parameters.add(live);
  return parameters;
}

Guarded StencilStepper::guarded_direction() const {
  Guarded direction{"direction", direction_parity_};
  for (const Pages& pages : of(Vector::tangent).parameter_pages) direction.add(pages.span());
  return direction;
}

std::vector<Guarded> StencilStepper::guarded_in_tangent() const {
  return {state_.guarded(Vector::tangent), guarded_direction()};
}

std::vector<Guarded> StencilStepper::guarded() const {
  std::vector<Guarded> all{state_.guarded(Vector::state),
                           tape_.guarded(),
                           guarded_parameters(),
                           sources_.guarded(),
                           patches_.guarded(),
                           constants_,
                           lists_};
  if (cones_) all.push_back(cones_->guarded());
  return all;
}

}  // namespace adhex::model::stencil
