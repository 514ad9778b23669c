#include "model/kernel/wavefront.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/crew.hpp"
#include "base/error.hpp"
#include "base/planted.hpp"
#include "model/guarded.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

/// Strips of less work, in steps of one state of one cell, are done before a helper has woken up.
constexpr std::ptrdiff_t least_strip_work = 1 << 17;

/// What a wavefront may span. A Xeon's third-level cache is slow, so it stays well within the
/// second. A Zen's is quick, and there taller strips win because they read fewer rows twice.
/// In reverse the tape and the handed rows pass through the cache too, which tells where the second
/// level is small, as before Zen 4. A lean block has no memory for larger rings.
std::size_t cache_bytes(bool reverse, bool is_lean) {
  if (!__builtin_cpu_is("amd")) return 1024 << 10;
  static const bool is_small = sysconf(_SC_LEVEL2_CACHE_SIZE) < 1024 << 10;
  return reverse && (is_small || is_lean) ? 1300 << 10 : 2048 << 10;
}

/// The most lines of a slice for which the planes that a wavefront spans fit into the cache.
int fitting_lines(const Arrays& arrays, int stages, const TapedSteps& tape, int planes) {
  const bool reverse = tape.values != nullptr;
  const int in_place = std::min(stages + 2, planes + 1) * (arrays.states + (reverse ? 2 : 0));
  const int of_tissue = std::min(3, planes + 1) * (2 + fibre_fields(arrays.form));
  const int carries = reverse ? 2 * stages : stages;
  const std::size_t lines =
      Rings::spanned_lines(arrays, stages, tape, planes) + in_place + of_tissue + carries;
  const std::size_t bytes = cache_bytes(reverse, arrays.coefficients == nullptr);
  return std::max(static_cast<int>(bytes / (lines * line_bytes)), 1);
}

bool has_plane(const Box& box, int x) { return box.lo[0] <= x && x < box.hi[0]; }

Range rows_within(Range rows, const Box& box) {
  return {std::max(rows.begin, box.lo[1]), std::min(rows.end, box.hi[1])};
}

/// The first and the end of those of `count` stages that are busy.
Range busy_among(int count, const auto& is_busy) {
  Range busy{0, count};
  while (busy.size() > 0 && !is_busy(busy.begin)) ++busy.begin;
  while (busy.size() > 0 && !is_busy(busy.end - 1)) --busy.end;
  return busy;
}

}  // namespace

// A tangent only serves `verify`, and has no kernels for seams. A lean block has no memory
// for them, so its threads share only strips.
Wavefront::Wavefront(const Rows& rows, const Selection& awake, const Arrays& arrays, Pass pass,
                     Range steps, bool may_split, const TapedSteps& tape)
    : rows_(rows),
      awake_(awake),
      arrays_(arrays),
      pass_(pass),
      tape_(tape),
      stages_(make_stages(steps)),
      cuts_(make_cuts(may_split && pass != Pass::tangent && arrays.coefficients != nullptr)),
      seams_(rows, awake, arrays, cuts_.planes, stages(), reverses()) {
  ADHEX_CHECK(!reverses() || stages() <= taped_stride);
  for (int step = steps.begin; reverses() && tape.gates == nullptr && step + 1 < steps.end; ++step)
    replays_.push_back(make_stage(step, false));
  if (strips() > 1) handed_ = scratch_.borrow(handed_size() * stages() * (cuts_.fronts + 1));
}

/// Unless it `visits_all`, the uppermost cells are only read.
Wavefront::Stage Wavefront::make_stage(int step, bool visits_all) const {
  const Cells& cells = rows_.cells();
  const auto box = [&](int before) {
    return rows_.local(cells.grid().pad(cells.owned(), cells.depth() - before));
  };
  Stage stage{step, box(step), box(step + 1), std::vector<std::uint8_t>(rows_.width())};
  if (!visits_all) stage.visited.hi = stage.live.hi;
  for (int z = 0; z < rows_.width(); z += line_width) {
    const auto below = [&](int end) { return (1U << std::clamp(end - z, 0, line_width)) - 1; };
    stage.live_lanes[z] = below(stage.live.hi[2]) & ~below(stage.live.lo[2]);
  }
  return stage;
}

