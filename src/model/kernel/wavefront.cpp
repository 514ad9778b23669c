#include "model/kernel/wavefront.hpp"

#include <xmmintrin.h>

#include <algorithm>
#include <cstring>

#include "base/pipeline.hpp"
#include "base/planted.hpp"
#include "model/guarded.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

/// Strips of less work, in steps of one state of one cell, are done before a helper has woken up.
constexpr std::ptrdiff_t least_strip_work = 1 << 17;

/// What a wavefront may span. A Xeon's third-level cache is slow, so it stays well within the
/// second. A Zen's is quick, and there taller strips win because they read fewer rows twice.
std::size_t cache_bytes() { return __builtin_cpu_is("amd") ? 2 << 20 : 1 << 20; }

/// The most lines of a slice for which the planes that a wavefront spans fit into the cache.
int fitting_lines(Pass pass, int steps, Form form, int states, int planes) {
  const bool reverse = pass == Pass::reverse;
  const int kept = (reverse ? 2 : 1) * (states + record_lines(form));
  const int for_each_step = 1 + (reverse ? 3 : 0);
  const std::size_t lines = std::min(steps + 1, planes + 1) * kept + steps * for_each_step;
  return std::max(static_cast<int>(cache_bytes() / (lines * line_bytes)), 1);
}

bool has_plane(const Box& box, int x) { return box.lo[0] <= x && x < box.hi[0]; }

}  // namespace

// A tangent only serves `verify`, and has no kernels for seams.
Wavefront::Wavefront(const Rows& rows, const Selection& awake, Pass pass, int steps, Form form,
                     int states, bool may_split)
    : rows_(rows),
      awake_(awake),
      pass_(pass),
      stages_(make_stages(steps)),
      cuts_(make_cuts(form, states, may_split && pass != Pass::tangent)) {
  if (strips() <= 1) return;
  std::size_t size = y_carries_size() * steps * (cuts_.fronts + 1);
  for (const int x : cuts_.planes) {
    seam_starts_.push_back(size);
    size += awake.packed_start(x + steps) - awake.packed_start(x - steps);
  }
  handed_ = scratch(Scratch::wavefront, size);
}

std::vector<Wavefront::Stage> Wavefront::make_stages(int steps) const {
  const Cells& cells = rows_.cells();
  const auto box = [&](int step) {
    return step > steps ? Box{}
                        : rows_.local(cells.grid().pad(cells.owned(), cells.depth() - step));
  };
  std::vector<Stage> stages;
  for (int n = 0; n < steps; ++n) {
    const int step = pass_ == Pass::reverse ? steps - 1 - n : n;
    Stage& stage = stages.emplace_back(Stage{step, box(step), box(step + 1), box(step + 2)});
    // The uppermost cells are only read, unless they go on the tape or have an adjoint.
    if (pass_ == Pass::forward || pass_ == Pass::tangent) stage.visited.hi = stage.live.hi;
    stage.live_lanes.resize(rows_.width());
    for (int z = 0; z < rows_.width(); z += line_width) {
      const auto below = [&](int end) { return (1U << std::clamp(end - z, 0, line_width)) - 1; };
      stage.live_lanes[z] = below(stage.live.hi[2]) & ~below(stage.live.lo[2]);
    }
  }
  return stages;
}

Cuts Wavefront::make_cuts(Form form, int states, bool may_split) const {
  const std::ptrdiff_t worthwhile = awake_.packed_size() * stages() * states / least_strip_work;
  const bool shares = worthwhile > 1 && awake_.planes().size() > 1;
  const auto threads = shares ? std::min<std::ptrdiff_t>(worthwhile, Pipeline::deserved()) : 1;
  const Box& inner = (pass_ == Pass::reverse ? stages_.front() : stages_.back()).live;
  return {awake_, stages(), fitting_lines(pass_, stages(), form, states, rows_.planes()),
          static_cast<int>(threads), may_split ? Range{inner.lo[0], inner.hi[0]} : Range{}};
}

Wavefront::Run Wavefront::begin_strip(const Strip& strip, int number, const Strip* next) const {
  const std::size_t places = static_cast<std::size_t>(strip.rows.size()) * rows_.width();
  const std::size_t x_size = stages_.size() * x_carries_size(places);
  double* room = scratch(Scratch::tile, x_size + y_carries_size());
  std::fill_n(room, x_size, 0);
  return {strip, number, next, places, {room, x_size}, room + x_size, {}};
}

