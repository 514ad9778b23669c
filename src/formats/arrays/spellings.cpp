#include "formats/arrays/spellings.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "formats/text.hpp"

namespace adhex::formats {
namespace {

bool is_figure(char c) { return c >= '0' && c <= '9'; }
bool is_small(char c) { return c >= 'a' && c <= 'z'; }
bool is_capital(char c) { return c >= 'A' && c <= 'Z'; }

/// "Inf" is a wall of the heart.
std::optional<double> finite_number(std::string_view text) {
  const auto number = parse_number(text);
  return number && std::isfinite(*number) ? number : std::nullopt;
}

/// Moves the words that all lists have to `shared`. The lists are sorted.
void take_shared_words(std::vector<Words>& lists, Words& shared) {
  Words common = lists.front();
  for (const Words& words : lists) {
    Words both;
    std::ranges::set_intersection(common, words, std::back_inserter(both));
    common = std::move(both);
  }
  for (const std::string& word : common) {
    for (Words& words : lists) words.erase(std::ranges::find(words, word));
    shared.push_back(word);
  }
}

/// The same for the numbers that all lists start or end with.
void take_shared_ends(std::vector<Words>& lists, Words& shared) {
  for (int end = 0; end < 2; ++end) {
    while (std::ranges::all_of(lists, [&](const Words& numbers) {
      return !numbers.empty() && numbers.back() == lists.front().back();
    })) {
      shared.push_back(lists.front().back());
      for (Words& numbers : lists) numbers.pop_back();
    }
    for (Words& numbers : lists) std::ranges::reverse(numbers);
  }
}

std::size_t count_different(const Words& names) {
  return std::set<std::string_view>(names.begin(), names.end()).size();
}

}  // namespace

bool tell_apart(const Words& names) { return count_different(names) == names.size(); }

Words differing_parts(Words names) {
  std::ranges::transform(names, names.begin(), lowercase);
  for (int end = 0; end < 2; ++end) {
    std::string_view shared = names.front();
    for (const std::string& name : names)
      shared = {shared.begin(), std::ranges::mismatch(shared, name).in1};
    const std::size_t length = shared.size();
    for (std::string& name : names) std::ranges::reverse(name.erase(0, length));
  }
  return names;
}

bool is_numeral(const std::string& word) { return is_figure(word.front()) || word.front() == '-'; }

Words words_of_name(const std::string& name) {
  if (const auto number = finite_number(name)) return {fmt::to_string(*number)};
  Words words;
  char before = 0;  // Or 0 after a mark.
  for (const char c : name) {
    const bool counts = is_figure(c) || is_small(c) || is_capital(c) || c == '\'' ||
                        static_cast<unsigned char>(c) > 127;
    if (counts) {
      if (before == 0 || is_figure(c) != is_figure(before) || (is_small(before) && is_capital(c)))
        words.emplace_back();
      if (words.back() == "0") words.back().clear();
      words.back() += c;
    }
    before = counts ? c : '\0';
  }
  std::ranges::transform(words, words.begin(), lowercase);
  return words;
}

std::array<Spelling, 3> spellings_of(const Words& names) {
  Spelling by_words;
  Spelling run_together;
  std::vector<Words> letters(names.size());
  std::vector<Words> numbers(names.size());
  for (std::size_t i = 0; i < names.size(); ++i) {
    std::string& whole = run_together.names.emplace_back();
    for (std::string& word : words_of_name(names[i])) {
      whole += word;
      (is_numeral(word) ? numbers : letters)[i].push_back(std::move(word));
    }
    std::ranges::sort(letters[i]);
  }
  if (!names.empty()) {
    take_shared_words(letters, by_words.shared);
    take_shared_ends(numbers, by_words.shared);
  }
  std::ranges::sort(by_words.shared);
  for (std::size_t i = 0; i < names.size(); ++i) {
    letters[i].insert(letters[i].end(), numbers[i].begin(), numbers[i].end());
    by_words.names.push_back(fmt::to_string(fmt::join(letters[i], " ")));
  }
  const std::size_t different = count_different(names);
  if (count_different(by_words.names) < different) by_words.names = differing_parts(names);
  for (Spelling* loose : {&by_words, &run_together}) {
    if (count_different(loose->names) < different) *loose = {names};
  }
  return {Spelling{names}, std::move(by_words), std::move(run_together)};
}

std::optional<std::vector<double>> numbering_of(const Words& names) {
  Words rests(names.size());
  std::ranges::transform(names, rests.begin(), lowercase);
  const bool bare = std::ranges::all_of(names, [](auto& name) { return !!finite_number(name); });
  for (int end = 0; end < 2 && !bare; ++end) {
    std::string_view shared = rests.front();
    for (const std::string& rest : rests)
      shared = {shared.begin(), std::ranges::mismatch(shared, rest).in1};
    // The figures next to the part that differs belong to its number.
    const std::size_t length = shared.find_last_not_of("0123456789.") + 1;
    const bool ends_in_stop = length > 0 && length < shared.size() && shared[length] == '.';
    for (std::string& rest : rests) std::ranges::reverse(rest.erase(0, length + ends_in_stop));
  }
  std::vector<double> numbers;
  for (const std::string& rest : rests) {
    const auto number = finite_number(rest);
    if (!number) return std::nullopt;
    numbers.push_back(*number);
  }
  return numbers;
}

std::optional<std::size_t> first_out_of_order(const Words& names) {
  const auto numbers = numbering_of(names);
  if (!numbers || std::ranges::is_sorted(*numbers)) return std::nullopt;
  if (std::set(numbers->begin(), numbers->end()).size() < names.size()) return std::nullopt;
  return std::ranges::is_sorted_until(*numbers) - numbers->begin();
}

bool count_up(const Words& names) {
  const auto numbers = numbering_of(names);
  const auto skips = [](double one, double next) { return next != one + 1; };
  return numbers && std::ranges::adjacent_find(*numbers, skips) == numbers->end();
}

}  // namespace adhex::formats
