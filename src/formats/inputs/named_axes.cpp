#include "formats/inputs/named_axes.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <optional>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/meshes.hpp"
#include "formats/arrays/unit.hpp"
#include "formats/blame.hpp"
#include "formats/inputs/side_values.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// Evenly spaced coordinates.
struct Ticks {
  double first = 0;
  double step = 0;  ///< 0 if there is one coordinate.
};

bool agree(double a, double b) { return std::abs(a - b) <= 1e-4 * std::abs(b); }

/// Without the digits that single precision adds to a decimal number.
double tidied(double value) {
  const double rounded = parse_number(fmt::format("{:.5g}", value)).value_or(value);
  return std::abs(rounded - value) <= 1e-6 * std::abs(value) ? rounded : value;
}

Ticks ticks_of(const Axis& axis, const std::string& unit) {
  return blaming("its axis " + excerpt(axis.name), [&] {
    const auto in_capitals = find_unit_change(lowercase(axis.unit), unit);
    const UnitChange change =
        in_capitals && unit == "ms" ? *in_capitals : unit_change(axis.unit, unit);
    const std::vector<double>& places = axis.coordinates;
    const double gaps = std::max(static_cast<double>(places.size()) - 1, 1.0);
    const double step = (places.back() - places.front()) / gaps;
    if (const auto i = first_uneven(places)) {
      bad_input("its coordinates are not evenly spaced: number {} is {}", *i + 1, places[*i]);
    }
    return Ticks{tidied(change(places.front())), tidied(change(step))};
  });
}

/// Whole numbers with no unit count the cells or samples, unless they are `step` apart.
bool are_indices(const Axis& axis, const Ticks& ticks, std::optional<double> step) {
  return axis.unit.empty() && ticks.first == std::floor(ticks.first) &&
         ticks.step == std::floor(ticks.step) && step && !agree(std::abs(ticks.step), *step);
}

/// For x, y, z and the components: the array's axis that it is. Unnamed ones keep their order.
using Slots = std::array<std::optional<std::size_t>, 4>;

std::optional<Slots> find_slots(const Array& array, int components) {
  const Shape& shape = array.view.shape;
  Slots slots;
  std::vector<std::size_t> others;
  for (std::size_t own = 0; own < array.description.axes.size(); ++own) {
    if (const auto slot = spatial_axis(array.description.axes[own].name)) {
      if (std::exchange(slots[*slot], own)) bad_input("it has two axes named {}", "xyz"[*slot]);
    } else if (shape[own] > 1) {
      others.push_back(own);
    }
  }
  if (slots == Slots{}) return std::nullopt;
  const auto last = std::ranges::find(others.rbegin(), others.rend(), components,
                                      [&](std::size_t own) { return shape[own]; });
  if (last != others.rend()) {
    slots[3] = *last;
    others.erase(std::next(last).base());
  }
  for (const std::size_t own : others) {
    auto* free = std::find(slots.begin(), slots.begin() + 3, std::nullopt);
    const std::string& name = array.description.axes[own].name;
    if (free == slots.begin() + 3 || is_time_axis(name)) {
      bad_input("its axis \"{}\" of {} is none of x, y and z", excerpt(name), shape[own]);
    }
    *free = own;
  }
  return slots;
}

/// Rising, in mm. Nothing if the axis has no coordinates, or has indices.
std::optional<Ticks> place_along(int slot, const Axis& axis, const GridSpec& grid, Array& array) {
  if (std::ssize(axis.coordinates) != array.view.shape[slot]) return std::nullopt;
  Ticks ticks = ticks_of(axis, "mm");
  if (ticks.step < 0) {
    reverse_axis(array.view, slot);
    array.storage.falling[slot] = true;
    Axis rising = axis;
    std::ranges::reverse(rising.coordinates);
    ticks = ticks_of(rising, "mm");
  }
  if (!grid.spacing) return ticks;
  const double spacing = (*grid.spacing)[slot];
  if (are_indices(axis, ticks, spacing)) return std::nullopt;
  if (ticks.step == 0 || agree(ticks.step, spacing)) return Ticks{ticks.first, spacing};
  if (axis.unit.empty()) {
    bad_input(
        "its coordinates along {} are {} apart and grid.spacing is {} mm; give them their units",
        axis.name, ticks.step, spacing);
  }
  return ticks;
}

/// An axis without coordinates lies as the job's grid does.
Affine affine_from(const std::array<std::optional<Ticks>, 3>& places, const Shape& shape,
                   const GridSpec& grid) {
  double any_step = 0;
  for (const auto& ticks : places) any_step = std::max(any_step, ticks.value_or(Ticks{}).step);
  Affine affine{};
  for (int axis = 0; axis < 3; ++axis) {
    Ticks ticks = places[axis].value_or(Ticks{grid.origin.value_or(Point{})[axis]});
    if (ticks.step == 0 && !grid.spacing && shape[axis] > 1) {
      bad_input("it has no coordinates along {}, and there is no grid.spacing", "xyz"[axis]);
    }
    if (ticks.step == 0) ticks.step = grid.spacing ? (*grid.spacing)[axis] : any_step;
    affine[axis][axis] = ticks.step;
    affine[axis][3] = ticks.first;
  }
  return affine;
}

/// An axis of another name may stand for x, y or z, but as well count beats or frames.
void refuse_foreign_axis(const Axis& axis, std::int64_t extent, int slot, const Index& shape) {
  if (spatial_axis(axis.name) || !axis.unit.empty() || extent == shape[slot]) return;
  bad_input("its axis \"{}\" of {} is none of x, y and z, and the grid has {} along {}",
            excerpt(axis.name), extent, shape[slot], "xyz"[slot]);
}

