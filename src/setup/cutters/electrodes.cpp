#include "setup/cutters/electrodes.hpp"

#include <algorithm>
#include <cmath>

#include "formats/arrays/elements.hpp"
#include "formats/arrays/unit.hpp"
#include "formats/blame.hpp"
#include "formats/inputs/headings.hpp"
#include "formats/inputs/side_values.hpp"
#include "formats/limits.hpp"
#include "formats/parallel.hpp"
#include "setup/cutters/fitted_points.hpp"
#include "setup/cutters/pixel_centres.hpp"

namespace adhex::setup {
namespace {

/// mm. A smaller move is rounding.
constexpr double no_move = 1e-9;

struct Spot {
  Index element;
  Point fraction;
  double distance;
};

class Locator {
 public:
  Locator(const Grid& grid, const std::optional<Field>& mask) : grid_(grid), mask_(mask) {}

  std::optional<Spot> nearest(const Point& position, double reach) const {
    reach += no_move;
    for (double radius = no_move;; radius = std::max(2 * radius, std::ranges::min(grid_.spacing))) {
      const auto spot = nearest_within(position, std::min(radius, reach));
      if (spot || radius >= reach) return spot;
    }
  }

 private:
  double in_cells(const Point& position, int axis) const {
    return (position[axis] - grid_.origin[axis]) / grid_.spacing[axis];
  }

  Box elements_near(const Point& position, double radius) const {
    Box box;
    for (int axis = 0; axis < 3; ++axis) {
      const double elements = grid_.shape[axis] - (grid_.wraps(axis) ? 0 : 1);
      // Without a mask the nearest element is known, and only its distance is in doubt.
      const double cells = mask_ ? radius / grid_.spacing[axis] : 0;
      const auto element = [&](double shift) {
        const double place = std::floor(in_cells(position, axis) + shift);
        return static_cast<int>(std::clamp(place, 0.0, elements - 1));
      };
      box.lo[axis] = element(-cells);
      box.hi[axis] = element(cells) + 1;
    }
    return box;
  }

  Spot spot_in(const Index& element, const Point& position) const {
    Spot spot{element, {}, 0};
    Point gap{};
    for (int axis = 0; axis < 3; ++axis) {
      const double offset = in_cells(position, axis) - element[axis];
      spot.fraction[axis] = std::clamp(offset, 0.0, 1.0);
      gap[axis] = (offset - spot.fraction[axis]) * grid_.spacing[axis];
      if (grid_.thin(axis)) spot.fraction[axis] = 0;
    }
    spot.distance = std::sqrt(squared_distance(gap, {}));
    return spot;
  }

  std::optional<Spot> nearest_within(const Point& position, double radius) const {
    const Box elements = elements_near(position, radius);
    const Box corners{elements.lo, elements.hi + Index{1, 1, 1}};
    const Values tissue = mask_ ? mask_->read(corners) : Values(corners.size(), 1.0);
    std::optional<Spot> best;
    elements.for_each([&](Index element) {
      if (!is_set(tissue[corners.index(element)])) return;
      const Spot spot = spot_in(element, position);
      if (spot.distance > radius || (best && spot.distance >= best->distance)) return;
      bool active = true;
      element_corners.for_each([&](Index corner) {
        active = active && is_set(tissue[corners.index(element + corner)]);
      });
      if (active) best = spot;
    });
    return best;
  }

  const Grid& grid_;
  const std::optional<Field>& mask_;
};

/// The same place inside the grid, for a position that is up to one period beyond a seam.
std::optional<Point> image_across_seams(const Grid& grid, const Point& position) {
  Point image = position;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.periodic[axis] || grid.thin(axis)) continue;
    const double period = grid.shape[axis] * grid.spacing[axis];
    const double from_middle = position[axis] - grid.origin[axis] - period / 2;
    if (std::abs(from_middle) > 1.5 * period) return std::nullopt;
    // Rounded coordinates may lie just outside, and are then hardly moved.
    if (std::abs(from_middle) <= period / 2 + grid.spacing[axis] / 100) continue;
    image[axis] -= std::copysign(period, from_middle);
  }
  return image == position ? std::nullopt : std::optional(image);
}

/// Names the seam or the unit that would bring a far electrode into the grid.
std::string hint_on_units(const Grid& grid, const Point& position) {
  if (const auto image = image_across_seams(grid, position)) {
    return fmt::format("; positions do not wrap round a periodic axis, so give it as {}",
                       describe(*image));
  }
  for (const auto& [unit, to_mm] :
       {std::pair{"micrometres", 1e-3}, {"cm", 10.0}, {"metres", 1e3}}) {
    bool inside = to_mm > 1 || squared_distance(position, {}) > 500 * 500;
    for (int axis = 0; axis < 3; ++axis) {
      const double cell = (position[axis] * to_mm - grid.origin[axis]) / grid.spacing[axis];
      inside = inside && cell > -1 && cell < grid.shape[axis];
    }
    if (inside) return fmt::format("; positions are in mm, and these may be in {}", unit);
  }
  return {};
}

struct Recording {
  std::int32_t number;
  Point position;
  double time;
  double weight;
};

