#include "model/kernel/rings.hpp"

#include "base/error.hpp"
#include "base/planted.hpp"

namespace adhex::model {
namespace {

/// Replays go ahead of the reverse steps, one plane for each.
int coefficient_planes(int stages, const TapedSteps& tape) {
  return tape.values != nullptr && tape.gates == nullptr ? 2 * stages - 1 : stages;
}

/// The earlier its step, the later a state is reversed, and the sooner it is replayed.
int state_planes(int stages, const TapedSteps& tape, int n) {
  return tape.gates != nullptr ? stages - n + 1 : 2 * (stages - n);
}

}  // namespace

int Rings::spanned_lines(const Arrays& arrays, int stages, const TapedSteps& tape, int planes) {
  const int record = record_lines(arrays.form);
  int lines = std::min(coefficient_planes(stages, tape), planes) * record;
  if (tape.values == nullptr) return lines;
  for (int n = 0; n < stages; ++n)
    lines += std::min(state_planes(stages, tape, n), planes) * arrays.states;
  return lines + std::min(stages, planes) * record;
}

Rings::Rings(const Rows& rows, const Selection& awake, const Arrays& arrays, const Reach& reach)
    : rows_(rows),
      awake_(awake),
      arrays_(arrays),
      kernels_(*arrays.rings),
      reach_(reach),
      record_size_(record_lines(arrays.form) * line_width) {
  const bool reverse = reach.tape.values != nullptr;
  const bool is_lean = arrays.coefficients == nullptr;
  if (!reverse && !is_lean && !reach.has_tangent) return;
  std::ptrdiff_t most_lines = 0;
  std::ptrdiff_t largest_plane = 0;
  for (int x = reach.planes.begin; x < reach.planes.end; ++x) {
    const Range lines = lines_of(x);
    largest_plane = std::max(largest_plane, rows.start(x + 1) - rows.start(x));
    most_lines = std::max<std::ptrdiff_t>(most_lines, lines.size());
    state_stride_ = std::max(state_stride_, awake.list(x).stored_size(lines));
  }
  // Odd lengths spread the planes over the sets of a cache.
  state_stride_ |= line_width;
  const std::ptrdiff_t of_records = state_stride_ * record_lines(arrays.form);

  std::vector<Ring*> used;
  std::size_t size = record_lines(arrays.form) * rows.width();
  const auto use = [&](Ring& ring, std::ptrdiff_t plane, int planes) {
    ring = {nullptr, plane, std::min(planes, rows.planes())};
    size += ring.size * ring.planes;
    used.push_back(&ring);
  };
  held_coefficients_.resize(std::min(coefficient_planes(reach.stages, reach.tape), rows.planes()));
  if (is_lean) use(coefficients_, of_records, coefficient_planes(reach.stages, reach.tape));
  if (reach.has_tangent) use(changes_, of_records, reach.stages);
  for (int n = 0; reverse && n < reach.stages; ++n)
    use(states_[n], arrays.states * state_stride_, state_planes(reach.stages, reach.tape, n));
  if (reverse) use(sums_, (most_lines | 1) * record_size_, reach.stages);

  // A line that lacks a neighbour along x reads up to two planes away, and ignores the value.
  const std::size_t margin = reverse && !rows.thin(0) ? 2 * largest_plane : 0;
  size += 2 * margin;
  // A thread's own stays in its cache, but a lean block has no memory for one on every thread.
  double* next = lent_.borrow(size, !is_lean) + margin;
  for (Ring* ring : used) ring->first = std::exchange(next, next + ring->size * ring->planes);
  carries_ = next;
}

double* Rings::origin(const Ring& ring, int x, int fields) const {
  const Range lines = lines_of(x);
  if (lines.size() == 0) return ring.plane(x);
  return ring.plane(x) - std::ptrdiff_t{fields} * awake_.list(x).lines[lines.begin].at.here;
}

void Rings::give_coefficients(Slice& slice) {
  const int x = slice.x;
  const bool is_lean = arrays_.coefficients == nullptr;
  slice.coefficients = is_lean ? records(coefficients_, x)
                               : arrays_.coefficients + slice.start * record_lines(arrays_.form);
  if (reach_.has_tangent) slice.coefficient_changes = records(changes_, x);
  if (!is_lean && !reach_.has_tangent) return;
  Held& held = held_coefficients_[x % held_coefficients_.size()];
  if (held.x == x) return;
  release_coefficients(held);
  held = {x, lines_of(x)};
  if (reach_.has_tangent) expand(kernels_.expand_changes, changes_, x);
  if (!is_lean) return;
  expand(kernels_.expand, coefficients_, x);
  plant_flip("flip-in-an-elements-coefficient", {coefficients_.plane(x), line_width});
}

void Rings::expand(RingKernels::Expand kernel, const Ring& ring, int x) {
  std::fill_n(carries_, record_lines(arrays_.form) * rows_.width(), 0);
  kernel(arrays_, rows_.start(x), awake_.list(x).in(lines_of(x)), records(ring, x), carries_,
         parity_);
}

void Rings::release_coefficients(Held& held) {
  for (const Ring* ring : {&coefficients_, &changes_}) {
    if (held.x < 0 || ring->planes == 0) continue;
    kernels_.note_records(awake_.list(held.x).in(held.lines), records(*ring, held.x), parity_);
  }
  held = {};
}

PlaneState Rings::state(int n, int x) {
  const int next = std::min(x + 1, reach_.planes.end - 1);
  if (n == 0 || reach_.tape.gates != nullptr) {
    play_back(n, x);
    play_back(n, next);
  }
  return {origin(states_[n], x), origin(states_[n], next) - (rows_.start(next) - rows_.start(x)),
          state_stride_};
}

/// The states up to the n-th. Whatever asks for a plane first needs the latest of them.
void Rings::play_back(int n, int x) {
  const Box& box = reach_.taped;
  if (held_states_[n][x % states_[n].planes].x == x || x < box.lo[0] || x >= box.hi[0]) return;
  const List& list = awake_.list(x);
  const Range lines =
      list.lines_of({std::max(reach_.rows.begin, box.lo[1]), std::min(reach_.rows.end, box.hi[1])});
  std::array<PlaneState, taped_stride> planes;
  for (int i = 0; i <= n; ++i) {
    make_room(i, x);
    held_states_[i][x % states_[i].planes] = {x, lines};
    planes[i] = own_plane(i, x);
  }
  const TapedLines tape = reach_.tape.at(awake_, x, lines.begin);
  if (n == 0) return kernels_.play_back(list.in(lines), arrays_.states, planes[0], tape, parity_);
  reach_.tape.gates(arrays_, rows_.start(x), list.in(lines), tape, std::span(planes).first(n + 1),
                    parity_);
}

void Rings::make_room(int n, int x) {
  note_state(n, std::exchange(held_states_[n][x % states_[n].planes], {}));
}

void Rings::give_state(int n, Slice& slice) {
  slice.before = state(n, slice.x);
  if (n == 0 || slice.portion == Portion::elements || slice.live.size() == 0) return;
  const std::ptrdiff_t field = reach_.tape.gates != nullptr ? state_stride_ : 0;
  plant_flip("flip-in-a-replayed-state",
             {slice.before.voltage + field + slice.lines[slice.live.begin].at.here, line_width});
}

void Rings::retire(int n, const Slice& slice) {
  const Held held = std::exchange(held_states_[n][slice.x % states_[n].planes], {});
  const Range own = slice.visited;
  ADHEX_CHECK(held.x == slice.x && held.lines.begin <= own.begin && own.end <= held.lines.end);
  NotedStates& noted = *slice.noted;
  const PlaneState gates{slice.before.voltage + state_stride_, nullptr, state_stride_};
  for (const Range rest : {Range{own.begin, noted.lines.begin}, Range{noted.lines.end, own.end}}) {
    if (rest.size() == 0) continue;
    kernels_.note_states(slice.lines_in(rest), 1, slice.before, noted.voltage);
    kernels_.note_states(slice.lines_in(rest), arrays_.states - 1, gates, noted.gates);
  }
  const Parity of_voltage = total(noted.voltage);
  const Parity of_gates = total(noted.gates);
  parity_.lanes[0] ^= of_voltage ^ of_gates;
  if (n == 0 || reach_.tape.gates != nullptr) slice.parities->tape.lanes[0] ^= of_voltage;
  if (n == 0) slice.parities->tape.lanes[0] ^= of_gates;
  note_state(n, {held.x, {held.lines.begin, own.begin}});
  note_state(n, {held.x, {own.end, held.lines.end}});
}

void Rings::seal(int n, int x, Range lines) {
  note_state(n, held_states_[n][x % states_[n].planes] = {x, lines});
}

void Rings::note_state(int n, const Held& held) {
  if (held.lines.size() == 0) return;
  kernels_.note_states(awake_.list(held.x).in(held.lines), arrays_.states, own_plane(n, held.x),
                       parity_);
}

Parity Rings::finish() {
  for (Held& held : held_coefficients_) release_coefficients(held);
  for (int n = 0; n < taped_stride; ++n) {
    for (Held& held : held_states_[n]) note_state(n, std::exchange(held, {}));
  }
  return total(parity_);
}

}  // namespace adhex::model
