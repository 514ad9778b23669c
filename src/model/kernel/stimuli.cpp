#include "model/kernel/stimuli.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/exact_sum.hpp"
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
  cover.shrink_to_fit();
  return cover;
}

void Stimuli::set_regions(const Fields& padded) {
  regions_.clear();
  covers_.clear();
  paced_.clear();
  for (const Beat& beat : problem_.beats) {
    for (const Stimulus& stimulus : beat.stimuli) {
      if (stimulus.shape != Stimulus::Shape::region || regions_.contains(stimulus.region)) continue;
      const auto region = padded.find(stimulus.region);
      ADHEX_CHECK(region != padded.end() && region->second.size() == rows_.cells().padded_count());
      regions_[stimulus.region] = std::make_shared<const Cover>(cover(
          rows_.cells().padded(), [&](Index, std::size_t i) { return region->second[i] != 0; }));
    }
  }
  cells_parity_ = guarded_cells().actual_parity();
}

Stimuli::Cover Stimuli::cover_of_source(const Stimulus& source) {
  std::size_t first = paced_.size();
  Cover cells =
      cover(source.bounds(problem_.grid, rows_.cells().padded()), [&](Index cell, std::size_t) {
        const Paced paced = paced_at(source, problem_.grid.position(cell));
        if (paced.weight > 0) paced_.push_back(paced);
        return paced.weight > 0;
      });
  for (Stretch& stretch : cells) stretch.paced = std::exchange(first, first + stretch.z.size());
  return cells;
}

void Stimuli::start(int beat) {
  cells_parity_ ^= guarded_cells().actual_parity();
  covers_.clear();
  paced_.clear();
  const Box& padded = rows_.cells().padded();
  std::size_t number = first_number(problem_, beat);
  for (const Stimulus& stimulus : problem_.beats[beat].stimuli) {
    const auto covers = [&](Index cell, std::size_t) {
      return stimulus.covers(problem_.grid.position(cell));
    };
    auto cells = stimulus.shape == Stimulus::Shape::region
                     ? regions_.at(stimulus.region)
                     : std::make_shared<const Cover>(
                           stimulus.smooth ? cover_of_source(stimulus)
                                           : cover(stimulus.bounds(problem_.grid, padded), covers));
    if (!cells->empty()) covers_.push_back({&stimulus, std::move(cells), number});
    if (stimulus.smooth) number += source_numbers;
  }
  cells_parity_ ^= guarded_cells().actual_parity();
}

Guarded Stimuli::guarded_cells() const {
  Guarded cells{"stimuli", cells_parity_};
  for (const auto& [name, cover] : regions_) cells.add(*cover);
  for (const Covered& covered : covers_) {
    if (covered.stimulus->shape != Stimulus::Shape::region) cells.add(*covered.cells);
  }
  for (const Paced& paced : paced_) cells.add(std::span(&paced, 1));
  return cells;
}

void Stimuli::set_direction(Values direction) {
  direction_ = std::move(direction);
  direction_parity_ = guarded_direction().actual_parity();
}

Guarded Stimuli::guarded_direction() const {
  Guarded direction{"direction", direction_parity_};
  direction.add(direction_);
  return direction;
}

void Stimuli::set_sums(Values sums) {
  sums_ = std::move(sums);
  sums_parity_ = guarded_sums().actual_parity();
}

Guarded Stimuli::guarded_sums() const {
  Guarded sums{"sources", sums_parity_};
  sums.add(sums_);
  return sums;
}

std::span<const Stimuli::Stretch> Stimuli::within(const Covered& covered, const Slice& slice,
                                                  int step) {
  if (step < covered.stimulus->first_step || step >= covered.stimulus->end_step) return {};
  const auto from = [&](int row) {
    return std::ranges::lower_bound(*covered.cells, std::pair{slice.x, row}, {},
                                    [](const Stretch& s) {
                                      return std::pair{s.x, s.y};
                                    });
  };
  return {from(slice.rows.begin), from(slice.rows.end)};
}

