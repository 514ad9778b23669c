#include "formats/inputs/spellings.hpp"

#include <algorithm>
#include <set>
#include <span>

#include "base/error.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Runs = std::vector<std::string>;

/// Its runs of letters and of digits. All that is not ASCII counts as a letter.
Runs runs_of_name(const std::string& name) {
  if (const auto number = parse_number(name)) return {fmt::to_string(*number)};
  const auto is_numeral = [](char c) { return c >= '0' && c <= '9'; };
  Runs runs;
  bool goes_on = false;
  for (const char c : lowercase(name)) {
    const bool counts =
        is_numeral(c) || (c >= 'a' && c <= 'z') || static_cast<unsigned char>(c) > 127;
    if (counts) {
      if (!goes_on || is_numeral(c) != is_numeral(runs.back().back())) runs.emplace_back();
      if (runs.back() == "0") runs.back().clear();
      runs.back() += c;
    }
    goes_on = counts;
  }
  return runs;
}

std::string spelled_out(std::span<const std::string> runs) {
  return fmt::to_string(fmt::join(runs, " "));
}

}  // namespace

std::vector<std::string> plainly_spelled(const std::vector<std::string>& names) {
  std::vector<std::string> plain;
  plain.reserve(names.size());
  for (const std::string& name : names) plain.push_back(spelled_out(runs_of_name(name)));
  return plain;
}

std::vector<std::vector<std::string>> plain_spellings(const std::vector<std::string>& labels,
                                                      Omit omit) {
  constexpr std::size_t most_omitted = 2;
  std::vector<Runs> all(labels.size());
  std::ranges::transform(labels, all.begin(), runs_of_name);
  std::vector<std::vector<std::string>> spellings;
  for (std::size_t before = 0; before <= most_omitted; ++before) {
    for (std::size_t after = 0; after <= most_omitted; ++after) {
      std::vector<std::string> spelling;
      std::set<std::string> omitted;
      for (const std::span<const std::string> runs : all) {
        if (runs.size() <= before + after) break;
        spelling.push_back(spelled_out(runs.subspan(before, runs.size() - before - after)));
        omitted.insert(spelled_out(runs.first(before)) + ' ' + spelled_out(runs.last(after)));
      }
      if (spelling.size() == labels.size() && (omit == Omit::any_parts || omitted.size() == 1))
        spellings.push_back(std::move(spelling));
    }
  }
  return spellings;
}

}  // namespace adhex::formats
