#include "model/kernel/wavefront.hpp"

#include <xmmintrin.h>

#include <algorithm>

#include "base/pipeline.hpp"
#include "base/planted.hpp"
#include "model/guarded.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

/// Strips of less work, in steps of one state of one cell, are done before a helper has woken up.
constexpr std::ptrdiff_t least_strip_work = 1 << 17;
constexpr int most_runners = 8;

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

/// The fewest strips that fit, or more if that gives each helper as many.
int strip_count(const Selection& awake, int most_lines, int steps, int states) {
  const int most = std::max(awake.rows().size() / std::clamp(3 * steps, 4, 12), 1);
  const int fitting = std::min((awake.longest_list() + most_lines - 1) / most_lines, most);
  const int worthwhile = static_cast<int>(
      std::min<std::ptrdiff_t>(most, awake.packed_size() * steps * states / least_strip_work));
  if (worthwhile <= fitting || awake.planes().size() == 1) return fitting;
  const int runners = std::min(Pipeline::runners(), most_runners);
  return std::min((fitting + runners - 1) / runners * runners, worthwhile);
}

bool has_plane(const Box& box, int x) { return box.lo[0] <= x && x < box.hi[0]; }

}  // namespace

Wavefront::Wavefront(const Rows& rows, const Selection& awake, Pass pass, int steps, Form form,
                     int states)
    : rows_(rows),
      awake_(awake),
      numbers_(pass == Pass::tangent ? 2 : 1),
      cuts_{awake.rows().begin} {
  if (awake.packed_size() == 0) return;
  add_stages(pass, steps);
  cut(strip_count(awake, fitting_lines(pass, steps, form, states, rows.planes()), steps, states));
  if (strips() > 1)
    handed_ = scratch(Scratch::wavefront, y_carries_size() * steps * (rows.planes() + steps));
}

void Wavefront::add_stages(Pass pass, int steps) {
  const Cells& cells = rows_.cells();
  const auto box = [&](int step) {
    return step > steps ? Box{}
                        : rows_.local(cells.grid().pad(cells.owned(), cells.depth() - step));
  };
  for (int n = 0; n < steps; ++n) {
    const int step = pass == Pass::reverse ? steps - 1 - n : n;
    Stage& stage = stages_.emplace_back(Stage{step, box(step), box(step + 1), box(step + 2)});
    // The uppermost cells are only read, unless they go on the tape or have an adjoint.
    if (pass == Pass::forward || pass == Pass::tangent) stage.visited.hi = stage.live.hi;
    for (int z = 0; z < rows_.width(); z += line_width) {
      const auto below = [&](int end) { return (1U << std::clamp(end - z, 0, line_width)) - 1; };
      stage.live_lanes.push_back(below(stage.live.hi[2]) & ~below(stage.live.lo[2]));
    }
  }
}

// The cuts are those of the first stage, and the work is shared evenly at the middle one.
void Wavefront::cut(int count) {
  const std::int64_t all = awake_.lines_below(rows_.rows());
  for (int y = awake_.rows().begin + 1; y < awake_.rows().end; ++y) {
    if (awake_.lines_below(y) * count >= all * std::ssize(cuts_)) cuts_.push_back(y + stages() / 2);
  }
  cuts_.push_back(awake_.rows().end + stages());
}

Wavefront::Strip Wavefront::begin_strip(int number) const {
  const Range rows{cuts_[number], cuts_[number + 1]};
  const std::size_t places = static_cast<std::size_t>(rows.size()) * rows_.width();
  const std::size_t x_size = stages_.size() * x_carries_size(places);
  double* room = scratch(Scratch::tile, x_size + y_carries_size());
  std::fill_n(room, x_size, 0);
  return {number, rows, places, {room, x_size}, room + x_size, {}};
}