/// Both rows begin at z = 0. `changes` may be null.
void Stimuli::add_source(const Covered& covered, const Stretch& stretch, int step, double* forcing,
                         double* changes) const {
  auto paced = paced_.begin() + static_cast<std::ptrdiff_t>(stretch.paced);
  for (int z = stretch.z.begin; z < stretch.z.end; ++z, ++paced) {
    const Course course = course_at(*covered.stimulus, paced->delay, step, problem_.dt);
    forcing[z] += paced->weight * course.amplitude;
    for (std::size_t i = 0; changes != nullptr && i < source_numbers; ++i) {
      changes[z] += direction_[covered.first_number + i] *
                    (paced->weight_slopes[i] * course.amplitude +
                     paced->weight * paced->onset_slopes[i] * course.slope);
    }
  }
}

void Stimuli::force(Slice& slice, int step, bool with_tangent) const {
  const std::size_t size = std::size_t{slice.places} * (with_tangent ? 2 : 1);
  const bool changes = with_tangent && !direction_.empty();
  double* forcing = nullptr;
  for (const Covered& covered : covers_) {
    for (const Stretch& stretch : within(covered, slice, step)) {
      if (forcing == nullptr) std::fill_n(forcing = scratch(Scratch::forcing, size), size, 0);
      double* row = forcing + (std::ptrdiff_t{stretch.y} * rows_.width() - slice.first_place);
      if (covered.stimulus->smooth) {
        add_source(covered, stretch, step, row, changes ? row + slice.places : nullptr);
        continue;
      }
      for (int z = stretch.z.begin; z < stretch.z.end; ++z) row[z] += covered.stimulus->amplitude;
    }
  }
  if (forcing == nullptr) return;
  const double dt = problem_.dt;
  for (double* line = forcing; line != forcing + size; line += line_width) {
    for (int lane = 0; lane < line_width; ++lane) line[lane] *= dt;
  }
  slice.forcing = forcing;
}

void Stimuli::gather(const Slice& slice, int step, const double* adjoint) {
  Parity changes = 0;
  for (const Covered& covered : covers_) {
    if (!covered.stimulus->smooth) continue;
    for (const Stretch& stretch : within(covered, slice, step)) {
      std::size_t i = stretch.paced;
      for (int z = stretch.z.begin; z < stretch.z.end; ++z, ++i) {
        const Course course = course_at(*covered.stimulus, paced_[i].delay, step, problem_.dt);
        const double pull = adjoint[rows_.offset({stretch.x, stretch.y, z})];
        replace(sums_[2 * i], sums_[2 * i] + pull * course.amplitude, changes);
        replace(sums_[2 * i + 1], sums_[2 * i + 1] + pull * course.slope, changes);
      }
    }
  }
  merge_into(sums_parity_, changes);
}

Values Stimuli::gradient(const Rates& rates) const {
  std::vector<ExactSum> total(first_number(problem_, static_cast<int>(problem_.beats.size())));
  for (const Covered& covered : covers_) {
    if (!covered.stimulus->smooth) continue;
    for (const Stretch& stretch : *covered.cells) {
      std::size_t i = stretch.paced;
      for (int z = stretch.z.begin; z < stretch.z.end; ++z, ++i) {
        const double rate = rates[rows_.offset({stretch.x, stretch.y, z})];
        if (rate == 0) continue;
        const Paced& paced = paced_[i];
        const double by_weight = sums_[2 * i] * problem_.dt / rate;
        const double by_onset = paced.weight * sums_[2 * i + 1] * problem_.dt / rate;
        for (std::size_t n = 0; n < source_numbers; ++n) {
          total[covered.first_number + n].add_product(by_weight, paced.weight_slopes[n]);
          total[covered.first_number + n].add_product(by_onset, paced.onset_slopes[n]);
        }
      }
    }
  }
  Values gradient(total.size());
  std::ranges::transform(total, gradient.begin(), &ExactSum::value);
  // The pass has had its last check.
  for (const Guarded& used : {guarded_sums(), guarded_cells(), rates.guarded()}) used.check();
  return gradient;
}

}  // namespace adhex::model
