#include "model/kernel/probes.hpp"

#include <algorithm>

#include "base/planted.hpp"

namespace adhex::model {

void merge_by_step(Round round, std::size_t sorted, std::vector<Sample>& list) {
  const auto middle = list.begin() + static_cast<std::ptrdiff_t>(sorted);
  const auto first =
      std::ranges::lower_bound(list.begin(), middle, round.first_step, {}, &Sample::step);
  std::ranges::inplace_merge(first, middle, list.end(), {}, &Sample::step);
}

void Probes::start(const Beat& beat) {
  receivers_ = Receivers(beat, rows_.cells(), [&](Index cell) {
    const Index local = rows_.local(cell);
    const std::size_t offset = rows_.offset(local);
    return Receivers::Place{static_cast<std::ptrdiff_t>(offset),
                            std::ptrdiff_t{local[0]} * rows_.rows() + local[1], rates_[offset]};
  });
}

Receivers::Ranks Probes::ranks_of(const Slice& slice) const {
  const std::ptrdiff_t plane = std::ptrdiff_t{slice.x} * rows_.rows();
  return {plane + slice.rows.begin, plane + slice.rows.end};
}

void Probes::note(int stage, Receivers::Ranks ranks) {
  for (std::size_t i = 0; i < fields_.size(); ++i) {
    if (fields_[i] != nullptr) receivers_.note(stage, fields_[i], ranks, noted_[i]);
  }
}

void Probes::begin(Round round, const double* voltage, const double* tangent) {
  fields_ = {voltage, tangent};
  note(round.steps, {0, 0});  // Makes room for every step.
  note(0, {});
}

void Probes::note(const Slice& slice) {
  if (receivers_.count() > 0) note(slice.step + 1, ranks_of(slice));
}

void Probes::finish(Round round, std::vector<Sample>& samples,
                    std::vector<Sample>* tangents) const {
  if (receivers_.count() == 0) return;
  const auto merge = [&](const Values& noted, std::vector<Sample>& list) {
    const std::size_t crossings = list.size();
    receivers_.read(round, noted, list);
    merge_by_step(round, crossings, list);
  };
  merge(noted_[0], samples);
  if (tangents != nullptr) merge(noted_[1], *tangents);
}

void Probes::take_seeds(std::span<const Sample> seeds) {
  if (receivers_.count() == 0) return;
  seeds_.clear();
  seeds_parity_ = 0;
  const std::uint64_t first = rows_.cells().owned().size();
  for (const Sample& seed : seeds) {
    if (seed.cell < first || seed.cell >= first + receivers_.count()) continue;
    seeds_.push_back(seed);
    for (const Parity word : std::bit_cast<std::array<Parity, 3>>(seed)) seeds_parity_ ^= word;
  }
  if (!seeds_.empty()) plant_flip("flip-in-a-receivers-seed", {&seeds_.front().before, 1});
}

void Probes::check_seeds() const {
  check_parity("seeds", parity_of(std::as_bytes(std::span(seeds_))) ^ seeds_parity_);
}

Parity Probes::seed(const Slice& slice, double* adjoint) const {
  return receivers_.count() > 0 ? receivers_.add(slice.step, seeds_, ranks_of(slice), adjoint) : 0;
}

}  // namespace adhex::model
