#include "formats/inputs/headings.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <span>

#include "base/error.hpp"
#include "formats/arrays/dtype.hpp"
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

/// Only tables have headings, and their values are packed doubles.
Array with_columns(const Array& table, const Places& places) {
  const Shape& shape = table.view.shape;
  const std::span all(static_cast<const double*>(table.view.data), shape[0] * shape[1]);
  std::vector<double> values;
  for (std::size_t row = 0; row < all.size(); row += places.size()) {
    for (const std::size_t place : places) values.push_back(all[row + place]);
  }
  Array moved = table;
  moved.view = packed_array(Bytes::adopt(std::move(values)), "<f8", shape, Order::c).view;
  moved.headings.clear();
  return moved;
}

void refuse_misplaced_names(const Words& headings, const Words& names) {
  std::map<std::string, std::size_t> listed;
  for (std::size_t i = 0; i < names.size(); ++i) listed[lowercase(names[i])] = i;
  for (std::size_t i = 0; i < headings.size() && headings.size() == names.size(); ++i) {
    const auto found = listed.find(lowercase(headings[i]));
    if (found == listed.end() || found->first == lowercase(names[i])) continue;
    bad_input(
        "column {} is headed \"{}\", which is receiver {}; head each column with the name of a "
        "different receiver, or remove the header",
        i + 1, excerpt(headings[i]), found->second + 1);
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

}  // namespace

ArrayPtr in_order_of_axes(const ArrayPtr& array) {
  if (array->headings.size() != 3) return array;
  auto places = places_of({"x", "y", "z"}, differing_parts(array->headings));
  if (!places) places = numbered_places(array->headings);
  return places ? std::make_shared<Array>(with_columns(*array, *places)) : array;
}

ArrayPtr rows_by_name(const Array& array, const Words& names) {
  if (array.headings.empty()) return nullptr;
  if (const auto places = places_of(names, array.headings)) {
    return transposed(with_columns(array, *places));
  }
  refuse_misplaced_names(array.headings, names);
  refuse_shuffled_numbers(array.headings);
  if (array.view.shape[0] == array.view.shape[1] && array.headings.size() > 1) {
    bad_input(
        "it is square, so its headings may be receivers or times; give the table of receivers a "
        "column \"name\" with these headings, or remove the header");
  }
  return nullptr;
}

}  // namespace adhex::formats