std::vector<Wavefront::Stage> Wavefront::make_stages(Range steps) const {
  std::vector<Stage> stages;
  for (int n = 0; n < steps.size(); ++n) {
    const int step = reverses() ? steps.end - 1 - n : steps.begin + n;
    const bool is_taped =
        pass_ == Pass::taped && (tape_.gates != nullptr || step % taped_stride == 0);
    stages.push_back(make_stage(step, reverses() || is_taped));
  }
  return stages;
}

Cuts Wavefront::make_cuts(bool may_split) const {
  const std::ptrdiff_t worthwhile =
      awake_.packed_size() * stages() * arrays_.states / least_strip_work;
  const bool shares = worthwhile > 1 && awake_.planes().size() > 1;
  const auto threads = shares ? std::min<std::ptrdiff_t>(worthwhile, Crew::deserved()) : 1;
  const Box& inner = (reverses() ? stages_.front() : stages_.back()).live;
  return {awake_, stages(),
          fitting_lines(arrays_, stages(), reverses() ? tape_ : TapedSteps{}, rows_.planes()),
          static_cast<int>(threads), may_split ? Range{inner.lo[0], inner.hi[0]} : Range{}};
}

Wavefront::Run Wavefront::begin_strip(int number, Parities& parities) const {
  const Strip& strip = cuts_.strips[number];
  const bool goes_on = number + 1 < strips() && cuts_.strips[number + 1].below == number;
  const std::size_t height = strip.rows.size() + (replays() > 0 ? 2 * replays() : 0);
  const std::size_t places = height * rows_.width();
  const std::size_t x_size = (stages() + replays()) * x_carries_size(places);
  LentScratch lent(Scratch::tile);
  double* room = lent.borrow(x_size + handed_size(), true);
  std::fill_n(room, x_size, 0);
  const Range planes = strip.piece.planes;
  const Rings::Reach reach{
      .planes = {std::max(planes.begin - stages(), 0),
                 std::min(planes.end + stages(), rows_.planes())},
      .rows = {strip.rows.begin - (stages() - 1), strip.rows.end + replays() + 1},
      .stages = stages(),
      .has_tangent = pass_ == Pass::tangent,
      .tape = reverses() ? tape_ : TapedSteps{},
      .taped = stages_.back().visited};
  return {strip,
          number,
          goes_on ? &cuts_.strips[number + 1] : nullptr,
          places,
          std::move(lent),
          {room, x_size},
          room + x_size,
          Rings(rows_, awake_, arrays_, reach),
          &parities,
          {}};
}

/// A strip's steps are its fronts. In reverse each cut has one more stage, for its waiting sums.
std::vector<Pipeline::Stage> Wavefront::pipeline() const {
  constexpr int head_start = 4;
  std::vector<Pipeline::Stage> all;
  for (const Strip& strip : cuts_.strips)
    all.push_back({strip.piece.fronts(stages()).size(), strip.below, head_start, strip.after});
  for (std::size_t cut = 0; reverses() && cut < cuts_.ends.size(); ++cut)
    all.push_back({.after = cuts_.ends[cut]});
  return all;
}

std::vector<Parities> Wavefront::for_each(const Visit& visit, const Visit& replay) const {
  std::vector<Parities> parities(strips());
  std::vector<std::unique_ptr<Run>> runs(strips());
  Parity carried = 0;
  Parity joined = 0;
  share_stages(pipeline(), [&](int number, int step) {
    if (number >= strips()) return merge_into(joined, seams_.add_waiting_sums(number - strips()));
    // NOLINTNEXTLINE(modernize-make-unique): a Run can't be moved.
    if (step == 0) runs[number].reset(new Run(begin_strip(number, parities[number])));
    Run& run = *runs[number];
    const Range fronts = run.piece.fronts(stages());
    const int front = fronts.begin + step;
    for (int ahead = step == 0 ? 2 * replays() : 0; ahead >= 0; --ahead)
      replay_front(run, front - ahead, replay);
    visit_front(run, front, visit);
    plant_flip("flip-between-planes", run.x_carries);
    if (front + 1 < fronts.end) return;
    arrays_.rings->note(run.x_carries, run.carried);
    merge_into(carried, total(run.carried) ^ run.rings.finish());
    runs[number].reset();
  });
  if (reverses() && strips() > 0) parities[0].accumulators.lanes[0] ^= joined;
  check_parity("carries", carried);
  return parities;
}

