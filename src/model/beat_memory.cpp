#include "model/beat_memory.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "model/kernel/stimuli.hpp"
#include "model/receivers.hpp"
#include "model/stencil/patches.hpp"
#include "model/stencil/probes.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// For a stimulus in each block that has cells of it.
constexpr std::uint64_t bytes_of_entry = 192;
/// A region, or tissue with holes, may cross a row more than once.
constexpr std::uint64_t runs_in_row = 2;
static_assert(std::max(Stimuli::stretch_bytes(), stencil::Sources::run_bytes()) <=
              most_bytes_of_run);

/// A box around the cells between two points, and `more` cells beyond them. It may lie across a
/// periodic seam.
Box cells_between(const Grid& grid, const Point& lo, const Point& hi, int more) {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    const auto cell = [&](double position) {
      const double place = (position - grid.origin[axis]) / grid.spacing[axis];
      const double cells = grid.shape[axis];
      return static_cast<int>(std::floor(std::fmin(std::fmax(place, -cells - more), 2 * cells)));
    };
    box.lo[axis] = cell(lo[axis]) - more;
    box.hi[axis] = cell(hi[axis]) + 1 + more;
  }
  return box;
}

/// Boxes that hold the cells of a stimulus. A front that enters paces only a layer at each wall
/// that it comes through.
std::vector<Box> boxes_of(const Stimulus& stimulus, const Grid& grid, int more) {
  if (stimulus.shape == Stimulus::Shape::region) return {grid.box()};
  Point lo = stimulus.lo;
  Point hi = stimulus.hi;
  if (stimulus.shape == Stimulus::Shape::sphere) {
    const double reach = stimulus.smooth ? reach_of(stimulus) : stimulus.radius;
    for (int axis = 0; axis < 3; ++axis) {
      lo[axis] = stimulus.center[axis] - reach;
      hi[axis] = stimulus.center[axis] + reach;
    }
  }
  if (!stimulus.smooth || !enters(stimulus)) return {cells_between(grid, lo, hi, more)};
  const Smooth& smooth = *stimulus.smooth;
  const double depth = std::max(stimulus.radius, smooth.edge) + smooth.edge;
  std::vector<Box> layers;
  for (int axis = 0; axis < 3; ++axis) {
    Point from = lo;
    Point to = hi;
    if (stimulus.center[axis] < smooth.lo[axis]) {
      to[axis] = std::min(hi[axis], smooth.lo[axis] + depth);
    } else if (stimulus.center[axis] > smooth.hi[axis]) {
      from[axis] = std::max(lo[axis], smooth.hi[axis] - depth);
    } else {
      continue;
    }
    layers.push_back(cells_between(grid, from, to, more));
  }
  return layers;
}

/// Each block has a sample for each electrode and time, and that again in a save and in its share
/// of the totals. The first also has the beats' signals and recordings, with a fit's copies.
std::uint64_t bytes_of_signals(const Problem& problem, bool reversed, bool is_first) {
  if (!problem.signals) return 0;
  constexpr std::uint64_t of_share = 16 + 16 + 24;
  constexpr std::uint64_t copies = 6;
  const std::uint64_t samples = problem.signals->samples_before(problem.steps);
  const std::uint64_t of_sum =
      sizeof(Sample) + of_share + (reversed ? sizeof(Sample) + sizeof(double) : 0);
  const std::uint64_t of_value = is_first ? copies * problem.beats.size() * sizeof(double) : 0;
  return samples *
         (problem.signals->electrodes() * of_sum + problem.signals->leads.size() * of_value);
}

/// A round's frames are taken while those of the round before are written, here and on a holder.
std::uint64_t frames_in_memory(const Problem& problem, const Beat& beat) {
  std::ptrdiff_t most = 0;
  for (auto first = beat.frames.begin(); first != beat.frames.end(); ++first) {
    const auto end = std::upper_bound(first, beat.frames.end(), *first + problem.round_steps);
    most = std::max(most, end - first);
  }
  return 3 * most;
}

/// For each owned cell, while a beat runs. Its outputs count among the registers.
std::uint64_t bytes_of_further_outputs(const Problem& problem, const Beat& beat, bool reversed) {
  // The loss's copy, the pull as it is put together, and the copies in a save and at its holder.
  constexpr std::uint64_t for_loss = 4;
  constexpr std::uint64_t in_saves = 3;
  std::uint64_t fields = frames_in_memory(problem, beat);
  if (beat.states) {
    fields += 2 + for_loss * beat.states->weighed.size() +
              (reversed ? in_saves * beat.states->written.size() : 0);
  }
  if (!beat.repolarisation) return fields * sizeof(double);
  return (fields + for_loss) * sizeof(double) + (reversed ? 4 : 3) * sizeof(Sample);
}

class Counter {
 public:
  Counter(const Problem& problem, bool reversed)
      : problem_(problem),
        partition_(problem.partition()),
        radius_(equation_of(problem).info().radius),
        is_stencil_(equation_of(problem).scalar_cell() == nullptr),
        reversed_(reversed),
        index_of_(partition_.blocks().size(), none),
        memory_(problem.blocks.size()),
        of_beat_(problem.blocks.size()),
        most_of_a_beat_(problem.blocks.size()) {
    for (std::size_t i = 0; i < problem.blocks.size(); ++i) index_of_[problem.blocks[i].id] = i;
    for (int axis = 0; axis < 3; ++axis) {
      for (Index place{}; place[axis] < partition_.counts[axis]; ++place[axis]) {
        const Box box = problem.grid.pad(partition_.box_at(place), radius_ * problem.round_steps);
        padded_[axis].emplace_back(box.lo[axis], box.hi[axis]);
      }
    }
  }

