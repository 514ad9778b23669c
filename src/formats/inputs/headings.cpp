#include "formats/inputs/headings.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/inputs/named_axes.hpp"
#include "formats/inputs/spellings.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Words = std::vector<std::string>;
using Places = std::vector<std::size_t>;

/// The column of each of `wanted`, if the headings are those in some order. Case is ignored.
std::optional<Places> places_of(const Words& wanted, const Words& headings) {
  std::map<std::string, std::size_t> left;
  for (std::size_t i = 0; i < headings.size(); ++i) left[lowercase(headings[i])] = i;
  Places places;
  for (const std::string& word : wanted) {
    if (const auto found = left.extract(lowercase(word))) places.push_back(found.mapped());
  }
  if (places.size() != wanted.size() || places.size() != headings.size()) return std::nullopt;
  return places;
}

/// "V02 (mV)" and "V10 (mV)" give "2" and "10".
Words differing_parts(Words headings) {
  std::ranges::transform(headings, headings.begin(), lowercase);
  for (int end = 0; end < 2; ++end) {
    std::string_view shared = headings.front();
    for (const std::string& heading : headings) {
      shared = {shared.begin(), std::ranges::mismatch(shared, heading).in1};
    }
    const std::size_t length = shared.size();
    for (std::string& heading : headings) std::ranges::reverse(heading.erase(0, length));
  }
  for (std::string& heading : headings) {
    heading.erase(0, std::min(heading.find_first_not_of('0'), heading.size() - 1));
  }
  return headings;
}

/// The columns in the order of their numbers, if the headings count them from 0 or from 1.
std::optional<Places> numbered_places(const Words& headings) {
  const Words parts = differing_parts(headings);
  const std::size_t first = std::ranges::count(parts, "0") > 0 ? 0 : 1;
  Words numbers;
  for (std::size_t i = 0; i < parts.size(); ++i) numbers.push_back(std::to_string(first + i));
  return places_of(numbers, parts);
}

Array with_columns(const Array& table, const Places& places) {
  Array moved = picked(table, 1, places);
  moved.headings.clear();
  return moved;
}

/// "CS 1-2" and "cs_1_2" are one name. A number keeps its sign.
Words squeezed(Words names) {
  for (std::string& name : names) {
    if (parse_number(name)) continue;
    std::erase_if(name, [](char c) { return c == ' ' || c == '-' || c == '_'; });
  }
  return names;
}

bool are_numbers(const Words& names) {
  return std::ranges::all_of(names,
                             [](const auto& name) { return parse_number(name).has_value(); });
}

/// As a row and a column are. Labels may have either first.
bool are_pairs_of_numbers(const Words& names) {
  return std::ranges::all_of(names, [](const std::string& name) {
    const std::size_t space = name.find(' ');
    return space != std::string::npos &&
           are_numbers({name.substr(0, space), name.substr(space + 1)});
  });
}

/// The column of each name, if the headings are the names and a part that they all share, such as
/// "V_" or " (mV)". A number after such a part may be a channel's, and not a name.
std::optional<Places> places_of_names(const Words& names, const Words& headings) {
  if (const auto places = places_of(names, headings)) return places;
  if (const auto places = places_of(squeezed(names), squeezed(headings))) return places;
  if (names.size() != headings.size()) return std::nullopt;
  if (are_numbers(names) == are_numbers(headings)) {
    for (const Words& spelling : plain_spellings(headings, Omit::shared_parts)) {
      if (const auto places = places_of(plainly_spelled(names), spelling)) return places;
    }
  }
  const auto places = places_of(differing_parts(names), differing_parts(headings));
  for (std::size_t i = 0; places && i < names.size(); ++i) {
    const std::size_t at = lowercase(headings[(*places)[i]]).find(lowercase(names[i]));
    if (at == std::string::npos || (at > 0 && parse_number(names[i]))) return std::nullopt;
  }
  return places;
}

/// In lower case, with spaces in place of "_" and ":".
std::string spaced(const std::string& text) {
  return replaced(replaced(lowercase(text), "_", " "), ":", " ");
}

/// The heading, its words before any bracket, and its runs of a few words, as "CS 1-2" is one.
Words words_in(const std::string& heading) {
  constexpr std::size_t longest_run = 4;
  Words words{spaced(heading)};
  std::istringstream first(spaced(heading.substr(0, heading.find_first_of("([", 1))));
  for (std::string word; first >> word;) words.push_back(word);
  std::istringstream whole(words.front());
  Words runs;
  for (std::string word; whole >> word; runs.push_back(word)) {
    if (runs.size() == longest_run) runs.erase(runs.begin());
    for (std::string& run : runs) words.push_back(run += ' ' + word);
  }
  return words;
}

