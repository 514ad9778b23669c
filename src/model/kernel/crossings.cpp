#include "model/kernel/crossings.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/recycling.hpp"

namespace adhex::model {

StripCrossings::StripCrossings(const Rows& rows, std::size_t most_lines)
    : rows_(rows),
      room_(std::allocate_shared_for_overwrite<Crossing[]>(Recycling<Crossing>(),
                                                           most_lines * line_width)) {}

void StripCrossings::keep(int x, int step, const Crossing* end) {
  const Box& owned = rows_.cells().owned();
  for (const Crossing* crossing = room(); crossing != end; ++crossing) {
    const auto [y, z] = std::div(std::int64_t{crossing->place}, std::int64_t{rows_.width()});
    const Index cell = rows_.cell({x, static_cast<int>(y), static_cast<int>(z)});
    if (!owned.contains(cell)) continue;
    const auto index = static_cast<std::uint32_t>(owned.index(cell));
    found_.push_back({{index, step, crossing->before, crossing->after},
                      {index, step, crossing->before_change, crossing->after_change}});
  }
}

void FirstCrossings::start(const Box& owned, std::span<const Sample> sampled) {
  crossed_.assign((owned.size() + 63) / 64, 0);
  parity_ = 0;
  for (const Sample& sample : sampled) {
    if (sample.cell < static_cast<std::uint64_t>(owned.size())) note(sample.cell);
  }
}

bool FirstCrossings::note(std::uint32_t cell) {
  const std::uint64_t fresh = ~crossed_[cell / 64] & std::uint64_t{1} << cell % 64;
  crossed_[cell / 64] ^= fresh;
  parity_ ^= fresh;
  return fresh != 0;
}

Guarded FirstCrossings::guarded() const {
  Guarded flags{"crossings", parity_};
  flags.add(crossed_);
  return flags;
}

void FirstCrossings::append(std::span<const StripCrossings> strips, std::vector<Sample>& samples,
                            std::vector<Sample>* tangents) {
  std::vector<std::pair<std::uint64_t, const StripCrossings::Found*>> ordered;
  for (const StripCrossings& strip : strips) {
    for (const StripCrossings::Found& found : strip.found()) {
      ordered.emplace_back(std::uint64_t{0U + found.sample.step} << 32 | found.sample.cell, &found);
    }
  }
  std::ranges::sort(ordered, [](const auto& a, const auto& b) { return a.first < b.first; });
  for (const auto& [order, found] : ordered) {
    if (!note(found->sample.cell)) continue;
    samples.push_back(found->sample);
    if (tangents != nullptr) tangents->push_back(found->tangent);
  }
}

}  // namespace adhex::model