/// Where an image with one layer lies, along an axis on which the grid has several.
Ticks place_of_slice(int slot, const Axis& own, const std::vector<Axis>& scalars) {
  if (!own.coordinates.empty()) return ticks_of(own, "mm");
  for (const Axis& scalar : scalars) {
    if (spatial_axis(scalar.name) == slot && !scalar.coordinates.empty()) {
      return ticks_of(scalar, "mm");
    }
  }
  bad_input(
      "it has no coordinate along {}, where the grid has several cells; give it one, or give it a "
      "value in each",
      "xyz"[slot]);
}

bool is_time(const Axis& axis) { return is_time_axis(axis.name); }

/// Whether they rise, somewhere by much more than on average. Rounded ones do not.
bool has_gap(const std::vector<double>& places) {
  const double mean = (places.back() - places.front()) / static_cast<double>(places.size() - 1);
  const auto leaps = [&](double one, double next) { return next - one > 1.5 * mean; };
  return std::ranges::adjacent_find(places, std::greater_equal()) == places.end() &&
         std::ranges::adjacent_find(places, leaps) != places.end();
}

/// Where no axis is called time, the longest that has no names most likely is.
void refuse_unknown_clock(const Array& array, std::optional<double> step) {
  const Axis* longest = nullptr;
  std::int64_t extent = 0;
  for (std::size_t i = 0; i < array.description.axes.size(); ++i) {
    const Axis& axis = array.description.axes[i];
    if (!axis.labels.empty() || !axis_meaning(axis.name).empty()) continue;
    const auto has_labels = [](const Axis& side) { return !side.labels.empty(); };
    if (std::ranges::any_of(axis.beside, has_labels) && axis.coordinates.empty()) continue;
    if (array.view.shape[i] >= extent) {
      longest = &axis;
      extent = array.view.shape[i];
    }
  }
  if (longest == nullptr || longest->coordinates.size() < 2) return;
  const std::vector<double>& places = longest->coordinates;
  const double last = step.value_or(0) * static_cast<double>(places.size() - 1);
  const bool in_ms_or_s = agree(places.back(), last) || agree(1000 * places.back(), last);
  const bool plain = longest->unit.empty() && (counts_from(0, places) || counts_from(1, places));
  if (has_gap(places)) {
    bad_input(
        "its axis \"{}\" has a gap, so samples may be missing; fill them with NaN, or "
        "drop its coordinates",
        excerpt(longest->name));
  }
  if (plain || (places.front() == 0 && (in_ms_or_s || !step))) return;
  bad_input(
      "its axis \"{}\" runs from {} to {}, and may hold its times; name it \"time\", or drop its "
      "coordinates",
      excerpt(longest->name), places.front(), places.back());
}

}  // namespace

Array with_axes_as_xyz(Array array, int components, const GridSpec& grid) {
  refuse_unused_places(array, components, grid);
  const auto slots = find_slots(array, components);
  if (!slots) return array;
  const ArrayView given = array.view;
  const std::vector<Axis> axes = std::exchange(array.description.axes, {});
  array.description.meshes.clear();
  array.view.shape.assign(components > 1 ? 4 : 3, 1);
  array.view.strides.assign(components > 1 ? 4 : 3, 0);
  std::array<std::optional<Ticks>, 3> places;
  for (int slot = 0; slot < std::ssize(array.view.shape); ++slot) {
    const auto own = (*slots)[slot];
    if (!own) continue;
    array.view.shape[slot] = given.shape[*own];
    array.view.strides[slot] = given.strides[*own];
    if (slot < 3) places[slot] = place_along(slot, axes[*own], grid, array);
  }
  for (std::size_t own = 0; own < axes.size(); ++own) {
    const auto slot = std::ranges::find(*slots, own) - slots->begin();
    if (slot < 3 && given.shape[own] > 1) array.storage.order.push_back(static_cast<int>(slot));
  }
  if (places[0] || places[1] || places[2]) {
    for (int slot = 0; slot < 3 && grid.shape; ++slot) {
      const auto own = (*slots)[slot];
      if (own) refuse_foreign_axis(axes[*own], given.shape[*own], slot, *grid.shape);
      if (places[slot] || array.view.shape[slot] > 1 || (*grid.shape)[slot] == 1) continue;
      places[slot] = place_of_slice(slot, own ? axes[*own] : Axis{}, array.description.scalars);
    }
    array.affine = affine_from(places, array.view.shape, grid);
  }
  return array;
}

bool has_time_axis(const Array& array) {
  return std::ranges::any_of(array.description.axes, is_time);
}

ArrayPtr with_time_last(Array array, std::optional<double> step, std::string_view key) {
  const std::vector<Axis>& axes = array.description.axes;
  const auto axis = std::ranges::find_if(axes, is_time);
  if (axis == axes.end()) refuse_unknown_clock(array, step);
  if (axis != axes.end() && axis->coordinates.size() > 1) {
    const Ticks ticks = ticks_of(*axis, "ms");
    const bool same = step && agree(ticks.step, *step) && std::abs(ticks.first) < 0.01 * *step;
    if (!same && !(ticks.step == 1 && are_indices(*axis, ticks, step.value_or(0)))) {
      bad_input(
          "its times start at {} ms and are {} ms apart; they must start at 0, and "
          "{} must be that interval",
          ticks.first, ticks.step, key);
    }
  }
  // rows_of_receivers() turns one with headings.
  const bool time_first = axes.size() == 2 && axis == axes.begin() && array.headings.empty();
  return time_first ? transposed(std::move(array)) : std::make_shared<Array>(std::move(array));
}

}  // namespace adhex::formats
