#include "formats/arrays/side_coordinates.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Sides = std::vector<const StoredAxis*>;

/// "x", "y", "z", "time", "ids" or nothing.
std::string role_of(const StoredAxis& stored) {
  const std::string name = named_axis(stored).name;
  return spatial_axis(name) ? lowercase(name) : axis_meaning(name);
}

bool only_counts(const StoredAxis& stored) {
  const std::vector<double>& numbers = stored.coordinates;
  if (!stored.labels.empty()) return false;
  return numbers.empty() ||
         (named_axis(stored).unit.empty() && counts_from(std::floor(numbers.front()), numbers));
}

bool is_flag(const StoredAxis& stored) {
  const auto is_bit = [](double number) { return number == 0 || number == 1; };
  return !stored.coordinates.empty() && std::ranges::all_of(stored.coordinates, is_bit);
}

/// If there are several lists, each name has a word from each. Such names match the receivers' in
/// their own order, and are refused in another.
StoredAxis with_names(const StoredAxis& own, Sides texts) {
  const auto is_named = [](const StoredAxis* text) { return role_of(*text) == "ids"; };
  if (std::ranges::any_of(texts, is_named)) std::erase_if(texts, std::not_fn(is_named));
  StoredAxis joined{.label = "name", .labels = own.labels};
  if (role_of(own) == "ids" && counts_from(0, own.coordinates)) {
    joined.coordinates = own.coordinates;  // They may be the receivers' names, or only count.
  } else if (role_of(own) == "ids") {
    for (const double id : own.coordinates) joined.labels.push_back(fmt::to_string(id));
  }
  for (const StoredAxis* text : texts) {
    joined.labels.resize(text->labels.size());
    for (std::size_t i = 0; i < joined.labels.size(); ++i)
      joined.labels[i] += (joined.labels[i].empty() ? "" : " ") + text->labels[i];
  }
  return joined;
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

}  // namespace

Axis named_axis(const StoredAxis& stored) {
  const std::string unit = unit_in(stored.attributes);
  for (const std::string& name : {stored.label, stored.scale, text_in(stored.attributes, "NAME")}) {
    if (auto axis = understood_axis(name))
      return {.name = axis->name, .unit = unit.empty() ? axis->unit : unit};
  }
  return {.name = stored.label.empty() ? stored.scale : stored.label, .unit = unit};
}

bool lists_points(const Metadata& metadata, int number) {
  const auto is_place = [](const StoredAxis& axis) { return spatial_axis(role_of(axis)); };
  if (metadata.axes.size() != 2 || is_place(metadata.axes[0]) || is_place(metadata.axes[1]))
    return false;
  if (number == 1 && role_of(metadata.axes[1]) == "time") return false;
  return !point_columns(metadata.axes[1 - number].labels).empty();
}

StoredAxis telling_axis(const Metadata& metadata, int number) {
  const StoredAxis& own = metadata.axes[number];
  const std::string own_role = role_of(own);
  std::map<std::string, Sides> sides;
  for (const StoredAxis& other : metadata.others) {
    if (other.along != number || (is_flag(other) && role_of(other).empty())) continue;
    const std::string role = other.labels.empty() ? role_of(other) : "ids";
    const bool is_free = own_role.empty() && std::ranges::count(metadata.axes, role, role_of) == 0;
    if (role != own_role && !is_free) continue;
    sides[!other.labels.empty() ? "text" : spatial_axis(role) ? "place" : role].push_back(&other);
  }
  if (sides.contains("text") && (own.labels.empty() || own_role.empty()))
    return with_names(own, sides["text"]);
  if (!own.labels.empty() || (!own_role.empty() && !only_counts(own))) return own;
  if (sides.contains("time")) return *sides["time"].front();
  if (const StoredAxis* place = one_place(sides["place"])) return *place;
  // It may be a clock, which a recording then refuses.
  if (sides[""].size() == 1 && sides["ids"].empty() && only_counts(own)) return *sides[""].front();
  const bool has_own_ids = own_role == "ids" && !own.coordinates.empty() && own.coordinates[0] != 0;
  return sides["ids"].size() == 1 && !has_own_ids ? *sides["ids"].front() : own;
}

}  // namespace adhex::formats