void check(const Recording& recording) {
  const auto& [number, position, time, weight] = recording;
  if (!std::isfinite(squared_distance(position, {}))) {
    bad_input("electrode {} has a time but no position: {}", number + 1, describe(position));
  }
  if (!std::isfinite(weight) || weight < 0) {
    bad_input("electrode {} has the weight {}; it must be 0 or more", number + 1, weight);
  }
}

/// Without a header, nothing else would show that each column is one place to the right.
void refuse_row_numbers(const Values& values, std::size_t width) {
  const std::size_t rows = values.size() / width;
  bool numbered = rows >= 5 && values[0] == std::floor(values[0]);
  bool on_a_line = true;
  for (std::size_t row = 0; row < rows && numbered; ++row) {
    numbered = values[row * width] == values[0] + static_cast<double>(row);
    on_a_line =
        on_a_line && values[row * width + 1] == values[1] && values[row * width + 2] == values[2];
  }
  if (numbered && !on_a_line) {
    bad_input(
        "its first column may number the rows; remove it, or add a header such as "
        "x,y,z,lat,weight");
  }
}

std::vector<Recording> recordings(const ArrayPtr& listed) {
  const ArrayPtr& table = listed->trimmed ? listed->trimmed : listed;
  const Shape& shape = table->view.shape;
  if (table->electrodes && shape[1] == 3) {
    bad_input("it has no column \"lat\": electrodes need x, y, z and lat");
  }
  if (!may_be_electrodes(*table)) {
    bad_input("it has the shape {}, but electrodes are rows of x, y, z, lat and perhaps weight",
              to_string(shape));
  }
  if (listed->unknown_headings) {
    bad_input("its header does not say which column is which; call them x, y, z, lat and weight");
  }
  if (shape[0] > most_electrodes)
    bad_input("it is past the limit of {} electrodes", most_electrodes);
  const Box cells{{}, {static_cast<int>(shape[0]), static_cast<int>(shape[1]), 1}};
  Values values(cells.size());
  if (const auto volume = Volume::of(table, cells.hi, 1)) volume->read(cells, cells, values.data());
  if (!table->electrodes && shape[1] == 5) refuse_row_numbers(values, shape[1]);
  std::vector<Recording> found;
  for (std::int32_t i = 0; i < shape[0]; ++i) {
    const double* row = &values[i * shape[1]];
    if (is_missing_time(row[3])) continue;
    found.push_back({i, {row[0], row[1], row[2]}, row[3], shape[1] == 5 ? row[4] : 1});
    check(found.back());
  }
  return found;
}

/// number(i) is the place in the user's list of the one that made the i-th move.
std::string note_on_moves(std::string_view what, Values moves, const auto& number) {
  const std::size_t count = moves.size();
  const auto farthest = number(std::ranges::max_element(moves) - moves.begin()) + 1;
  std::erase_if(moves, [](double distance) { return distance <= no_move; });
  if (moves.empty()) return {};
  std::ranges::sort(moves);
  return fmt::format(
      "{} of {} {}s were moved onto the tissue, by a median of {:.3g} mm and at most "
      "{:.3g} mm ({} {})",
      moves.size(), count, what, moves[moves.size() / 2], moves.back(), what, farthest);
}

ElectrodesByBlock by_block(PlacedElectrodes placed, const Partition& partition) {
  ElectrodesByBlock found{std::move(placed), {}};
  for (const model::Electrode& electrode : found.placed.electrodes)
    found.lists[partition.block_at(partition.place_of(electrode.element))].push_back(electrode);
  return found;
}

}  // namespace

bool may_be_electrodes(const Array& array) {
  const Shape& shape = (array.trimmed ? *array.trimmed : array).view.shape;
  return !array.affine && shape.size() == 2 && (shape[1] == 4 || shape[1] == 5);
}

std::vector<std::array<double, 4>> timed_points(const ArrayPtr& listed) {
  const ArrayPtr table = in_order_of_axes(
      std::make_shared<Array>(without_flagged(listed->trimmed ? *listed->trimmed : *listed)));
  const Shape& shape = table->view.shape;
  if (shape.size() != 2 || shape[1] < 3 || shape[1] > 5) {
    bad_input("it has the shape {}, and not rows of x, y, z and time", to_string(shape));
  }
  if (listed->unknown_headings || !table->headings.empty() || !listed->gaps.mixed_units.empty()) {
    bad_input("its header does not say which column is which; call them x, y, z and lat");
  }
  if (!listed->gaps.cut_off.empty()) {
    bad_input("it seems to be cut off: {}; if it is whole, end its last line",
              listed->gaps.cut_off);
  }
  const Values values = all_values(*table);
  const std::size_t width = shape[1];
  if (!table->electrodes && width > 3) refuse_row_numbers(values, width);
  const UnitChange to_mm = unit_change(listed->description.unit, "mm");
  std::vector<std::array<double, 4>> points;
  for (std::size_t i = 0; i < values.size(); i += width) {
    const bool timed = width > 3 && !is_missing_time(values[i + 3]);
    points.push_back({to_mm(values[i]), to_mm(values[i + 1]), to_mm(values[i + 2]),
                      timed ? values[i + 3] : NAN});
  }
  return points;
}