/// The last replay changes all corners of the first stage's elements, and each before it one more
/// cell all round.
void Wavefront::replay_front(Run& run, int front, const Visit& visit) const {
  const auto margin = [&](int n) { return replays() - 1 - n; };
  const auto plane = [&](int n) { return front + replays() - n; };
  const Range busy = busy_among(replays(), [&](int n) {
    const Range planes = run.piece.planes;
    return plane(n) >= planes.begin - margin(n) - 1 && plane(n) <= planes.end + margin(n) &&
           has_plane(replays_[n].visited, plane(n));
  });
  Parities unchecked;  // The Rings check what is replayed.
  for (int n = busy.begin; n < busy.end; ++n) {
    const int x = plane(n);
    const int lowest = run.rows.begin - margin(n) - 1;
    const Range rows = rows_within({lowest, run.rows.end + margin(n) + 1}, replays_[n].visited);
    if (!has_plane(replays_[n].visited, x) || rows.size() <= 0) continue;
    Slice slice = this->slice(run, replays_[n], stages() + n, x, rows, lowest);
    if (slice.visited.size() == 0) continue;
    const int first = awake_.list(x).rows[std::max(lowest + 1, 0)];
    const bool only_carries = x < run.piece.planes.begin - margin(n);
    slice.live.begin =
        only_carries ? slice.live.end : std::clamp(first, slice.live.begin, slice.live.end);
    slice.parities = &unchecked;
    slice.lookahead = lookahead(run, plane(0) + 2, rows_.thin(0) ? Range{0, replays()} : busy, n);
    slice.lookahead.of_adjoint = false;
    run.rings.give_coefficients(slice);
    run.rings.make_room(n + 1, x);
    slice.before = run.rings.state(n, x);
    slice.after = run.rings.state(n + 1, x).voltage;
    std::fill_n(run.y_carries, y_carries_size(), 0);
    visit(slice);
    run.rings.seal(n + 1, x, slice.live);
  }
}

void Wavefront::visit_front(Run& run, int front, const Visit& visit) const {
  const Range busy =
      busy_among(stages(), [&](int n) { return run.piece.planes_at(n).contains(front - n); });
  for (int n = busy.begin; n < busy.end; ++n) {
    const int x = front - n;
    Lookahead ahead =
        lookahead(run, front - busy.begin + 2, rows_.thin(0) ? Range{0, stages()} : busy, n);
    ahead.of_tissue = replays() == 0;
    const bool visited = visit_stage(run, n, x, ahead, visit);
    if (!visited && begins_sums(run, n))
      clear_sums(arrays_.form, sums(run, x), awake_.list(x).lines_of(run.rows));
    if (reverses() && n + 1 < stages()) pass_sums(run, n, x);
  }
}

/// Returns whether the stage has a slice there.
bool Wavefront::visit_stage(Run& run, int n, int x, const Lookahead& ahead,
                            const Visit& visit) const {
  const Piece& piece = run.piece;
  const Stage& stage = stages_[n];
  const int lowest = run.rows.begin - n;
  const Range rows = rows_within({lowest, run.rows.end - n}, stage.visited);
  if (!has_plane(stage.visited, x) || rows.size() <= 0) return false;
  const bool at_lower_cut = piece.lower_cut && x == piece.planes_at(n).begin;
  const bool at_upper_cut = piece.upper_cut && x == piece.planes_at(n).end - 1;
  if (piece.is_seam() && at_lower_cut)
    pass_x_carries(run, *piece.lower_cut, slice(run, stage, n, x - 1, rows, lowest));

  Slice slice = this->slice(run, stage, n, x, rows, lowest);
  if (slice.visited.size() == 0) return false;
  if (piece.is_seam() ? at_upper_cut : at_lower_cut) {
    slice.portion = piece.is_seam() ? Portion::cells : Portion::elements;
    slice.from_above = seams_.lines(*piece.lower_cut, x);
  }
  slice.lookahead = ahead;
  if (slice.portion != Portion::cells) run.rings.give_coefficients(slice);
  NotedStates noted{.lines = {slice.visited.end, slice.visited.end}};
  if (reverses()) {
    run.rings.give_state(stages() - 1 - n, slice);
    slice.noted = &noted;
    slice.sums = sums(run, x);
    if (begins_sums(run, n)) begin_sums(run, slice);
  } else {
    slice.after = arrays_.state + slice.start;
    slice.before = {slice.after, slice.after, arrays_.stride};
  }
  visit_slice(run, n, slice, visit);
  if (!piece.is_seam() && at_upper_cut) pass_x_carries(run, *piece.upper_cut, slice);
  return true;
}

