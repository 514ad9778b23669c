#include "setup/doubts/thin.hpp"
#include "setup/doubts/tissue.hpp"

namespace adhex::setup {
namespace {

/// A scar's cell is lost if each of its elements conducts this many times better than it.
constexpr double contrast = 10;
constexpr std::size_t shortest_line = 4;
constexpr double most_scattered_share = 0.01;
/// mm^2/ms: the least diffusivities of working muscle, along and across its fibres.
constexpr double least_along = 0.05;
constexpr double least_across = 0.01;

class Scars {
 public:
  Scars(const Cells& cells, const Values& conductivity) : cells_(cells), values_(conductivity) {}

  bool is_lost(Index cell) const {
    bool lost = true;
    element_corners.for_each([&](Index corner) {
      const Index element = held(cell - corner);
      if (!lost || !cells_.padded().contains(element) || !cells_.element_active(element)) return;
      double sum = 0;
      element_corners.for_each([&](Index other) { sum += at(element + other); });
      lost = sum / 8 > contrast * at(cell);
    });
    return lost;
  }

  int scar_around(Index cell) const {
    int count = 0;
    neighbourhood.for_each([&](Index offset) {
      if (cells_.simulated(held(cell + offset)) && at(cell + offset) < contrast * at(cell)) ++count;
    });
    return count;
  }

 private:
  /// A thin axis has no ghosts.
  Index held(Index cell) const {
    for (int axis = 0; axis < 3; ++axis) {
      if (cells_.grid().thin(axis)) cell[axis] = 0;
    }
    return cell;
  }
  double at(Index cell) const { return values_[cells_.padded_index(held(cell))]; }

  const Cells& cells_;
  const Values& values_;
};

Islands islands_of(const std::vector<LostScar>& lost, const Grid& grid) {
  std::vector<CellRun> runs;
  for (const LostScar& scar : lost) append_cell(runs, scar.cell);
  return {grid, std::move(runs)};
}

}  // namespace

std::vector<LostScar> find_lost_scar(const Cells& cells, const Values& conductivity) {
  std::vector<LostScar> lost;
  const auto [least, most] = std::ranges::minmax(conductivity);
  if (most <= contrast * least) return lost;
  const Scars scars(cells, conductivity);
  cells.for_each(cells.owned(), [&, best = most](Index cell, std::size_t) {
    if (best > contrast * conductivity[cells.padded_index(cell)] && scars.is_lost(cell)) {
      lost.push_back({cell, scars.scar_around(cell)});
    }
  });
  return lost;
}

bool conducts_as_muscle(const Values& parameters, const std::string& conductivity) {
  return conductivity == "sigma_l" ? diffusivity_of(parameters, at_sigma_l) >= least_along
                                   : diffusivity_of(parameters, at_sigma_t) >= least_across;
}

std::optional<Doubt> doubt_thin_scar(std::vector<LostScar> lost, const Grid& grid,
                                     std::uint64_t simulated, const std::string& parameter) {
  const Islands all = islands_of(lost, grid);
  std::erase_if(lost, [&](const LostScar& scar) {
    int lost_around = 0;
    neighbourhood.for_each(
        [&](Index offset) { lost_around += all.at(scar.cell + offset) ? 1 : 0; });
    return lost_around < scar.scar_around;
  });
  if (lost.empty()) return std::nullopt;
  const auto parts = islands_of(lost, grid).cells();
  const auto& longest = *std::ranges::max_element(parts, {}, &std::vector<Index>::size);
  const double share = static_cast<double>(lost.size()) / static_cast<double>(simulated);
  if (longest.size() < shortest_line && share <= most_scattered_share) return std::nullopt;
  return Doubt{"thin-tissue",
               fmt::format("{}: {} cells of scar, as {}, lie too thin to block a front, since an "
                           "element conducts with the mean of its corners",
                           parameter, lost.size(), describe(grid, longest[longest.size() / 2])),
               "Cut the scar out of the mask, or make it at least two cells thick"};
}

}  // namespace adhex::setup