/// Whether numbers start again, as in "CS 1", "CS 2", "His 1", and so are not the receivers'.
bool numbered_in_groups(const Words& headings) {
  std::map<std::string, std::set<std::string>> holders;
  for (const std::string& heading : headings) {
    for (const std::string& word : words_in(heading)) {
      if (parse_number(word)) holders[word].insert(heading);
    }
  }
  return std::ranges::any_of(holders, [&](const auto& entry) {
    return entry.second.size() > 1 && entry.second.size() < headings.size();
  });
}

void refuse_misplaced_names(const Words& headings, const Words& names) {
  std::map<std::string, std::size_t> listed;
  for (std::size_t i = 0; i < names.size(); ++i) listed[spaced(names[i])] = i;
  const bool groups = numbered_in_groups(headings);
  for (std::size_t i = 0; i < headings.size() && headings.size() == names.size(); ++i) {
    Words words = words_in(headings[i]);
    if (groups && !parse_number(headings[i])) {
      std::erase_if(words, [](const std::string& word) { return parse_number(word).has_value(); });
    }
    const auto named =
        std::ranges::find_if(words, [&](const std::string& word) { return listed.contains(word); });
    if (named == words.end() || std::ranges::count(words, spaced(names[i])) > 0) continue;
    bad_input(
        "column {} is headed \"{}\", which is receiver {}; head each column with the name of a "
        "different receiver, or remove the header",
        i + 1, excerpt(headings[i]), listed.at(*named) + 1);
  }
}

/// The numbers may be places among the receivers, or channels that the receivers follow.
void refuse_shuffled_numbers(const Words& headings) {
  const auto places = numbered_places(headings);
  if (!places || std::ranges::is_sorted(*places)) return;
  const auto later = std::ranges::is_sorted_until(*places);
  bad_input(
      "its header has \"{}\" before \"{}\"; sort the columns, or give the table of receivers a "
      "column \"name\" with these headings",
      excerpt(headings[*later]), excerpt(headings[*(later - 1)]));
}

Words as_text(const std::vector<double>& numbers) {
  Words words;
  for (const double number : numbers) words.push_back(fmt::to_string(number));
  return words;
}

/// pandas numbers rows and columns that have no names, so these need not be the receivers'.
void refuse_default_numbers(const std::vector<double>& given, const Words& names) {
  if (given.size() != names.size()) return;
  const Words numbers = as_text(given);
  const auto places = places_of(names, numbers);
  if (!places || std::ranges::is_sorted(*places)) return;
  bad_input(
      "its traces are headed {}, {}, ..., which may be their places or the receivers' names, and "
      "those come in another order; sort the receivers by name, or call them \"ch0\", \"ch1\", ... "
      "in both tables",
      numbers[0], numbers[1]);
}

[[noreturn]] void refuse_other_column() {
  bad_input(
      "its headings are in a column of the receivers' table, but in another order; if they name "
      "the receivers, call that column \"name\", and otherwise remove it");
}

[[noreturn]] void refuse_likely_names() {
  bad_input(
      "its headings or labels look like the receivers' names, in another order; give the table of "
      "receivers a column \"name\" with just these headings, or remove them");
}

/// Labels that name no receiver leave the traces in their order, so they must not suggest another.
void refuse_other_order(const std::vector<Words>& lists, const PointNames& names) {
  std::vector<Words> known{plainly_spelled(names.own)};
  std::ranges::transform(names.others, std::back_inserter(known), plainly_spelled);
  bool suggested = false;
  for (const Words& labels : lists) {
    if (labels.empty()) continue;
    for (const Words& spelling : plain_spellings(labels, Omit::any_parts)) {
      for (const Words& listed : known) {
        if (listed == spelling) return;
        suggested |= listed.size() == spelling.size() && places_of(listed, spelling);
      }
    }
  }
  if (suggested) refuse_likely_names();
}

/// They may be the numbers of that column, or count something else.
void refuse_other_numbers(const Words& numbers, const PointNames& names) {
  for (const Words& other : names.others) {
    const auto places = are_numbers(other) ? places_of(other, numbers) : std::nullopt;
    if (places && !std::ranges::is_sorted(*places)) refuse_other_column();
  }
}