/// It has the strip's n-th `carries`, which begin at `first_row`.
Slice Wavefront::slice(Run& run, const Stage& stage, int carries, int x, Range rows,
                       int first_row) const {
  const List& list = awake_.list(x);
  const auto line = [&](int y) { return list.rows[std::clamp(y, rows.begin, rows.end)]; };
  const int high = line(x < stage.live.hi[0] ? stage.live.hi[1] : 0);
  return {.strip = run.number,
          .x = x,
          .step = stage.step,
          .rows = rows,
          .start = rows_.start(x),
          .lines = list.lines.data(),
          .visited = {line(rows.begin), line(rows.end)},
          .live = {has_plane(stage.live, x) ? line(stage.live.lo[1]) : high, high},
          .live_lanes = stage.live_lanes.data(),
          // No carry is kept for rows below the block.
          .first_place = static_cast<std::uint32_t>(std::max(first_row, 0)) * rows_.width(),
          .places = static_cast<std::uint32_t>(run.places),
          .x_carries = run.x_carries.data() + carries * x_carries_size(run.places),
          .y_carries = run.y_carries,
          .x_carries_parity = &run.carried,
          .parities = run.parities};
}

double* Wavefront::handed(const Run& run, int n, int x) const {
  const int front = run.fronts_before + x + n - run.piece.planes.begin;
  return handed_ + (front * stages_.size() + n) * handed_size();
}

/// The last stage in reverse also contracts its sums, whose carries follow the step's.
void Wavefront::visit_slice(Run& run, int n, Slice& slice, const Visit& visit) const {
  const RingKernels& kernels = *arrays_.rings;
  const Box& box = stages_[n].visited;
  const std::vector<int>& starts = awake_.list(slice.x).rows;
  const auto joined_at = [&](int y) {
    return y > box.lo[1] && y < box.hi[1] && starts[y - 1] < starts[y] && starts[y] < starts[y + 1];
  };
  const bool takes = joined_at(slice.rows.begin);
  const bool leaves = joined_at(slice.rows.end);
  const bool contracts = reverses() && n + 1 == stages() && slice.portion != Portion::elements;
  if (takes || leaves) {
    double* const own = handed(run, n, slice.x);
    slice.y_carries = own;
    // The next slice's carries follow, and have left the cache since the strip before wrote them.
    for (std::size_t i = handed_size(); i < 2 * handed_size(); i += line_width)
      __builtin_prefetch(own + i, 0, 2);
  }
  const std::span y_carries(static_cast<double*>(slice.y_carries),
                            contracts ? handed_size() : y_carries_size());
  if (takes) {
    plant_flip("flip-between-strips", y_carries);
    kernels.note(y_carries, run.carried);
  } else {
    std::ranges::fill(y_carries, 0);
  }
  std::span<double> from_above;
  if (slice.portion != Portion::whole) {
    const std::ptrdiff_t end = reverses() ? slice.visited.end : slice.live.end;
    from_above = {slice.from_above + std::ptrdiff_t{slice.visited.begin} * line_width,
                  slice.from_above + end * line_width};
  }
  if (slice.portion == Portion::cells) plant_flip("flip-at-a-seam", from_above);
  visit(slice);
  if (contracts) {
    kernels.contract(arrays_, slice, seams_.cell_sums(run.piece, slice.x),
                     y_carries.data() + y_carries_size());
  }
  if (reverses() && slice.portion != Portion::elements) run.rings.retire(stages() - 1 - n, slice);
  if (!from_above.empty()) kernels.note(from_above, run.carried);
  if (leaves) kernels.note(y_carries, run.carried);
}

