#include "setup/cutters/find_grid.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <deque>

#include "formats/blame.hpp"
#include "formats/job/record.hpp"
#include "formats/limits.hpp"
#include "setup/cutters/electrodes.hpp"

namespace adhex::setup {
namespace {

const char* const continued_key = "fit.continue_from";

/// An array that could say where the grid is.
struct Witness {
  std::string name;
  ArrayPtr array;
  Index shape;
  bool earlier = false;  ///< Whether it is an earlier result's.
  std::optional<ImageFrame> frame;
};

/// The first guess that `spec` took the place of in a continued fit, or else `spec`.
std::optional<FieldSpec> as_written(const FieldSpec& spec, const JobFile& file) {
  if (!file.fit.replaced.contains(*spec.array())) return spec;
  const std::optional<FieldSpec>& guess = file.fit.replaced.at(*spec.array());
  return guess && guess->array() && has_array(file.arrays, *guess->array()) ? guess : std::nullopt;
}

/// Orders the keys of fields as witnesses() takes them.
auto place_of_key(const std::string& key) {
  std::string name = key.substr(key.rfind('.') + 1);
  for (const auto& [conductivity, velocity] : velocity_names) {
    if (name == velocity) name = conductivity;
  }
  if (key == continued_key) return std::tuple(5, 0, 0, name);
  if (!key.starts_with("beat")) {
    const int group = key == "grid.mask" ? 0 : name == "fibres" ? 2 : key == "fit.regions" ? 3 : 1;
    return std::tuple(group, 0, 0, name);
  }
  int beat = 0;
  if (key.starts_with("beat[")) std::from_chars(key.data() + 5, key.data() + key.size(), beat);
  constexpr std::array in_beat{"region", "weights", "cotangent", "observed"};
  return std::tuple(4, beat, static_cast<int>(std::ranges::find(in_beat, name) - in_beat.begin()),
                    key);
}

/// The images that a derived job no longer has, in the order of their keys.
std::deque<FieldSpec> replaced_images(const JobFile& file, ArrayShelf& shelf) {
  std::deque<FieldSpec> images;
  for (const FieldSpec& spec : file.grid.replaced) {
    // A beat with no activation times has traces under the keys of maps.
    const bool traces =
        !file.beats.front().timed && spec.key.starts_with("beat") && !spec.key.ends_with("region");
    if (traces) continue;
    if (!has_array(file.arrays, *spec.array())) {
      bad_input(
          "{} has been replaced, but still places the grid and the plain arrays, and there is no "
          "such file. Put it back, or remove inputs.replaced",
          describe(spec));
    }
    try {
      if (shelf.get(spec)->affine && !spec.key.starts_with("signals")) images.push_back(spec);
    } catch (const Failure& failure) {
      // One that no job has run with has placed nothing, and was replaced to mend the job.
      const bool settled = file.arrays.hashes.contains(*spec.array());
      if (failure.kind() != FailureKind::bad_input || settled) throw;
    }
  }
  std::ranges::stable_sort(images, {},
                           [](const FieldSpec& spec) { return place_of_key(spec.key); });
  return images;
}

/// The job's own arrays come first, so a fit has the same grid whether or not it is continued. An
/// image that has been replaced is heard in its key's place, so a derived job has the same too.
std::vector<Witness> witnesses(const JobFile& file, ArrayShelf& shelf) {
  std::vector<Witness> found;
  const auto add = [&](const FieldSpec& spec, int components) {
    const ArrayPtr array = shelf.get(spec);
    const auto shape = array ? Volume::own_shape(*array, components) : std::nullopt;
    if (!shape || array->electrodes) return;
    const bool earlier = spec.key.ends_with("_from") || file.fit.replaced.contains(*spec.array());
    Witness& witness = found.emplace_back(Witness{describe(spec), array, *shape, earlier});
    if (array->affine)
      blaming(witness.name, [&] { witness.frame.emplace(*array->affine, *shape); });
  };
  std::deque<FieldSpec> replaced = replaced_images(file, shelf);
  const auto hear_replaced = [&](const auto& is_due) {
    for (; !replaced.empty() && is_due(replaced.front().key); replaced.pop_front()) {
      const FieldSpec& spec = replaced.front();
      add(spec, use_of(spec, file).components());
    }
  };
  const auto hear = [&](const std::optional<FieldSpec>& spec, int components = 1) {
    if (!spec) return;
    hear_replaced([&](const auto& key) { return place_of_key(key) <= place_of_key(spec->key); });
    add(*spec, components);
  };
  hear(file.grid.mask);
  for (const auto& [name, spec] : file.parameters) {
    if (spec.array() != nullptr) hear(as_written(spec, file));
  }
  if (file.fibres) hear(as_written(*file.fibres, file), 3);
  hear(file.fit.regions);
  for (const BeatSpec& beat : file.beats) {
    for (const StimulusSpec& stimulus : beat.stimuli) hear(stimulus.region);
    hear(beat.weights);
    hear(beat.cotangent);
    const ArrayPtr observed = beat.observed ? shelf.get(*beat.observed) : nullptr;
    if (observed && !may_be_electrodes(*observed)) hear(beat.observed);
    const std::optional<FieldSpec> late = beat.repolarisation.value_or(RepolarisationSpec()).field;
    const ArrayPtr recorded = late ? shelf.get(*late) : nullptr;
    if (recorded && !may_be_electrodes(*recorded)) hear(late);
    for (const auto* fields : {&beat.states.initial, &beat.states.cotangents}) {
      for (const auto& [state, field] : *fields) hear(field);
    }
  }
  hear_replaced([](const auto& /*key*/) { return true; });
  for (const auto& [name, guess] : file.fit.replaced) {
    add({continued_key, name}, file.fibres && *file.fibres->array() == name ? 3 : 1);
  }
  return found;
}

Index shape_from(const Witness& witness, const Grid& grid, bool origin_given) {
  if (witness.array->trimmed) {
    bad_input("{} has empty rows or columns, so its shape is {} or {}; give grid.shape",
              witness.name, to_string(witness.array->view.shape),
              to_string(witness.array->trimmed->view.shape));
  }
  if (witness.array->gaps.numbered_rows) {
    bad_input("{}: its first column may number the rows; remove it, or give grid.shape",
              witness.name);
  }
  if (!witness.frame) return witness.shape;
  Grid cover = witness.frame->covering_grid(grid.spacing);
  for (int axis = 0; origin_given && axis < 3; ++axis) {
    if (cover.thin(axis)) continue;
    const double more = std::round((cover.origin[axis] - grid.origin[axis]) / grid.spacing[axis]);
    cover.shape[axis] = static_cast<int>(std::clamp(cover.shape[axis] + more, 1.0, 1e9));
  }
  return cover.shape;
}

void check_shape(const Index& shape) {
  if (std::ranges::max(shape) > limits::cells_per_axis || Box{{}, shape}.size() > limits::cells) {
    bad_input("grid.shape [{}] is past the limit of {} cells, or {} along an axis",
              fmt::join(shape, ", "), limits::cells, limits::cells_per_axis);
  }
}

/// That of the first image that the grid tiles.
Point origin_from(const std::vector<Witness>& heard, const Grid& grid) {
  for (const Witness& witness : heard) {
    if (!witness.frame) continue;
    // An earlier result at the default origin says nothing against that default.
    if (witness.earlier && witness.frame->position({}) == Point{}) break;
    const Grid cover = witness.frame->covering_grid(grid.spacing);
    if (cover.shape == grid.shape) return cover.origin;
  }
  return {};
}

}  // namespace

Grid find_grid(const JobFile& file, ArrayShelf& shelf) {
  const GridSpec& spec = file.grid;
  const std::vector<Witness> heard = witnesses(file, shelf);
  std::optional<Point> spacing = spec.spacing;
  for (const Witness& witness : heard) {
    if (!spacing && witness.frame) spacing = witness.frame->spacing();
  }
  if (!spacing) bad_input("grid.spacing is missing; it is in mm");
  if (!spec.shape && heard.empty()) bad_input("grid.shape is missing, and no array gives it");
  Grid grid{
      .spacing = *spacing, .origin = spec.origin.value_or(Point{}), .periodic = spec.periodic};
  grid.shape = spec.shape ? *spec.shape : shape_from(heard.front(), grid, spec.origin.has_value());
  check_shape(grid.shape);
  if (!spec.origin) grid.origin = origin_from(heard, grid);
  shelf.settle(grid);
  // A lead field may cover a whole torso, so it places no grid. But it orients plain arrays.
  if (file.signals) {
    for (const FieldSpec& field : file.signals->lead_fields) shelf.get(field);
  }
  return grid;
}

}  // namespace adhex::setup
