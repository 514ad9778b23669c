#include "formats/arrays/side_coordinates.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/labels.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Sides = std::vector<const StoredAxis*>;

/// "x", "y", "z", "time", "ids" or nothing.
std::string role_of(const StoredAxis& stored) {
  const std::string name = named_axis(stored).name;
  return spatial_axis(name) ? lowercase(name) : axis_meaning(name);
}

/// Flags and weights stand for no axis.
bool describes_values(const StoredAxis& stored) {
  const std::string name = named_axis(stored).name;
  return may_head_flags(name) || may_head_weights(name);
}

bool only_counts(const StoredAxis& stored) {
  const std::vector<double>& numbers = stored.coordinates;
  if (!stored.labels.empty()) return false;
  return numbers.empty() ||
         (named_axis(stored).unit.empty() && counts_from(std::floor(numbers.front()), numbers));
}

bool rises(const StoredAxis* stored) {
  return std::ranges::adjacent_find(stored->coordinates, std::greater_equal()) ==
         stored->coordinates.end();
}

/// Whether it names components or the columns of points, or gives each index a unit.
bool heads_values(const StoredAxis* text) {
  std::set<int> places;
  for (const std::string& label : text->labels) {
    if (const auto place = spatial_axis(component_of(label).name)) places.insert(*place);
  }
  const auto has_unit = [](const std::string& label) { return !unit_in_brackets(label).empty(); };
  const auto has_role = [](const std::string& label) { return role_of_heading(label).has_value(); };
  return (places.size() == 3 && text->labels.size() == 3) ||
         std::ranges::count_if(text->labels, has_role) >= 3 ||
         std::ranges::all_of(text->labels, has_unit);
}

/// xarray keeps attributes as they are when it reorders values, so such headings move no column.
void refuse_stale_headings(const StoredAxis& text) {
  if (!text.label.starts_with("attribute ")) return;
  const Columns columns = point_columns(text.labels);
  if (columns.empty() && text.labels.size() == 3) refuse_misplaced_components(text.labels);
  for (std::size_t place = 0; const auto& column : columns) {
    if (column.second.place == place++) continue;
    bad_input(
        "its {} has another order than x, y, z, time, but may be from before its columns were "
        "moved; make that list a coordinate if it holds, and otherwise remove it",
        excerpt(text.label));
  }
}

/// What netCDF's attribute "axis" says: "x", "y", "z", "time" or nothing.
std::string stated_role(const StoredAxis& stored) {
  const std::string letter = lowercase(trimmed(text_in(stored.attributes, "axis")));
  return letter == "t" ? "time" : spatial_axis(letter) ? letter : "";
}

/// Null if there is none, or if they are the places of a list of points.
const StoredAxis* one_place(Sides places) {
  const auto says_little = [](const StoredAxis* place) {
    const std::vector<double>& numbers = place->coordinates;
    return only_counts(*place) || std::ranges::min(numbers) == std::ranges::max(numbers);
  };
  if (!std::ranges::all_of(places, says_little)) std::erase_if(places, says_little);
  if (places.size() > 1 && role_of(*places[0]) == role_of(*places[1])) {
    bad_input("it has two lists of {} along one axis; drop one", role_of(*places[0]));
  }
  return places.size() == 1 ? places.front() : nullptr;
}

/// The places along an axis with no meaning, if another axis has one too, as in an image.
Sides places_in_image(const Metadata& metadata, int number) {
  const auto is_place = [](const StoredAxis& axis) {
    return axis.labels.empty() && spatial_axis(role_of(axis));
  };
  bool is_image = std::ranges::any_of(metadata.axes, is_place);
  Sides places;
  for (const StoredAxis& other : metadata.others) {
    if (!other.along || !is_place(other)) continue;
    is_image |= other.along != number;
    const bool is_free = std::ranges::count(metadata.axes, role_of(other), role_of) == 0;
    if (other.along == number && is_free) places.push_back(&other);
  }
  return is_image && role_of(metadata.axes[number]).empty() ? places : Sides();
}

}  // namespace

Axis named_axis(const StoredAxis& stored) {
  const std::string unit = unit_in(stored.attributes);
  if (stored.saved_name) return {.name = *stored.saved_name, .unit = unit};
  const std::string stated = stated_role(stored);
  for (const std::string& name : {stored.label, stored.scale, text_in(stored.attributes, "NAME")}) {
    const auto axis = understood_axis(name);
    if (!axis || may_head_flags(name)) continue;
    if (spatial_axis(axis->name) && !stated.empty() && lowercase(axis->name) != stated) {
      bad_input(R"(its coordinate "{}" is {} by its attribute "axis"; make the two agree)",
                excerpt(name), stated);
    }
    return {.name = axis->name, .unit = unit.empty() ? axis->unit : unit};
  }
  if (!stated.empty()) return {.name = stated, .unit = unit};
  return {.name = stored.label.empty() ? stored.scale : stored.label, .unit = unit};
}

bool lists_points(const Metadata& metadata, int number) {
  const auto is_place = [](const StoredAxis& axis) { return spatial_axis(role_of(axis)); };
  if (metadata.axes.size() != 2 || is_place(metadata.axes[0]) || is_place(metadata.axes[1]))
    return false;
  if (number == 1 && role_of(metadata.axes[1]) == "time") return false;
  return !point_columns(telling_axis(metadata, 1 - number).labels).empty();
}

const StoredAxis& telling_axis(const Metadata& metadata, int number) {
  const StoredAxis& own = metadata.axes[number];
  const std::string own_role = role_of(own);
  if (const Sides places = places_in_image(metadata, number); !places.empty()) {
    // Where several of x, y and z change along it, its values are points.
    const StoredAxis* place = one_place(places);
    return place == nullptr ? own : *place;
  }
  if (!own.labels.empty()) return own;
  std::map<std::string, Sides> sides;
  for (const StoredAxis& other : metadata.others) {
    if (other.along != number || describes_values(other)) continue;
    const bool is_text = !other.labels.empty();
    const std::string role = is_text ? "ids" : role_of(other);
    const bool is_free = own_role.empty() && std::ranges::count(metadata.axes, role, role_of) == 0;
    if (role != own_role && !is_free) continue;
    const char* text = role_of(other) == "ids" ? "names" : "text";
    sides[is_text ? text : spatial_axis(role) ? "place" : role].push_back(&other);
  }
  if (!sides["names"].empty() && sides["place"].size() != 1) return *sides["names"].front();
  const Sides& texts = sides["text"];
  if (const auto heads = std::ranges::find_if(texts, heads_values); heads != texts.end()) {
    refuse_stale_headings(**heads);
    return **heads;
  }
  if (!own_role.empty() && !only_counts(own)) return own;
  if (!sides["time"].empty() && (texts.empty() || rises(sides["time"].front())))
    return *sides["time"].front();
  if (const StoredAxis* place = one_place(sides["place"])) return *place;
  // It may be a clock, which a recording then refuses.
  std::erase_if(sides[""], std::not_fn(rises));
  if (sides[""].size() == 1 && sides["ids"].empty() && only_counts(own)) return *sides[""].front();
  const bool has_own_ids = own_role == "ids" && !own.coordinates.empty() && own.coordinates[0] != 0;
  return sides["ids"].size() == 1 && !has_own_ids ? *sides["ids"].front() : own;
}

}  // namespace adhex::formats