void Wavefront::for_each(const Visit& visit) const {
  Parity carried = 0;
  int first_number = 0;
  for (const std::span<const Strip> strips :
       {std::span(cuts_.of_slabs), std::span(cuts_.of_seams)}) {
    const auto count = static_cast<int>(strips.size());
    if (count == 0) break;
    Pipeline::run(count, [&](Pipeline& pipeline, int i) {
      const bool goes_on = i + 1 < count && strips[i + 1].below == i;
      Run run = begin_strip(strips[i], first_number + i, goes_on ? &strips[i + 1] : nullptr);
      const Range fronts = run.piece.fronts(stages());
      for (int front = fronts.begin; front < fronts.end; ++front) {
        if (run.below) pipeline.follow(i, front, *run.below);
        visit_front(run, front, visit);
        pipeline.pass(i, front);
        plant_flip("flip-between-planes", run.x_carries);
      }
      run.note(run.x_carries);
      merge_into(carried, parity_of(std::as_bytes(std::span(run.carried.lanes))));
      _mm_sfence();  // The tape's stores bypass the cache, and another thread may read them next.
    });
    first_number += count;
  }
  check_parity("carries", carried);
}

/// The stages that have a plane here share the fetching of the next one. At the strip's end, each
/// stage fetches its share of the next strip as it visits the last plane.
void Wavefront::visit_front(Run& run, int front, const Visit& visit) const {
  const Piece& piece = run.piece;
  const auto is_idle = [&](int n) { return !piece.planes_at(n).contains(front - n); };
  Range busy{0, stages()};
  while (is_idle(busy.begin)) ++busy.begin;
  while (is_idle(busy.end - 1)) --busy.end;
  const Lookahead ahead = lookahead(run, front - busy.begin + 1);
  const bool drains = !piece.upper_cut && front + 1 >= piece.planes.end;
  const Range sharers = drains ? Range{0, stages()} : busy;
  const int share = (ahead.share.size() + sharers.size() - 1) / sharers.size();

  for (int n = busy.begin; n < busy.end; ++n) {
    const Box& box = stages_[n].visited;
    const int x = front - n;
    const Range rows{std::max(run.rows.begin - n, box.lo[1]),
                     std::min(run.rows.end - n, box.hi[1])};
    if (!has_plane(box, x) || rows.size() <= 0) continue;
    const bool at_lower_cut = piece.lower_cut && x == piece.planes_at(n).begin;
    const bool at_upper_cut = piece.upper_cut && x == piece.planes_at(n).end - 1;
    if (piece.is_seam() && at_lower_cut)
      pass_x_carries(run, *piece.lower_cut, slice(run, n, x - 1, rows));

    Slice slice = this->slice(run, n, x, rows);
    if (slice.visited.size() == 0) continue;
    if (piece.is_seam() ? at_upper_cut : at_lower_cut) {
      slice.portion = piece.is_seam() ? Portion::cells : Portion::elements;
      slice.from_above = at_seam(*piece.lower_cut, x);
    }
    const int first = ahead.share.begin + (n - sharers.begin) * share;
    const int end = drains && n > busy.begin ? first : std::min(first + share, ahead.share.end);
    slice.lookahead = {.lines = ahead.lines,
                       .share = {first, end},
                       .pace = std::max(slice.live.size() / std::max(share, 1), 1),
                       .start = ahead.start,
                       .taped = ahead.taped - awake_.packed_start(x)};
    visit_slice(run, n, slice, visit);
    if (!piece.is_seam() && at_upper_cut) pass_x_carries(run, *piece.upper_cut, slice);
  }
}