  void add(const Beat& beat) {
    const std::uint64_t further = bytes_of_further_outputs(problem_, beat, reversed_);
    for (std::size_t i = 0; i < of_beat_.size(); ++i) {
      const std::uint64_t cells = problem_.blocks[i].cells;
      of_beat_[i] = {.bytes = further * cells, .readout = beat.timed() ? cells : 0};
    }
    for (const Stimulus& stimulus : beat.stimuli) add(stimulus);
    for (const Receiver& receiver : beat.receivers) {
      const std::size_t i = index_of_[partition_.block_at(partition_.place_of(receiver.element))];
      if (i == none) continue;
      of_beat_[i].bytes += is_stencil_
                               ? stencil::Patches::bytes(receiver, radius_, problem_.round_steps)
                               : Receivers::bytes(problem_.round_steps);
      of_beat_[i].readout += problem_.steps;
    }
    for (std::size_t i = 0; i < of_beat_.size(); ++i) {
      most_of_a_beat_[i] = std::max(most_of_a_beat_[i], of_beat_[i].bytes);
      memory_[i].readout = std::max(memory_[i].readout, of_beat_[i].readout);
    }
  }

  std::vector<BeatMemory> take() {
    for (std::size_t i = 0; i < memory_.size(); ++i)
      memory_[i].bytes += most_of_a_beat_[i] + bytes_of_signals(problem_, reversed_, i == 0);
    return std::move(memory_);
  }

 private:
  static constexpr std::size_t none = SIZE_MAX;

  /// A block holds every region, and a stencil model's stimuli of all beats.
  void add(const Stimulus& stimulus) {
    const bool is_region = stimulus.shape == Stimulus::Shape::region;
    const bool is_shared = is_region && !regions_.insert(stimulus.region).second;
    const std::uint64_t per_cell = is_region ? 0 : bytes_per_cell(stimulus);
    const std::uint64_t per_run =
        is_stencil_ ? stencil::Sources::run_bytes() : Stimuli::stretch_bytes();
    const std::uint64_t per_row = is_shared ? 0 : runs_in_row * per_run;
    const int along = kernel_axes(problem_.grid)[2];
    std::vector<BeatMemory>& memory = is_stencil_ || is_region ? memory_ : of_beat_;
    for (const Box& box : boxes_of(stimulus, problem_.grid, is_stencil_ ? radius_ + 1 : 0)) {
      for_each_part(box, [&](std::size_t i, const Index& shape) {
        const std::uint64_t cells = Box{{}, shape}.size();
        const std::uint64_t most = problem_.blocks[i].padded;
        memory[i].bytes += bytes_of_entry + per_cell * std::min(cells, most);
        if (is_region || !is_stencil_)
          memory[i].bytes += per_row * std::min(cells / shape[along], most);
      });
    }
  }

  /// In reverse a source's cell has two sums, and so have a save and its copy.
  std::uint64_t bytes_per_cell(const Stimulus& stimulus) const {
    if (is_stencil_) return stencil::Sources::run_bytes();
    if (!stimulus.smooth) return 0;
    return sizeof(Paced) * 9 / 8 + (reversed_ ? 6 * sizeof(double) : 0);
  }

  /// The places along an axis whose cells and ghosts have some of the box's, each with how many.
  std::vector<std::pair<int, int>> parts_along(int axis, const Box& box) const {
    const Grid& grid = problem_.grid;
    const int period = grid.shape[axis];
    const auto cells_before = [&](int cell) {
      const int beyond = cell - box.lo[axis];
      if (!grid.wraps(axis)) return std::clamp(beyond, 0, box.extent(axis));
      const int width = std::min(box.extent(axis), period);
      const int rest = (beyond % period + period) % period;
      return (beyond - rest) / period * width + std::min(rest, width);
    };
    std::vector<std::pair<int, int>> parts;
    for (int place = 0; const auto& [lo, hi] : padded_[axis]) {
      const int cells = cells_before(hi) - cells_before(lo);
      if (cells > 0) parts.emplace_back(place, cells);
      ++place;
    }
    return parts;
  }

  /// Calls visit(a block's index, the shape of its part of the box).
  void for_each_part(const Box& box, const auto& visit) const {
    const std::array parts{parts_along(0, box), parts_along(1, box), parts_along(2, box)};
    for (const auto& [x, along_x] : parts[0]) {
      for (const auto& [y, along_y] : parts[1]) {
        for (const auto& [z, along_z] : parts[2]) {
          const std::size_t i = index_of_[partition_.blocks().index({x, y, z})];
          if (i != none) visit(i, Index{along_x, along_y, along_z});
        }
      }
    }
  }

  const Problem& problem_;
  Partition partition_;
  int radius_;
  bool is_stencil_;
  bool reversed_;
  std::vector<std::size_t> index_of_;                       ///< By id, in Problem::blocks.
  std::array<std::vector<std::pair<int, int>>, 3> padded_;  ///< The ends of each place's ghosts.
  std::set<std::string_view> regions_;
  std::vector<BeatMemory> memory_;
  std::vector<BeatMemory> of_beat_;
  std::vector<std::uint64_t> most_of_a_beat_;
};

}  // namespace

std::uint64_t further_fields(const Problem& problem) {
  std::uint64_t count = 0;
  for (const Beat& beat : problem.beats) {
    if (beat.repolarisation) ++count;
    if (beat.states) count += beat.states->written.size() + beat.states->differentiated.size();
  }
  return count;
}

std::vector<BeatMemory> beat_memory(const Problem& problem, bool reversed) {
  Counter counter(problem, reversed);
  for (const Beat& beat : problem.beats) counter.add(beat);
  return counter.take();
}

}  // namespace adhex::model
