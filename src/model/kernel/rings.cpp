#include "model/kernel/rings.hpp"

#include "base/planted.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

/// In reverse the replays go ahead, one plane for each.
int coefficient_planes(int stages, bool reverse) { return reverse ? 2 * stages - 1 : stages; }

/// The earlier its step, the sooner a state is replayed and the later it is reversed.
int state_planes(int stages, int n) { return 2 * (stages - n); }

}  // namespace

int Rings::spanned_lines(const Arrays& arrays, int stages, bool reverse, int planes) {
  const int record = record_lines(arrays.form);
  int lines = std::min(coefficient_planes(stages, reverse), planes) * record;
  if (!reverse) return lines;
  for (int n = 0; n < stages; ++n)
    lines += std::min(state_planes(stages, n), planes) * arrays.states;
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
  std::ptrdiff_t most_lines = 0;
  std::ptrdiff_t largest_plane = 0;
  for (int x = reach.planes.begin; x < reach.planes.end; ++x) {
    const Range lines = lines_of(x);
    largest_plane = std::max(largest_plane, rows.start(x + 1) - rows.start(x));
    most_lines = std::max<std::ptrdiff_t>(most_lines, lines.size());
    if (reverse) state_stride_ = std::max(state_stride_, awake.list(x).stored_size(lines));
  }
  // Odd lengths spread the planes over the sets of a cache.
  const std::ptrdiff_t of_records = (most_lines | 1) * record_size_;
  state_stride_ |= line_width;

  std::vector<Ring*> used;
  std::size_t size = record_lines(arrays.form) * rows.width();
  const auto use = [&](Ring& ring, std::ptrdiff_t plane, int planes) {
    ring = {nullptr, plane, std::min(planes, rows.planes())};
    size += ring.size * ring.planes;
    used.push_back(&ring);
  };
  use(coefficients_, of_records, coefficient_planes(reach.stages, reverse));
  if (reach.has_tangent) use(changes_, of_records, reach.stages);
  for (int n = 0; reverse && n < reach.stages; ++n)
    use(states_[n], arrays.states * state_stride_, state_planes(reach.stages, n));
  if (reverse) use(sums_, of_records, reach.stages);
  held_coefficients_.resize(coefficients_.planes);

  // A line that lacks a neighbour along x reads up to two planes away, and ignores the value.
  const std::size_t margin = reverse && !rows.thin(0) ? 2 * largest_plane : 0;
  double* next = scratch(Scratch::rings, size + 2 * margin) + margin;
  for (Ring* ring : used) ring->first = std::exchange(next, next + ring->size * ring->planes);
  carries_ = next;
}

double* Rings::records(const Ring& ring, int x) const {
  return ring.plane(x) - lines_of(x).begin * record_size_;
}

void Rings::give_coefficients(Slice& slice) {
  const int x = slice.x;
  slice.coefficients = records(coefficients_, x);
  if (reach_.has_tangent) slice.coefficient_changes = records(changes_, x);
  Held& held = held_coefficients_[x % coefficients_.planes];
  if (held.x == x) return;
  release_coefficients(held);
  held = {x, lines_of(x)};
  expand(kernels_.expand, coefficients_, x);
  if (reach_.has_tangent) expand(kernels_.expand_changes, changes_, x);
  plant_flip("flip-in-an-elements-coefficient", {coefficients_.plane(x), line_width});
}

void Rings::expand(RingKernels::Expand kernel, const Ring& ring, int x) {
  std::fill_n(carries_, record_lines(arrays_.form) * rows_.width(), 0);
  kernel(arrays_, rows_.start(x), awake_.list(x).in(lines_of(x)), ring.plane(x), carries_, parity_);
}

void Rings::release_coefficients(Held& held) {
  if (held.x < 0) return;
  const std::size_t size = held.lines.size() * record_size_;
  kernels_.note({coefficients_.plane(held.x), size}, parity_);
  if (reach_.has_tangent) kernels_.note({changes_.plane(held.x), size}, parity_);
  held = {};
}

/// Where the plane would begin. Its lines lie as far apart as in the block.
double* Rings::voltage(int n, int x) const {
  const Range lines = lines_of(x);
  return states_[n].plane(x) - (lines.size() > 0 ? awake_.list(x).lines[lines.begin].at.here : 0);
}

PlaneState Rings::state(int n, int x) {
  const int next = std::min(x + 1, reach_.planes.end - 1);
  if (n == 0) {
    play_back(x);
    play_back(next);
  }
  return {voltage(n, x), voltage(n, next) - (rows_.start(next) - rows_.start(x)), state_stride_};
}

void Rings::play_back(int x) {
  Held& held = held_states_[0][x % states_[0].planes];
  const Box& box = reach_.taped;
  if (held.x == x || x < box.lo[0] || x >= box.hi[0]) return;
  make_room(0, x);
  const List& list = awake_.list(x);
  held = {x, list.lines_of(
                 {std::max(reach_.rows.begin, box.lo[1]), std::min(reach_.rows.end, box.hi[1])})};
  kernels_.play_back(list.in(held.lines), arrays_.states, {voltage(0, x), nullptr, state_stride_},
                     reach_.tape.at(awake_, x, held.lines.begin), parity_);
}

void Rings::make_room(int n, int x) {
  note_state(n, std::exchange(held_states_[n][x % states_[n].planes], {}));
}

void Rings::seal(int n, int x, Range lines) {
  note_state(n, held_states_[n][x % states_[n].planes] = {x, lines});
  if (lines.size() == 0) return;
  plant_flip("flip-in-a-replayed-state",
             {voltage(n, x) + awake_.list(x).lines[lines.begin].at.here, line_width});
}

void Rings::note_state(int n, const Held& held) {
  if (held.lines.size() == 0) return;
  kernels_.note_states(awake_.list(held.x).in(held.lines), arrays_.states,
                       {voltage(n, held.x), nullptr, state_stride_}, parity_);
}

Parity Rings::finish() {
  for (Held& held : held_coefficients_) release_coefficients(held);
  for (int n = 0; n < taped_stride; ++n) {
    for (Held& held : held_states_[n]) note_state(n, std::exchange(held, {}));
  }
  return total(parity_);
}

}  // namespace adhex::model
