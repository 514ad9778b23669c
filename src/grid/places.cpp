#include "grid/places.hpp"

#include <numeric>
#include <span>

#include "base/error.hpp"

namespace adhex {
namespace {

void follow_run(const Cells& cells, const CellRun& run, int axis, int steps,
                std::span<std::uint32_t> places) {
  if (steps == 0) return std::iota(places.begin(), places.end(), cells.padded_index(run.first));
  const int step = steps < 0 ? -1 : 1;
  Index first = run.first;
  first[axis] += step;
  cells.for_each_run({first, first + Index{1, 1, run.count}}, [&](const CellRun& part) {
    follow_run(cells, part, axis, steps - step,
               places.subspan(part.first[2] - first[2], part.count));
  });
}

}  // namespace

Places places_seen(const Cells& cells, const Box& box, int axis, int steps) {
  ADHEX_CHECK(cells.padded_count() < beyond_the_tissue);
  Places places;
  places.reserve(cells.padded_count());
  cells.for_each_run(box, [&](const CellRun& run) {
    places.resize(places.size() + run.count, beyond_the_tissue);
    follow_run(cells, run, axis, steps, std::span(places).last(run.count));
  });
  return places;
}

}  // namespace adhex
