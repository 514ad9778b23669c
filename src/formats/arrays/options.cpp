#include "formats/arrays/options.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/table_kinds.hpp"
#include "formats/inputs/sample_values.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

double number_in(std::string_view text, std::string_view option) {
  const auto number = parse_number(trimmed(text));
  if (!number || !std::isfinite(*number)) {
    bad_input("{}= takes numbers, not \"{}\"", option, excerpt(text));
  }
  return *number;
}

Array with_labels(const Array& array, const std::string& list) {
  std::vector<double> labels;
  for (const auto& part : std::views::split(list, ',')) {
    labels.push_back(number_in(std::string(part.begin(), part.end()), "labels"));
  }
  return converted(as_labels(array),
                   [labels](double value) { return std::ranges::count(labels, value) > 0; });
}

VectorAxes parse_axes(const std::string& text) {
  static const std::map<std::string, VectorAxes> known{
      {"ras", VectorAxes::ras}, {"lps", VectorAxes::lps}, {"voxel", VectorAxes::voxel}};
  const auto axes = known.find(lowercase(text));
  if (axes == known.end()) bad_input("axes= takes RAS, LPS or voxel, not \"{}\"", excerpt(text));
  return axes->second;
}

/// In a table of points it is that of the positions or of the times, in place of their headings'.
Array with_unit(Array array, const std::string& unit) {
  array.gaps.mixed_units.clear();
  array.given_unit = unit;
  if (!array.electrodes) {
    array.description.unit = unit;
    return array;
  }
  const std::size_t width = array.view.shape[1];
  const bool has_times = width > 3 || !array.later.empty();
  const bool of_times = has_times && is_unit(unit) && find_unit_change(unit, "ms");
  if (of_times && width == 3) return array;  // Its times are all later ones.
  const UnitChange stated = unit_change(unit, of_times ? "ms" : "mm");
  std::vector<double> values = all_values(array);
  for (std::size_t column = of_times ? 3 : 0; column < (of_times ? 4U : 3U); ++column) {
    array.column_units.at(column) = unit;
    const UnitChange headed = std::exchange(array.unit_changes[column], stated);
    if (headed(1) == stated(1)) continue;
    for (std::size_t i = column; i < values.size(); i += width) {
      values[i] = stated(values[i] * headed.over / headed.times);
    }
  }
  array.view = matrix_of(std::move(values), width).view;
  array.convert = nullptr;
  return array;
}

/// Empty unless that option describes the input.
std::string key_of(const std::string& option) {
  if (option == "in") return "unit";
  return option != "unit" && std::ranges::count(declaration_keys, option) > 0 ? option : "";
}

void check_declared(const std::string& key, const std::string& value) {
  if (key == "frame" && value != "grid" && value != "RAS" && value != "LPS")
    bad_input(R"(its frame must be "grid", "RAS" or "LPS", not "{}")", excerpt(value));
  if (key.ends_with("unit") && !is_unit(value))
    bad_input(R"(its {} must be a unit such as "uV", "cm" or "s", not "{}")", key, excerpt(value));
  if (key == "order" && value != "receivers")
    bad_input(R"(its order can only be "receivers", not "{}")", excerpt(value));
  if (key == "frame" || key == "order" || key.ends_with("unit")) return;
  const double number = number_in(value, key);
  const bool is_sound = key == "skip"   ? number >= 0 && number == std::floor(number)
                        : key == "gain" ? number != 0
                                        : key == "offset" || number > 0;
  if (!is_sound) bad_input("its {} can't be {}", key, number);
}

Array without_first_rows(Array array, double rows) {
  Shape& shape = array.view.shape;
  if (shape.empty() || rows >= static_cast<double>(shape[0]) || !array.description.meshes.empty())
    bad_input("{} of its rows can't be skipped", rows);
  const auto count = static_cast<std::int64_t>(rows);
  const auto drop = [&](auto& list) {
    if (!list.empty()) list.erase(list.begin(), list.begin() + count);
  };
  const std::function<void(Axis&)> drop_along = [&](Axis& axis) {
    drop(axis.coordinates);
    drop(axis.labels);
    std::ranges::for_each(axis.beside, drop_along);
  };
  array.view.data = static_cast<const char*>(array.view.data) + count * array.view.strides[0];
  shape[0] -= count;
  if (!array.description.axes.empty()) drop_along(array.description.axes[0]);
  for (NameList& list : array.lists) {
    if (array.electrodes) drop(list.names);
  }
  array.gaps.unsure_row.clear();  // The job has said where the values start.
  return array;
}

