#include "model/kernel/pencils.hpp"

#include <algorithm>

#include "model/tissue.hpp"

namespace adhex::model {
namespace {

/// Arrays that follow each other must not start at the same place in a 4 KiB page, where the
/// processor would take loads from one for dependent on stores to the other.
std::size_t staggered(std::size_t lines) {
  constexpr std::size_t page = 64;
  constexpr std::size_t stagger = 27;
  return lines < page * page ? lines : lines + (page + stagger - lines % page) % page;
}

/// Points `offset` at the first of `neighbours` that `run` meets, and ends `run` at the second.
void link(Run& run, std::ptrdiff_t& offset, std::span<const Run> neighbours) {
  const auto first =
      std::ranges::find_if(neighbours, [&](const Run& other) { return other.y_end > run.y_begin; });
  if (first == neighbours.end() || first->y_begin >= run.y_end) return;
  offset = first->here;
  if (first + 1 != neighbours.end()) run.y_end = std::min(run.y_end, (first + 1)->y_begin);
}

}  // namespace

Pencils::Pencils(const Cells& cells)
    : cells_(cells), axes_(kernel_axes(cells.grid())), shape_(local(cells.padded().hi)) {
  place_runs();
  link_runs();
}

void Pencils::place_runs() {
  const Box lines{{}, {planes(), per_plane(), rows()}};
  std::vector<std::uint8_t> stored(lines.size());
  cells_.for_each_run(cells_.padded(), [&](const CellRun& run) {
    const auto [x, y, z] = local(run.first);
    for (int number = z / pencil_width; number * pencil_width < z + run.count; ++number) {
      stored[lines.index({x, number, y})] = 1;
    }
  });
  // Reads of a neighbour that is not stored stray by at most a pencil's length.
  const std::ptrdiff_t margin = rows() + 1;
  std::ptrdiff_t used = margin;
  for (int pencil = 0; pencil < planes() * per_plane(); ++pencil) {
    starts_.push_back(runs_.size());
    const std::uint8_t* row = &stored[static_cast<std::size_t>(pencil) * rows()];
    for (int end = 0;;) {
      const int begin = std::find(row + end, row + rows(), 1) - row;
      end = std::find(row + begin, row + rows(), 0) - row;
      if (begin == end) break;
      runs_.push_back({pencil % per_plane(), begin, end, false, (used - begin) * pencil_width});
      used += end - begin;
    }
  }
  starts_.push_back(runs_.size());
  size_ = staggered(used + margin) * pencil_width;
}

void Pencils::link_runs() {
  std::vector<Run> linked;
  std::vector<std::uint32_t> starts;
  for (int x = 0; x < planes(); ++x) {
    for (int number = 0; number < per_plane(); ++number) {
      starts.push_back(linked.size());
      for (const Run& run : pencil(x, number)) append_linked(x, run, linked);
    }
  }
  starts.push_back(linked.size());
  runs_ = std::move(linked);
  starts_ = std::move(starts);
}

// A missing neighbour is the run itself, which is also what a thin axis needs.
void Pencils::append_linked(int x, Run run, std::vector<Run>& linked) const {
  for (const int end = run.y_end; run.y_begin < end;) {
    run.y_end = end;
    run.next_x = run.next_z = run.here;
    link(run, run.next_x, pencil(x + 1, run.pencil));
    link(run, run.next_z, pencil(x, run.pencil + 1));
    run.next_xz = run.next_z;
    link(run, run.next_xz, pencil(x + 1, run.pencil + 1));
    linked.push_back(run);
    run.y_begin = run.y_end;
    run.continues = true;
  }
}

std::span<const Run> Pencils::pencil(int x, int number) const {
  if (x >= planes() || number >= per_plane()) return {};
  const std::uint32_t* start = &starts_[x * per_plane() + number];
  return {runs_.data() + start[0], runs_.data() + start[1]};
}

std::uint64_t Pencils::computed_cells() const {
  Box counted = local(cells_.owned());
  if (counted.hi[2] == shape_[2]) counted.hi[2] = per_plane() * pencil_width;
  std::uint64_t count = 0;
  for (int x = 0; x < planes(); ++x) {
    for (const Run& run : plane(x)) {
      const int z = run.pencil * pencil_width;
      count +=
          counted.intersect({{x, run.y_begin, z}, {x + 1, run.y_end, z + pencil_width}}).size();
    }
  }
  return count;
}

}  // namespace adhex::model