Slice Wavefront::slice(Run& run, int n, int x, Range rows) const {
  const Stage& stage = stages_[n];
  const List& list = awake_.list(x);
  const auto line = [&](int y) { return list.rows[std::clamp(y, rows.begin, rows.end)]; };
  const int high = line(x < stage.live.hi[0] ? stage.live.hi[1] : 0);
  const Box& next = stage.live_next;
  // No carry is kept for rows below the block.
  const int first_row = std::max(run.rows.begin - n, 0);
  return {.strip = run.number,
          .x = x,
          .step = stage.step,
          .rows = rows,
          .start = rows_.start(x),
          .lines = list.lines.data(),
          .taped = list.taped.data(),
          .visited = {line(rows.begin), line(rows.end)},
          .live = {has_plane(stage.live, x) ? line(stage.live.lo[1]) : high, high},
          .live_next = has_plane(next, x) ? Range{line(next.lo[1]), line(next.hi[1])} : Range{},
          .live_lanes = stage.live_lanes.data(),
          .first_place = static_cast<std::uint32_t>(first_row) * rows_.width(),
          .places = static_cast<std::uint32_t>(run.places),
          .x_carries = run.x_carries.data() + n * x_carries_size(run.places),
          .y_carries = run.y_carries,
          .x_carries_parity = &run.carried};
}

void Wavefront::visit_slice(Run& run, int n, Slice& slice, const Visit& visit) const {
  const Box& box = stages_[n].visited;
  const std::vector<int>& starts = awake_.list(slice.x).rows;
  const auto joined_at = [&](int y) {
    return y > box.lo[1] && y < box.hi[1] && starts[y - 1] < starts[y] && starts[y] < starts[y + 1];
  };
  const bool takes = joined_at(slice.rows.begin);
  const bool leaves = joined_at(slice.rows.end);
  const std::size_t size = y_carries_size();
  if (takes || leaves) {
    const int front = run.fronts_before + slice.x + n - run.piece.planes.begin;
    double* const handed = handed_ + (front * stages_.size() + n) * size;
    slice.y_carries = handed;
    // The next slice's carries follow, and have left the cache since the strip before wrote them.
    for (std::size_t i = size; i < 2 * size; i += line_width) __builtin_prefetch(handed + i, 0, 2);
  }
  const std::span y_carries(static_cast<double*>(slice.y_carries), size);
  if (takes) {
    plant_flip("flip-between-strips", y_carries);
    run.note(y_carries);
  } else {
    std::ranges::fill(y_carries, 0);
  }
  std::span<double> from_above;
  if (slice.portion != Portion::whole) {
    const std::ptrdiff_t end = pass_ == Pass::reverse ? slice.visited.end : slice.live.end;
    from_above = {slice.from_above + std::ptrdiff_t{slice.visited.begin} * line_width,
                  slice.from_above + end * line_width};
  }
  if (slice.portion == Portion::cells) plant_flip("flip-at-a-seam", from_above);
  visit(slice);
  if (!from_above.empty()) run.note(from_above);
  if (leaves) run.note(y_carries);
}

/// `last` is a slab's last plane. Only where that has lines can a carry be other than zero. The
/// seam notes the carries that it takes as it overwrites them.
void Wavefront::pass_x_carries(Run& run, int cut, const Slice& last) const {
  double* waiting = at_seam(cut, last.x) + std::ptrdiff_t{last.visited.begin} * line_width;
  const std::span all(waiting, std::size_t{line_width} * last.visited.size());
  const bool takes = run.piece.is_seam();
  for (const Line& line : last.lines_in(last.visited)) {
    double* const own = static_cast<double*>(last.x_carries) + (line.place - last.first_place);
    std::memcpy(takes ? own : waiting, takes ? waiting : own, line_bytes);
    waiting += line_width;
  }
  if (!takes) run.note(all);
}

double* Wavefront::at_seam(int cut, int x) const {
  const int first = cuts_.planes[cut] - stages();
  return handed_ + seam_starts_[cut] + (awake_.packed_start(x) - awake_.packed_start(first));
}

/// All of the strip's lines in plane x.
Lookahead Wavefront::lookahead(const Run& run, int x) const {
  Range rows = run.rows;
  if (x >= std::max(run.piece.planes.end, run.piece.planes_at(stages() - 1).end)) {
    if (run.next == nullptr) return {};
    x = run.piece.planes.begin;  // A sheet has no other plane.
    rows = run.next->rows;
  }
  const List& list = awake_.list(x);
  const auto line = [&](int y) { return list.rows[std::clamp(y, 0, rows_.rows())]; };
  return {.lines = list.lines.data(),
          .share = {line(rows.begin - (stages() - 1)), line(rows.end + 1)},
          .start = rows_.start(x),
          .taped = awake_.packed_start(x)};
}

}  // namespace adhex::model