/// Rows of text are passed over unasked, and the job may or may not have counted them. It has not
/// if just that many rows of numbers stand apart from the others.
Array skipped(const Array& array, double rows) {
  Array rest = without_first_rows(array, rows);
  if (rows == 0 || !array.gaps.text_under_header) return rest;
  if (array.electrodes || starts_with_settings(rest, nullptr) ||
      !starts_with_settings(without_first_rows(array, rows - 1), nullptr)) {
    bad_input(
        "skip = {} may or may not count the rows of text under its header, which are passed over "
        "anyway. Give skip = 0 if its first row of numbers holds values, or else remove that text",
        rows);
  }
  return rest;
}

Array with_declared(Array array, const std::string& key, const std::string& value) {
  if (array.trimmed) {
    array.trimmed = std::make_shared<Array>(with_declared(*array.trimmed, key, value));
    array.gaps.text_under_header = false;  // That reading has been weighed for both.
  }
  array.declared[key] = value;
  return key == "skip" ? skipped(array, number_in(value, key)) : array;
}

}  // namespace

std::string spelled_as_options(const Options& declaration) {
  std::string text;
  for (const auto& [key, value] : declaration)
    text += fmt::format(":{}={}", key == "unit" ? "in" : key, value);
  return text;
}

std::string without_declaration(const std::string& name) {
  auto [text, options] = split_options(name);
  for (const auto& [option, value] : options) {
    if (key_of(option).empty()) text += fmt::format(":{}={}", option, value);
  }
  return text;
}

NameAndOptions split_options(std::string text) {
  Options options;
  for (std::size_t colon = text.rfind(':'); colon != std::string::npos; colon = text.rfind(':')) {
    const std::size_t equals = text.find('=', colon);
    if (equals == std::string::npos) break;
    const std::string key = text.substr(colon + 1, equals - colon - 1);
    if (key != "labels" && key != "above" && key != "axes" && key != "unit" && key_of(key).empty())
      break;
    if (!options.emplace(key, text.substr(equals + 1)).second) bad_input("it has {}= twice", key);
    text.resize(colon);
  }
  return {text, options};
}

Array with_options(Array array, const Options& options) {
  if (options.contains("labels") && options.contains("above")) {
    bad_input("it has both labels= and above=; give one of them");
  }
  if (options.contains("axes") && std::ranges::count(array.view.shape, 3) == 0) {
    bad_input("axes= is for vectors, and it has the shape {}", to_string(array.view.shape));
  }
  for (const auto& [key, value] : options) {
    if (key == "labels") array = with_labels(array, value);
    if (key == "axes") array.vector_axes = parse_axes(value);
    if (key == "unit") {
      array = in_each_reading(std::move(array), [&unit = value](Array reading) {
        return with_unit(std::move(reading), unit);
      });
    }
    if (const std::string declared = key_of(key); !declared.empty()) {
      check_declared(declared, value);
      array = in_each_reading(std::move(array), [&, &text = value](Array reading) {
        return with_declared(std::move(reading), declared, text);
      });
    }
    if (key == "above") {
      array = converted(array, [least = number_in(value, key)](double v) { return v > least; });
    }
  }
  if (options.contains("labels") || options.contains("above")) array.resolution = 0;
  return array;
}

Array as_labels(Array array) {
  if (!array.convert && array.view.dtype.find('f') == std::string::npos) return array;
  const double slack = std::clamp(0.51 * array.resolution, 0.0, 0.25);
  return converted(std::move(array), [slack](double value) {
    const double whole = std::nearbyint(value);
    const double rounding = 1e-6 * std::max(std::abs(whole), 1.0);
    return std::abs(value - whole) <= slack + std::min(rounding, 0.01) ? whole : value;
  });
}

}  // namespace adhex::formats
