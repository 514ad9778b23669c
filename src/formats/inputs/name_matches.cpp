#include "formats/inputs/name_matches.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <span>
#include <unordered_map>

#include "formats/arrays/spellings.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Lists = std::vector<const NameList*>;
using Permutation = std::vector<std::size_t>;

/// Names are joined from up to three of a side's first lists.
constexpr std::size_t most_joinable = 8;

std::string plain_heading(const NameList& list) {
  return fmt::to_string(fmt::join(words_of_name(list.heading), ""));
}

bool only_counts_up(const NameList* list) { return holds_numbers(*list) && count_up(list->names); }

/// Such a list may have the name of another electrode in each row. An attribute may be stale.
bool names_another(const NameList* list) {
  return std::ranges::any_of(words_of_name(list->heading), [](const std::string& word) {
    return word == "ref" || word == "reference" || word == "partner" || word == "attribute" ||
           word.starts_with("neighbo");
  });
}

/// The names that one list gives, or several together.
struct Naming {
  explicit Naming(Lists given) : lists(std::move(given)) {
    Words names = lists.front()->names;
    for (const NameList* list : std::span(lists).subspan(1)) {
      for (std::size_t i = 0; i < names.size(); ++i) names[i] += ' ' + list->names[i];
    }
    spellings = spellings_of(names);
    for (std::size_t way = 0; way < spellings.size(); ++way) {
      for (const std::string& name : spellings[way].names)
        sums[way] += std::hash<std::string>()(name);
    }
    for (const NameList* list : lists) {
      headings.push_back(plain_heading(*list));
      counts |= only_counts_up(list);
      has_constant |= is_constant(*list);
    }
  }

  bool is_joined() const { return lists.size() > 1; }
  bool is_main() const { return !is_joined() && lists.front()->main; }

  Lists lists;
  std::array<Spelling, 3> spellings;
  std::array<std::size_t, 3> sums{};  ///< Of each spelling's hashes, which no order changes.
  Words headings;
  bool counts = false;
  bool has_constant = false;
};

std::vector<Naming> single_namings(const Lists& lists) {
  std::vector<Naming> namings;
  for (const NameList* list : lists) {
    if (!is_constant(*list)) namings.emplace_back(Lists{list});
  }
  return namings;
}

void add_joined(const Lists& part, std::vector<Naming>& namings) {
  Lists numbers = part;
  std::erase_if(numbers, [](auto* list) { return !holds_numbers(*list); });
  if (std::ranges::all_of(part, [](auto* list) { return is_constant(*list); })) return;
  namings.emplace_back(part);
  if (part.size() != 3 || numbers.size() != 2) return;
  // Beside text, either of two numbers may come first. If both ways match, the job is refused.
  Lists swapped = part;
  std::iter_swap(std::ranges::find(swapped, numbers[0]), std::ranges::find(swapped, numbers[1]));
  namings.emplace_back(swapped);
}

void add_joined_namings(Lists lists, std::vector<Naming>& namings) {
  std::ranges::stable_partition(lists, [](auto* list) { return !is_constant(*list); });
  lists.resize(std::min(lists.size(), most_joinable));
  for (auto first = lists.begin(); first != lists.end(); ++first) {
    for (auto second = first + 1; second != lists.end(); ++second) {
      add_joined({*first, *second}, namings);
      for (auto third = second + 1; third != lists.end(); ++third)
        add_joined({*first, *second, *third}, namings);
    }
  }
}

/// Nothing unless `given` has each of the different names of `wanted` once.
std::optional<Permutation> places_of(const Words& wanted, const Words& given) {
  std::unordered_map<std::string_view, std::size_t> left;
  for (std::size_t i = 0; i < given.size(); ++i) left[given[i]] = i;
  Permutation order;
  for (const std::string& name : wanted) {
    const auto found = left.extract(name);
    if (!found) return std::nullopt;
    order.push_back(found.mapped());
  }
  return order;
}

bool has_letters(const Words& names) {
  return std::ranges::any_of(names, [](const std::string& name) {
    return !std::ranges::all_of(words_of_name(name), is_numeral);
  });
}

/// What two equal spellings have in common.
enum class Common : std::uint8_t { nothing, a_number_among_other_words, numbers, text };

/// One side may add a prefix or a unit to all names, but "RV apex" is not "LV apex".
Common common_to(const Spelling& one, const Spelling& other, bool joined) {
  const bool nested = std::ranges::includes(one.shared, other.shared) ||
                      std::ranges::includes(other.shared, one.shared);
  // "1-2" names a pair of poles, and counts nothing.
  const bool paired = !joined && words_of_name(one.names.front()).size() > 1;
  if (paired || has_letters(one.names)) return nested ? Common::text : Common::nothing;
  if (nested && has_letters(one.shared) && has_letters(other.shared)) return Common::text;
  return one.shared == other.shared ? Common::numbers : Common::a_number_among_other_words;
}

