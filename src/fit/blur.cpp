#include "fit/blur.hpp"

#include <algorithm>
#include <cstring>

#include "base/numerics.hpp"
#include "base/planted.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"
#include "grid/places.hpp"

namespace adhex::fit {
namespace {

constexpr int implicit_steps = 4;
constexpr double accuracy = 2.5;

/// Every processor has vectors of 16 bytes.
using TwoCells = double __attribute__((vector_size(16)));
using TwoWords = Parity __attribute__((vector_size(16)));

}  // namespace

// An implicit step of diffusion over an area a adds 2 a to the variance along each axis.
Blurring::Blurring(const Blur& op, const Cells& cells, const Values& owned) : cells_(cells) {
  const Grid& grid = cells.grid();
  const double area = op.width * op.width / (2 * implicit_steps);
  for (int axis = 0; axis < 3; ++axis) {
    // In single precision, as the objective of a stored fit has it.
    const double h = grid.spacing[axis];
    if (!grid.thin(axis)) coupling_[axis] = static_cast<float>(area / (h * h));
  }
  pivot_ = 1 + area * neighbourhood(grid);
  sweeps_ = chebyshev_sweeps(1 / pivot_, accuracy);
  for (Box plane = cells.padded(); plane.lo[0] < cells.padded().hi[0]; ++plane.lo[0]) {
    plane.hi[0] = plane.lo[0] + 1;
    add_stretches(plane);
    planes_.push_back(stretches_.size());
  }
  tables_.add(stretches_);
  tables_.add(planes_);
  tables_.parity = tables_.actual_parity();
  solutions_ = {cells.pad(owned), Values(cells.padded_count())};
  source_.resize(cells.padded_count());
  parity_ = parity_of(std::as_bytes(std::span(owned)));
}

void Blurring::add_stretches(const Box& plane) {
  const Places own = places_seen(cells_, plane, 0, 0);
  std::array<Places, 6> beside;
  for (int side = 0; side < 6; ++side)
    beside.at(side) = places_seen(cells_, plane, side / 2, side % 2 == 1 ? 1 : -1);
  for (std::size_t i = 0; i < own.size(); ++i) {
    Stretch next{own[i], 1, {}};
    bool goes_on = i > 0;
    for (std::size_t side = 0; side < 6; ++side) {
      const std::uint32_t place = beside[side][i];
      const auto distance =
          place == beyond_the_tissue ? 0 : static_cast<std::int32_t>(place - own[i]);
      next.to_neighbours[side] = distance;
      goes_on = goes_on && distance == stretches_.back().to_neighbours[side];
    }
    goes_on ? void(++stretches_.back().count) : stretches_.push_back(next);
  }
}

/// A round ends with its step, since the next one's source needs all its ghosts.
int Blurring::sweeps_in_round() const {
  const auto count = static_cast<int>(sweeps_.size());
  return swept_ == implicit_steps * count ? 0 : std::min(cells_.depth(), count - swept_ % count);
}

// The earlier solution is read only at a cell's own place, and not by a step's first sweep.
std::span<Values> Blurring::stale() {
  const int sweeps = sweeps_in_round();
  return std::span(solutions_).first(std::min(sweeps, swept_ % sweeps_.size() == 0 ? 1 : 2));
}

// Each sweep keeps one plane behind the one before it, and spoils one more layer of ghosts.
void Blurring::sweep() {
  const FlushSubnormals flush;
  const std::size_t first = swept_ % sweeps_.size();
  if (first == 0) {
    Parity changes = 0;
    for (std::size_t i = 0; i < source_.size(); ++i) replace(source_[i], solutions_[0][i], changes);
    parity_ ^= changes;
  }
  for (Values* values : {&source_, &solutions_.front(), &solutions_.back()})
    plant_flip("flip-in-a-blur", *values);
  const std::size_t sweeps = sweeps_in_round();
  const std::size_t planes = planes_.size() - 1;
  for (std::size_t front = 0; front < planes + sweeps; ++front) {
    for (std::size_t s = 0; s < sweeps; ++s) {
      if (front < s || front - s >= planes) continue;
      sweep_plane(sweeps_[first + s], front - s, solutions_.at(s % 2), solutions_.at(1 - s % 2));
    }
  }
  if (sweeps % 2 == 1) std::swap(solutions_[0], solutions_[1]);
  swept_ += static_cast<int>(sweeps);
}

/// It overwrites `before` with the next solution.
void Blurring::sweep_plane(const Sweep& by, std::size_t plane, const Values& now, Values& before) {
  const double gain = by.gain / pivot_;
  const double diagonal = 1 + 2 * (coupling_[0] + coupling_[1] + coupling_[2]);
  const double of_own = 1 + by.momentum - gain * diagonal;
  const double of_earlier = -by.momentum;
  const Point of_neighbours{gain * coupling_[0], gain * coupling_[1], gain * coupling_[2]};
  const bool has_momentum = by.momentum != 0;
  TwoWords changes{};
  // A flipped bit in the tables is found only after they have been used.
  const std::size_t end = std::min(planes_[plane + 1], stretches_.size());
  for (std::size_t place = planes_[plane]; place < end; ++place) {
    const Stretch& stretch = stretches_[place];
    const std::size_t count = std::min<std::size_t>(stretch.count, now.size());
    const auto start = [&](std::int64_t distance) {
      return std::min<std::size_t>(stretch.first + distance, now.size() - count);
    };
    const auto beside = [&](int side) { return &now[start(stretch.to_neighbours[side])]; };
    const std::array sides{beside(0), beside(1), beside(2), beside(3), beside(4), beside(5)};
    const double* const own = &now[start(0)];
    const double* const source = &source_[start(0)];
    double* const next = &before[start(0)];
    const auto update = [&]<class Lanes>(Lanes /*type*/, std::size_t i) {
      const auto at = [&](const double* values) {
        Lanes lanes;
        std::memcpy(&lanes, values + i, sizeof lanes);
        return lanes;
      };
      const Lanes flowing = of_neighbours[0] * (at(sides[0]) + at(sides[1])) +
                            of_neighbours[1] * (at(sides[2]) + at(sides[3])) +
                            of_neighbours[2] * (at(sides[4]) + at(sides[5]));
      // Without momentum the earlier solution is of another step, and may not be finite.
      const Lanes earlier = has_momentum ? at(next) : at(own);
      const Lanes sum = of_own * at(own) + of_earlier * earlier + gain * at(source) + flowing;
      changes ^=
          std::bit_cast<TwoWords>(TwoCells{sum}) ^ std::bit_cast<TwoWords>(TwoCells{at(next)});
      std::memcpy(next + i, &sum, sizeof sum);
    };
    std::size_t i = 0;
    for (; i + 2 <= count; i += 2) update(TwoCells{}, i);
    if (i < count) update(0.0, i);
  }
  parity_ ^= changes[0] ^ changes[1];
}

Values Blurring::result() const {
  tables_.check();
  model::Guarded vectors{"vectors of a blur", parity_};
  for (const Values* values : {&source_, &solutions_.front(), &solutions_.back()})
    vectors.add(*values);
  vectors.check();
  return cells_.unpad(solutions_[0]);
}

}  // namespace adhex::fit
