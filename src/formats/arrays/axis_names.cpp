#include "formats/arrays/axis_names.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "formats/arrays/columns.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Words = std::vector<std::string>;

bool is_among(const std::string& word, std::initializer_list<const char*> words) {
  return std::ranges::count(words, lowercase(word)) > 0;
}

Words words_of(const std::string& name) { return pieces_of(name, "_/,()[] \t\r\n"); }

bool is_unit_of(const std::string& word, const char* unit) {
  return is_unit(word) && find_unit_change(word, unit).has_value();
}

bool is_length_or_time(const std::string& word) {
  return is_unit_of(word, "mm") || is_unit_of(word, "ms");
}

bool may_be_unit(const std::string& word) {
  return is_among(word, {"inch", "inches", "ft", "feet", "mil", "min", "minutes", "hours", "cms",
                         "mms"}) ||
         is_length_or_time(word.size() > 1 ? lowercase(word) : word);
}

/// Without directions such as "m-l" and "s-i", whose letters are no units.
Words words_beside_directions(const std::string& text) {
  Words words = words_of(replaced(replaced(replaced(text, ":", " "), "=", " "), ".", " "));
  std::erase_if(words, [](const std::string& word) { return word.size() == 3 && word[1] == '-'; });
  return words_of(replaced(fmt::format("{}", fmt::join(words, " ")), "-", " "));
}

/// "cm" from "cm, L-R", "in cm" or "cm from apex", and none from "L-R". What may hide a unit is
/// kept whole, and so is refused.
std::string unit_among_remarks(const std::string& brackets) {
  if (is_unit(brackets)) return brackets;
  Words units;
  for (const std::string& part : pieces_of(brackets, ";,")) {
    Words words = words_beside_directions(part);
    if (words.size() == 2 && words.front() == "in") words.erase(words.begin());
    const bool is_alone = words.size() == 1;
    if ((is_alone || (words.size() > 2 && words[1] == "from")) && is_length_or_time(words[0])) {
      units.push_back(words.front());
      continue;
    }
    if (is_alone && is_among(words.front(), {"in", "h", "m", "deg"})) return brackets;
    if (std::ranges::any_of(words, may_be_unit)) return brackets;
  }
  return units.empty() ? "" : units.size() == 1 ? units.front() : brackets;
}

std::string unit_of(const std::string& name, const Words& words) {
  const std::string brackets = in_brackets(name);
  if (std::string unit = brackets.empty() ? "" : unit_among_remarks(brackets); !unit.empty())
    return unit;
  if (brackets.empty() && is_length_or_time(words.back())) return words.back();
  // It may stand before a remark. Several, or one that is not understood, are refused.
  Words units = words_beside_directions(name);
  if (!units.empty()) units.erase(units.begin());
  std::erase_if(units, std::not_fn(may_be_unit));
  return fmt::format("{}", fmt::join(units, ", "));
}

}  // namespace

bool is_axis_of_ids(const std::string& name) {
  return is_among(name, {"id", "name", "channel", "receiver", "electrode"});
}

std::optional<Axis> understood_axis(const std::string& name) {
  const Words words = name.size() > 100 ? Words() : words_of(name);
  if (words.empty()) return std::nullopt;
  const auto only_ids = [](const std::string& word) {
    return is_axis_of_ids(word) || is_among(word, {"number", "no", "nr"});
  };
  if (is_axis_of_ids(words.front()) && std::ranges::all_of(words, only_ids)) {
    return Axis{.name = words.front()};
  }
  Words known;
  for (const std::string& word : words) {
    if (spatial_axis(word) || is_among(word, {"t", "time", "times"})) known.push_back(word);
    if (is_among(word, {"timestamp"})) known.emplace_back("time");
  }
  const std::string unit = unit_of(name, words);
  // These two also begin other names, such as "sample id".
  const bool counts = is_among(words.back(), {"#", "index", "number"});
  const bool lone = words.size() == 1 || (words.size() == 2 && (counts || !unit.empty()));
  if (known.empty() && lone && is_time_axis(words.front())) known = {words.front()};
  if (known.empty() && words.size() == 1 && is_unit_of(unit, "ms") && unit.size() > 1)
    known = {"time"};
  if (known.size() != 1) return std::nullopt;
  return Axis{.name = known.front(), .unit = unit};
}

Axis with_numbers_from_labels(Axis axis) {
  std::vector<double> numbers;
  for (const std::string& label : axis.labels) {
    const auto number = parse_number(trimmed(label));
    if (!number) return axis;
    numbers.push_back(*number);
  }
  if (!numbers.empty()) axis.coordinates = std::move(numbers);
  axis.labels.clear();
  return axis;
}

Axis component_of(const std::string& label) {
  const std::optional<Axis> axis = understood_axis(label);
  if (axis || label.empty()) return axis.value_or(Axis{});
  return {.name = label.substr(label.size() - 1)};
}

std::string axis_meaning(const std::string& name) {
  const std::optional<Axis> axis = understood_axis(name);
  if (!axis) return {};
  return spatial_axis(axis->name) ? "place" : is_time_axis(axis->name) ? "time" : "ids";
}

bool counts_from(double first, const std::vector<double>& coordinates) {
  return !coordinates.empty() &&
         std::ranges::all_of(coordinates, [&](double value) { return value == first++; });
}

}  // namespace adhex::formats
