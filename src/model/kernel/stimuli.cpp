#include "model/kernel/stimuli.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/scratch.hpp"

namespace adhex::model {

// Only thin axes change places, so C order is also the order of local coordinates.
Stimuli::Cover Stimuli::cover(const Box& box, const auto& covers) const {
  Cover cover;
  rows_.cells().for_each(box, [&](Index cell, std::size_t i) {
    if (!covers(cell, i)) return;
    const auto [x, y, z] = rows_.local(cell);
    if (cover.empty() || cover.back().x != x || cover.back().y != y || cover.back().z.end != z) {
      cover.push_back({x, y, {z, z}});
    }
    ++cover.back().z.end;
  });
  return cover;
}

void Stimuli::set_regions(const Fields& padded) {
  regions_.clear();
  for (const Beat& beat : problem_.beats) {
    for (const Stimulus& stimulus : beat.stimuli) {
      if (stimulus.shape != Stimulus::Shape::region || regions_.contains(stimulus.region)) continue;
      const auto region = padded.find(stimulus.region);
      ADHEX_CHECK(region != padded.end() && region->second.size() == rows_.cells().padded_count());
      regions_[stimulus.region] = cover(
          rows_.cells().padded(), [&](Index, std::size_t i) { return region->second[i] != 0; });
    }
  }
}

void Stimuli::start(int beat) {
  covers_.clear();
  const Box& padded = rows_.cells().padded();
  for (const Stimulus& stimulus : problem_.beats[beat].stimuli) {
    const auto covers = [&](Index cell, std::size_t) {
      return stimulus.covers(problem_.grid.position(cell));
    };
    Cover cells = stimulus.shape == Stimulus::Shape::region
                      ? regions_.at(stimulus.region)
                      : cover(stimulus.bounds(problem_.grid, padded), covers);
    if (!cells.empty()) covers_.emplace_back(&stimulus, std::move(cells));
  }
}

void Stimuli::force(Slice& slice, int step) const {
  const std::size_t size = slice.places;
  double* forcing = nullptr;
  for (const auto& [stimulus, cover] : covers_) {
    if (step < stimulus->first_step || step >= stimulus->end_step) continue;
    auto stretch = std::ranges::lower_bound(cover, std::pair{slice.x, slice.rows.begin}, {},
                                            [](const Stretch& s) {
                                              return std::pair{s.x, s.y};
                                            });
    for (; stretch != cover.end() && stretch->x == slice.x && stretch->y < slice.rows.end;
         ++stretch) {
      if (forcing == nullptr) std::fill_n(forcing = scratch(Scratch::forcing, size), size, 0);
      double* row = forcing + (std::ptrdiff_t{stretch->y} * rows_.width() - slice.first_place);
      for (int z = stretch->z.begin; z < stretch->z.end; ++z) row[z] += stimulus->amplitude;
    }
  }
  if (forcing == nullptr) return;
  const double dt = problem_.dt;
  for (double* line = forcing; line != forcing + size; line += line_width) {
    for (int lane = 0; lane < line_width; ++lane) line[lane] *= dt;
  }
  slice.forcing = forcing;
}

}  // namespace adhex::model