PlacedElectrodes place_electrodes(const ArrayPtr& table, const Grid& grid,
                                  const std::optional<Field>& mask, double reach, int threads) {
  const std::vector<Recording> recorded = recordings(table);
  if (recorded.empty()) bad_input("no electrode has a time");
  const Locator locator(grid, mask);
  std::vector<model::Electrode> placed(recorded.size());
  Values moves(recorded.size());
  std::vector<Point> given(recorded.size());
  parallel_for(recorded.size(), threads, [&](std::size_t i) {
    const auto& [number, position, time, weight] = recorded[i];
    const auto spot = locator.nearest(position, reach);
    if (!spot) {
      bad_input(
          "electrode {} at {} is more than electrode_reach = {} mm from the tissue; the grid "
          "spans {}{}",
          number + 1, describe(position), reach, describe_extent(grid),
          hint_on_units(grid, position));
    }
    placed[i] = {spot->element, number, spot->fraction, time, weight};
    moves[i] = spot->distance;
    given[i] = position;
  });
  return {std::move(placed),
          note_on_moves("electrode", moves, [&](auto i) { return recorded[i].number; }),
          {std::move(given), moves}};
}

void weigh_seams(const std::vector<Point>& given, const Grid& grid, const Reporter& reporter) {
  for (const Point& position : given) {
    const auto image = image_across_seams(grid, position);
    if (!image) continue;
    return reporter.doubt({"moved-electrodes",
                           fmt::format("the point {} lies beyond a periodic seam; it would be "
                                       "moved to the grid's edge, and not wrapped to {}",
                                       describe(position), describe(*image)),
                           "Give each position within the grid's period"});
  }
}

PlacedReceivers place_receivers(const std::vector<Point>& positions, const Grid& grid,
                                const std::optional<Field>& mask, double reach) {
  const Locator locator(grid, mask);
  std::vector<model::Receiver> placed;
  Values moves;
  for (const Point& position : positions) {
    if (!std::isfinite(squared_distance(position, {}))) {
      bad_input("receiver {} has no position: {}", placed.size() + 1, describe(position));
    }
    const auto spot = locator.nearest(position, reach);
    if (!spot) {
      bad_input("receiver {} at {} lies {}outside the simulated cells; the grid spans {}{}",
                placed.size() + 1, describe(position),
                reach > 0 ? fmt::format("more than electrode_reach = {} mm ", reach) : "",
                describe_extent(grid), hint_on_units(grid, position));
    }
    placed.push_back({spot->element, spot->fraction});
    moves.push_back(spot->distance);
  }
  return {std::move(placed), note_on_moves("receiver", moves, std::identity()), {positions, moves}};
}

bool holds_electrodes(const ArrayPtr& array, const Grid& grid) {
  return array &&
         (array->electrodes || (may_be_electrodes(*array) && !Volume::of(array, grid.shape, 1)));
}

ElectrodesByBlock read_electrodes(const FieldSpec& spec, ArrayShelf& shelf,
                                  const Partition& partition, const std::optional<Field>& mask,
                                  double reach, int threads) {
  const ArrayPtr table = shelf.get(spec);
  PlacedElectrodes placed;
  blaming(describe(spec), [&] {
    placed = place_electrodes(table, partition.grid, mask, reach, threads);
    weigh_seams(placed.moves.given, partition.grid, shelf.reporter_for(spec));
  });
  return by_block(std::move(placed), partition);
}

ElectrodesByBlock pixels_as_electrodes(const Field& map, const std::optional<Field>& weights,
                                       const Partition& partition, const std::optional<Field>& mask,
                                       int threads) {
  const Grid& grid = partition.grid;
  const Locator locator(grid, mask);
  std::vector<std::vector<model::Centre>> parts(partition.blocks().size());
  parallel_for(parts.size(), threads, [&](std::size_t block) {
    const Cells cells = cells_of(grid, partition.box(static_cast<BlockId>(block)), mask);
    for (model::Centre& centre : centres_of(map, weights, mask, cells)) {
      // A centre on the tissue's upper face names the element beyond it, which is not active.
      model::Electrode& at = centre.electrode;
      const Spot spot = locator.nearest(position_of(grid, at), INFINITY).value();
      at.element = spot.element;
      at.fraction = spot.fraction;
      parts[block].push_back(centre);
    }
  });
  std::vector<model::Centre> centres;
  for (const auto& part : parts) centres.insert(centres.end(), part.begin(), part.end());
  std::ranges::sort(centres, {}, &model::Centre::pixel);
  PlacedElectrodes placed;
  for (model::Centre& centre : centres) {
    centre.electrode.number = static_cast<std::int32_t>(placed.electrodes.size());
    placed.electrodes.push_back(centre.electrode);
  }
  ElectrodesByBlock electrodes = by_block(std::move(placed), partition);
  std::ranges::transform(centres, std::back_inserter(electrodes.pixels), &model::Centre::pixel);
  return electrodes;
}

}  // namespace adhex::setup
