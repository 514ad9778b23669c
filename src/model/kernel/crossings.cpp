#include "model/kernel/crossings.hpp"

#include <algorithm>

namespace adhex::model {

TileCrossings::TileCrossings(const Pencils& pencils, int tile_rows)
    : pencils_(pencils),
      room_(std::make_unique_for_overwrite<Crossing[]>(tile_rows * pencils.per_plane() *
                                                       pencil_width)) {}

void TileCrossings::keep(int x, int step, const Crossing* end) {
  const Box& owned = pencils_.cells().owned();
  for (const Crossing* crossing = room(); crossing != end; ++crossing) {
    const Index cell = pencils_.cell({x, crossing->y, crossing->z});
    if (!owned.contains(cell)) continue;
    const auto index = static_cast<std::uint32_t>(owned.index(cell));
    found_.push_back({{index, step, crossing->before, crossing->after},
                      {index, step, crossing->before_change, crossing->after_change}});
  }
}

void FirstCrossings::start(const Box& owned, std::span<const Sample> sampled) {
  crossed_.assign(owned.size(), false);
  for (const Sample& sample : sampled) {
    if (sample.cell < crossed_.size()) crossed_[sample.cell] = true;
  }
}

void FirstCrossings::append(std::span<const TileCrossings> tiles, std::vector<Sample>& samples,
                            std::vector<Sample>* tangents) {
  std::vector<std::pair<std::uint64_t, const TileCrossings::Found*>> ordered;
  for (const TileCrossings& tile : tiles) {
    for (const TileCrossings::Found& found : tile.found()) {
      ordered.emplace_back(std::uint64_t{0U + found.sample.step} << 32 | found.sample.cell, &found);
    }
  }
  std::ranges::sort(ordered, [](const auto& a, const auto& b) { return a.first < b.first; });
  for (const auto& [order, found] : ordered) {
    if (crossed_[found->sample.cell]) continue;
    crossed_[found->sample.cell] = true;
    samples.push_back(found->sample);
    if (tangents != nullptr) tangents->push_back(found->tangent);
  }
}

}  // namespace adhex::model