bool have_one_heading(const Naming& one, const Naming& other) {
  return one.headings == other.headings && std::ranges::count(one.headings, "") == 0;
}

Certainty certainty_of(const Naming& receivers, const Naming& traces, Common common) {
  const bool one_heading = have_one_heading(receivers, traces);
  const bool together = one_heading || (receivers.is_main() && traces.is_main());
  const bool counts = receivers.counts || traces.counts;
  if (common == Common::text) return together && !counts ? Certainty::sure : Certainty::likely;
  // pandas and xarray count from 0 where nobody gave names.
  const bool unasked = traces.counts && traces.spellings[1].names.front() == "0";
  if (common != Common::numbers || !together || unasked) return Certainty::weak;
  return one_heading && !counts ? Certainty::sure : Certainty::likely;
}

std::optional<NameMatch> match_of(const Naming& receivers, const Naming& traces) {
  const bool one_heading = have_one_heading(receivers, traces);
  const auto has_filler = [](const Naming& naming) { return naming.counts || naming.has_constant; };
  // A constant or a running number would make any two lists of numbers pass for names.
  if (receivers.is_joined() && traces.is_joined() &&
      (one_heading ? receivers.has_constant : has_filler(receivers) || has_filler(traces))) {
    return std::nullopt;
  }
  for (std::size_t way = 0; way < receivers.spellings.size(); ++way) {
    if (receivers.sums[way] != traces.sums[way]) continue;
    const Spelling& wanted = receivers.spellings[way];
    const Spelling& given = traces.spellings[way];
    const Common common = common_to(wanted, given, receivers.is_joined() || traces.is_joined());
    if (common == Common::nothing) continue;
    NameMatch match{.receivers = receivers.lists,
                    .traces = traces.lists,
                    .counting_sides = int{receivers.counts} + int{traces.counts}};
    const bool may_move = one_heading || (std::ranges::none_of(receivers.lists, names_another) &&
                                          std::ranges::none_of(traces.lists, names_another));
    if (auto order = may_move ? places_of(wanted.names, given.names) : std::nullopt) {
      match.order = *std::move(order);
      match.certainty = certainty_of(receivers, traces, common);
      return match;
    }
    // Names that repeat can agree with the order, but can't give another.
    if (wanted.names != given.names) continue;
    match.order.resize(given.names.size());
    std::iota(match.order.begin(), match.order.end(), 0);
    return match;
  }
  return std::nullopt;
}

std::vector<NameMatch> matches_of(const std::vector<Naming>& receivers,
                                  const std::vector<Naming>& traces) {
  std::vector<NameMatch> matches;
  for (const Naming& wanted : receivers) {
    for (const Naming& given : traces) {
      if (auto match = match_of(wanted, given)) matches.push_back(*std::move(match));
    }
  }
  return matches;
}

Lists addresses_of(const std::vector<NameList>& lists) {
  Lists addresses;
  for (const NameList& list : lists) addresses.push_back(&list);
  return addresses;
}

}  // namespace

bool holds_numbers(const NameList& list) {
  return std::ranges::all_of(list.names, [](const std::string& name) {
    return std::isfinite(parse_number(name).value_or(NAN));
  });
}

bool is_constant(const NameList& list) {
  return std::ranges::adjacent_find(list.names, std::not_equal_to()) == list.names.end();
}

bool belong_together(const NameList& one, const NameList& other) {
  const std::string heading = plain_heading(one);
  return (one.main && other.main) || (!heading.empty() && heading == plain_heading(other));
}

std::vector<NameMatch> find_matches(const std::vector<NameList>& receivers,
                                    const std::vector<NameList>& traces) {
  Lists of_traces = addresses_of(traces);
  std::vector<Naming> given = single_namings(of_traces);
  if (given.empty()) return {};
  std::vector<Naming> wanted = single_namings(addresses_of(receivers));
  std::vector<NameMatch> matches = matches_of(wanted, given);
  const bool only_count = std::ranges::all_of(given, &Naming::counts);
  if (only_count || std::ranges::count(matches, Certainty::sure, &NameMatch::certainty) > 0)
    return matches;
  // Lists with the same headings are joined in the same order on both sides.
  std::ranges::stable_sort(of_traces, {}, [&](const NameList* list) {
    return std::ranges::find(receivers, plain_heading(*list), plain_heading) - receivers.begin();
  });
  add_joined_namings(addresses_of(receivers), wanted);
  add_joined_namings(of_traces, given);
  return matches_of(wanted, given);
}

}  // namespace adhex::formats
