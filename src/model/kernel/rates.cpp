#include "model/kernel/rates.hpp"

#include <unordered_map>

#include "model/tissue.hpp"

namespace adhex::model {
namespace {

constexpr int corner_bits = 4;

/// For each line, the Cells::corners() of its lanes.
std::vector<std::uint32_t> packed_corners(const Rows& rows) {
  std::vector<std::uint32_t> lines(rows.size() / line_width);
  rows.for_each_segment([&](const Segment& segment) {
    std::uint32_t packed = 0;
    for (int i = 0; i < segment.count; ++i) {
      packed |= (0U + rows.cells().corners(segment.first + Index{0, 0, i})) << corner_bits * i;
    }
    lines[segment.offset / line_width] |= packed << corner_bits * (segment.offset % line_width);
  });
  return lines;
}

}  // namespace

double thin_factor(const Grid& grid) {
  return (grid.thin(0) ? 2 : 1) * (grid.thin(1) ? 2 : 1) * (grid.thin(2) ? 2 : 1);
}

Rates::Rates(const Rows& rows, double dt) : places_(packed_corners(rows)) {
  const double factor = thin_factor(rows.cells().grid());
  std::unordered_map<std::uint32_t, std::uint32_t> known;
  for (std::uint32_t& line : places_) {
    const auto [entry, is_new] = known.try_emplace(line, distinct_.size() * line_width);
    if (is_new) {
      for (double& rate : distinct_.emplace_back().lanes) {
        const int corners = static_cast<int>(line % (1 << corner_bits));
        rate = corners == 0 ? 0 : diffusion_rate(dt, corners) * factor;
        line >>= corner_bits;
      }
    }
    line = entry->second;
  }
  parity_ = guarded().actual_parity();
}

Guarded Rates::guarded() const {
  Guarded tables{"masses", parity_};
  tables.add(distinct_);
  tables.add(places_);
  return tables;
}

}  // namespace adhex::model