void Wavefront::for_each(const std::function<void(Slice&)>& visit) const {
  if (strips() == 0) return;
  Parity carried = 0;
  Pipeline::run(strips(), [&](Pipeline& pipeline, int number) {
    Strip strip = begin_strip(number);
    for (int front = awake_.planes().begin; front < awake_.planes().end + stages() - 1; ++front) {
      pipeline.follow(number, front);
      for (int n = 0; n < stages(); ++n) visit_slice(strip, front, n, visit);
      pipeline.pass(number, front);
      plant_flip("flip-between-planes", strip.x_carries);
    }
    merge_into(carried, parity_of(std::as_bytes(std::span(strip.carried.lanes))) ^
                            parity_of(std::as_bytes(strip.x_carries)));
    _mm_sfence();  // The tape's stores bypass the cache, and another thread may read them next.
  });
  if (carried != 0 && numbers_ == 1) throw_corrupted("carries");
}

Slice Wavefront::slice(Strip& strip, int n, int x, Range rows) const {
  const Stage& stage = stages_[n];
  const List& list = awake_.list(x);
  const auto line = [&](int y) { return list.rows[std::clamp(y, rows.begin, rows.end)]; };
  const int high = line(x < stage.live.hi[0] ? stage.live.hi[1] : 0);
  const Box& next = stage.live_next;
  // No carry is kept for rows below the block.
  const int first_row = std::max(strip.rows.begin - n, 0);
  return {.strip = strip.number,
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
          .places = static_cast<std::uint32_t>(strip.places),
          .x_carries = strip.x_carries.data() + n * x_carries_size(strip.places),
          .y_carries = strip.y_carries,
          .x_carries_parity = &strip.carried};
}

void Wavefront::visit_slice(Strip& strip, int front, int n,
                            const std::function<void(Slice&)>& visit) const {
  const Box& box = stages_[n].visited;
  const int x = front - n;
  const Range rows{std::max(strip.rows.begin - n, box.lo[1]),
                   std::min(strip.rows.end - n, box.hi[1])};
  if (!has_plane(box, x) || rows.size() <= 0) return;
  const std::vector<int>& starts = awake_.list(x).rows;
  if (starts[rows.begin] == starts[rows.end]) return;

  const auto joined_at = [&](int y) {
    return y > box.lo[1] && y < box.hi[1] && starts[y - 1] < starts[y] && starts[y] < starts[y + 1];
  };
  Slice slice = this->slice(strip, n, x, rows);
  const std::size_t size = y_carries_size();
  if (joined_at(rows.begin) || joined_at(rows.end)) {
    double* const handed = handed_ + (front * stages_.size() + n) * size;
    slice.y_carries = handed;
    // The next slice's carries follow, and have left the cache since the strip before wrote them.
    for (std::size_t i = size; i < 2 * size; i += line_width) __builtin_prefetch(handed + i, 0, 2);
  }
  const std::span y_carries(static_cast<double*>(slice.y_carries), size);
  const auto note_y_carries = [&] {
    strip.carried.lanes[0] ^= parity_of(std::as_bytes(y_carries));
  };
  if (joined_at(rows.begin)) {
    plant_flip("flip-between-strips", y_carries);
    note_y_carries();
  } else {
    std::ranges::fill(y_carries, 0);
  }
  slice.lookahead = lookahead(strip, slice, n);
  visit(slice);
  if (joined_at(rows.end)) note_y_carries();
}

Lookahead Wavefront::lookahead(const Strip& strip, const Slice& slice, int n) const {
  int x = slice.x + n + 1;
  Range rows = strip.rows;
  if (x >= awake_.planes().end) {  // The next strip comes next. A sheet has no other plane.
    if (strip.number + 1 == strips() || x > awake_.planes().end) return {};
    x = awake_.planes().begin;
    rows = {rows.end, cuts_[strip.number + 2]};
  }
  const List& list = awake_.list(x);
  const auto line = [&](int y) { return list.rows[std::clamp(y, 0, rows_.rows())]; };
  const std::int64_t first = line(rows.begin - (stages() - 1));
  const std::int64_t count = line(rows.end + 1) - first;
  const Range share{static_cast<int>(first + count * n / stages()),
                    static_cast<int>(first + count * (n + 1) / stages())};
  return {.lines = list.lines.data(),
          .share = share,
          .pace = std::max(slice.live.size() / std::max(share.size(), 1), 1),
          .start = rows_.start(x),
          .taped = awake_.packed_start(x) - awake_.packed_start(slice.x)};
}

}  // namespace adhex::model