/// `last` is a slab's last plane. Only where that has lines can a carry be other than zero. The
/// seam notes the carries that it takes as it overwrites them.
void Wavefront::pass_x_carries(Run& run, int cut, const Slice& last) const {
  double* waiting = seams_.lines(cut, last.x) + std::ptrdiff_t{last.visited.begin} * line_width;
  const std::span all(waiting, std::size_t{line_width} * last.visited.size());
  const bool takes = run.piece.is_seam();
  for (const Line& line : last.lines_in(last.visited)) {
    double* const own = static_cast<double*>(last.x_carries) + (line.place - last.first_place);
    std::memcpy(takes ? own : waiting, takes ? waiting : own, line_bytes);
    waiting += line_width;
  }
  if (!takes) arrays_.rings->note(all, run.carried);
}

double* Wavefront::sums(const Run& run, int x) const {
  double* const at_seam = seams_.element_sums(run.piece, x);
  return at_seam != nullptr ? at_seam : run.rings.sums(x);
}

/// It clears only those of the strip's lines that the slice's kernel will not write anew.
void Wavefront::begin_sums(const Run& run, Slice& slice) const {
  slice.begins_sums = slice.portion == Portion::whole;
  const Range all = awake_.list(slice.x).lines_of(run.rows);
  const int first = slice.visited.begin;
  clear_sums(arrays_.form, slice.sums, {all.begin, first});
  clear_sums(arrays_.form, slice.sums, {slice.begins_sums ? slice.live.end : first, all.end});
}

/// After the n-th stage, a strip's highest row becomes the next strip's. Its sums go with it, so an
/// element adds all its steps in one order, whatever the cuts.
void Wavefront::pass_sums(Run& run, int n, int x) const {
  if (seams_.element_sums(run.piece, x) != nullptr) return;
  const std::ptrdiff_t size = record_lines(arrays_.form) * line_width;
  for (const bool takes : {true, false}) {
    const int end = (takes ? run.rows.begin : run.rows.end) - n;
    const Range lines = awake_.list(x).lines_of({end - 1, end});
    if (lines.size() == 0) continue;
    double* const own = run.rings.sums(x) + lines.begin * size;
    const std::span waiting(handed(run, n, x) + y_carries_size(), lines.size() * size);
    if (takes) plant_flip("flip-in-handed-sums", waiting);
    std::memcpy(takes ? own : waiting.data(), takes ? waiting.data() : own, waiting.size_bytes());
  }
}

/// The n-th stage's share of the strip's lines in plane x. Beyond its end come the next strip's.
Lookahead Wavefront::lookahead(const Run& run, int x, Range sharers, int n) const {
  Range rows = run.rows;
  const Range planes = run.piece.planes;
  const int end =
      std::min(std::max(planes.end + replays(), run.piece.planes_at(stages() - 1).end) + 1,
               awake_.planes().end);
  if (x >= end) {
    if (run.next == nullptr) return {};
    x = std::min(planes.begin + (x - end) % 2, end - 1);
    rows = run.next->rows;
  }
  const List& list = awake_.list(std::max(x, 0));
  const Range all = list.lines_of({rows.begin - (stages() - 1), rows.end + replays() + 1});
  const auto first = [&](int sharer) {
    return all.begin + all.size() * (sharer - sharers.begin) / sharers.size();
  };
  const TapedLines taped = reverses() ? tape_.at(awake_, x, first(n)) : TapedLines{};
  return {.lines = list.lines.data(),
          .share = {first(n), first(n + 1)},
          .start = rows_.start(x),
          .taped = taped.first,
          .taped_stride = taped.stride,
          .taped_fields =
              !reverses() ? 0 : arrays_.states + (tape_.gates != nullptr ? stages() - 1 : 0),
          .of_adjoint = reverses()};
}

}  // namespace adhex::model