/// By another column of the receivers' table, whatever it is called. Numbers there may as well
/// count something else.
std::optional<Places> places_of_other_names(const PointNames& names, const Words& headings) {
  refuse_other_numbers(headings, names);
  std::set<Places> by_text;
  bool by_pairs = false;
  for (const Words& other : names.others) {
    const bool numbers = are_numbers(other);
    const auto places = numbers ? places_of(other, headings) : places_of_names(other, headings);
    if (!places) continue;
    if (std::ranges::is_sorted(*places)) return places;
    if (are_pairs_of_numbers(other)) {
      by_pairs = true;
    } else {
      by_text.insert(*places);
    }
  }
  if (by_text.size() > 1) refuse_other_column();
  if (by_text.empty() && by_pairs) refuse_likely_names();
  return by_text.empty() ? std::nullopt : std::optional(*by_text.begin());
}

std::optional<Places> places_by_any(const PointNames& names, const Words& headings) {
  const auto places = places_of_names(names.own, headings);
  return places ? places : places_of_other_names(names, headings);
}

/// By the headings, or by another list of text. Headings of text count for most.
std::optional<Places> places_by_labels(const PointNames& names, const Words& headings,
                                       const std::vector<Words>& others) {
  if (!are_numbers(headings)) {
    if (auto places = places_by_any(names, headings)) return places;
  }
  std::set<Places> found;
  for (const Words& other : others | std::views::filter(std::not_fn(are_numbers))) {
    if (const auto places = places_by_any(names, other)) found.insert(*places);
  }
  const auto agrees = [&](const Words& other) {
    return places_of(other, headings) == *found.begin();
  };
  if (!found.empty() && !headings.empty() && std::ranges::none_of(names.others, agrees)) {
    if (const auto places = places_by_any(names, headings)) found.insert(*places);
  }
  if (found.size() > 1) bad_input("it has the receivers' names in two orders; drop one list");
  if (!found.empty()) return *found.begin();
  return headings.empty() ? std::nullopt : places_by_any(names, headings);
}

}  // namespace

ArrayPtr in_order_of_axes(const ArrayPtr& array) {
  if (array->headings.size() != 3) return array;
  auto places = places_of({"x", "y", "z"}, differing_parts(array->headings));
  if (!places) places = numbered_places(array->headings);
  return places ? std::make_shared<Array>(with_columns(*array, *places)) : array;
}

ArrayPtr rows_by_name(const Array& array, const PointNames& names) {
  if (!array.row_names.empty() && !array.electrodes) {
    Array columns = *transposed(array);
    columns.headings = std::exchange(columns.row_names, {});
    return rows_by_name(columns, names);
  }
  const std::vector<Axis>& axes = array.description.axes;
  const std::vector<Words> others = axes.empty() ? std::vector<Words>() : axes[1].other_labels;
  if (array.headings.empty() && others.empty() && !axes.empty() && !axes[0].other_labels.empty())
    return rows_by_name(*transposed(array), names);
  if (const auto places = places_by_labels(names, array.headings, others))
    return transposed(with_columns(array, *places));
  for (const Words& other : others) {
    if (!are_numbers(other) || places_of(names.own, other))
      refuse_misplaced_names(other, names.own);
    refuse_other_numbers(other, names);
  }
  std::vector<double> numbers(array.numbered_columns);
  std::iota(numbers.begin(), numbers.end(), 0.0);
  refuse_default_numbers(numbers, names.own);
  for (const Axis& axis : axes) {
    if (is_time_axis(axis.name)) continue;
    refuse_default_numbers(axis.coordinates, names.own);
    refuse_other_numbers(as_text(axis.coordinates), names);
  }
  if (!array.headings.empty()) {
    const Words parts = differing_parts(array.headings);
    refuse_other_numbers(parts, names);
    const auto places = are_numbers(parts) ? places_of(names.own, parts) : std::nullopt;
    if (places && !std::ranges::is_sorted(*places)) {
      bad_input(
          "the numbers in its headings are the receivers' names, in another order; head each "
          "column with its receiver's name alone, or remove the header");
    }
  }
  if (array.headings.empty() && others.empty()) return nullptr;
  refuse_misplaced_names(array.headings, names.own);
  auto texts = names.others | std::views::filter(std::not_fn(are_numbers)) |
               std::views::filter(std::not_fn(are_pairs_of_numbers));
  if (std::ranges::distance(texts) == 1) refuse_misplaced_names(array.headings, texts.front());
  if (!array.headings.empty()) refuse_shuffled_numbers(array.headings);
  std::vector<Words> lists{array.headings};
  std::ranges::copy_if(others, std::back_inserter(lists), std::not_fn(are_numbers));
  refuse_other_order(lists, names);
  if (has_time_axis(array)) return transposed(array);
  if (array.view.shape[0] == array.view.shape[1] && array.view.shape[1] > 1) {
    bad_input(
        "it is square, so its headings may be receivers or times; give the table of receivers a "
        "column \"name\" with these headings, or remove the header");
  }
  return nullptr;
}

}  // namespace adhex::formats
