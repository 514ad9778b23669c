#include "formats/inputs/receiver_order.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Lists = std::vector<const NameList*>;

/// `(name: "RV", "CS", ... 12 in all)`
std::string quoted_lists(const Lists& lists) {
  constexpr std::size_t most_shown = 6;
  Words parts;
  for (const NameList* list : lists | std::views::take(3)) {
    Words shown;
    for (const std::string& name : list->names | std::views::take(most_shown))
      shown.push_back('"' + excerpt(name) + '"');
    if (shown.size() < list->names.size())
      shown.push_back(fmt::format("... {} in all", list->names.size()));
    parts.push_back(fmt::format("{}{}{}", excerpt(list->heading), list->heading.empty() ? "" : ": ",
                                fmt::join(shown, ", ")));
  }
  return fmt::format("({})", fmt::join(parts, "; "));
}

[[noreturn]] void refuse_names(const Lists& traces, const Lists& receivers,
                               std::string_view problem) {
  refuse_order(fmt::format("its traces' names {} and the receivers' {} {}", quoted_lists(traces),
                           quoted_lists(receivers), problem));
}

bool has_figures(const NameList* list) {
  return list->names.front().find_first_of("0123456789") != std::string::npos;
}

/// The first name that is out of order, if their numbers, as in "ch2", "2-CS" or "apex_2", have
/// been shuffled: they count without a gap in another order, or they were sorted as text.
std::optional<std::size_t> first_shuffled(const NameList* list) {
  Words numbers;
  for (const std::string& name : list->names) {
    const Words words = words_of_name(name);
    const auto number = std::ranges::find_if(words, is_numeral);
    if (number == words.end()) return std::nullopt;
    numbers.push_back(*number);
  }
  const auto later = first_out_of_order(numbers);
  if (list->main && numbering_of(list->names) && std::ranges::is_sorted(list->names)) return later;
  std::ranges::sort(numbers, {}, [](const std::string& word) { return parse_number(word); });
  return count_up(numbers) ? later : std::nullopt;
}

/// One side's lists that no match accounts for. Constants, fractions and pandas' row numbers name
/// nothing.
struct Unmatched {
  Lists counts;  ///< As 1, 2, 3 or "ch1", "ch2", "ch3".
  Lists names;   ///< Any others, whatever their heading.

  Unmatched(const std::vector<NameList>& lists, const std::set<const NameList*>& matched) {
    const auto is_whole = [](const std::string& name) {
      return parse_number(name) == std::floor(parse_number(name).value_or(0));
    };
    for (const NameList& list : lists) {
      const bool is_index = list.heading.empty() && !list.main;
      if (matched.contains(&list) || is_constant(list)) continue;
      if (holds_numbers(list) && (is_index || !std::ranges::all_of(list.names, is_whole))) continue;
      (count_up(list.names) ? counts : names).push_back(&list);
    }
  }
};

/// Whether a word of one list's first name is in the other list, as "CS" of "CS1" is in "CS tip".
bool share_a_word(const NameList* one, const NameList* other) {
  Words words = words_of_name(one->names.front());
  std::erase_if(words, is_numeral);
  return std::ranges::any_of(other->names, [&](const std::string& name) {
    const Words theirs = words_of_name(name);
    return std::ranges::find_first_of(theirs, words) != theirs.end();
  });
}

/// With no names to go by, nothing that the two sides carry may suggest another order.
void refuse_unmatched(const Unmatched& own, const Unmatched& theirs) {
  if (!own.names.empty() && !theirs.names.empty())
    refuse_names(own.names, theirs.names, "do not match");
  for (const NameList* list : own.names) {
    if (const auto later = first_shuffled(list)) {
      refuse_order(fmt::format(R"(its traces have "{}" before "{}")",
                               excerpt(list->names[*later - 1]), excerpt(list->names[*later])));
    }
    if (has_figures(list) && !theirs.counts.empty())
      refuse_names({list}, theirs.counts, "may be numbered in different orders");
  }
  for (const NameList* count : own.counts) {
    for (const NameList* list : theirs.names) {
      // pandas and xarray count from 0 where nobody gave names.
      const bool are_ids = list->main && holds_numbers(*list);
      if (share_a_word(count, list)) refuse_names({count}, {list}, "do not match");
      if (count->names.front() != "0" && (are_ids || first_shuffled(list)))
        refuse_names({count}, {list}, "may be numbered in different orders");
    }
  }
}

/// A line such as "# channels: His, CS" can't be laid on the columns, but may tell an order.
void refuse_title(const std::string& title, const std::vector<NameList>& receivers) {
  const auto spaced = [](const std::string& text) {
    return fmt::format(" {} ", fmt::join(words_of_name(text), " "));
  };
  const std::string text = spaced(title);
  for (const NameList& list : receivers) {
    const auto is_in_title = [&](auto& name) { return text.find(spaced(name)) != text.npos; };
    if (!title.empty() && !holds_numbers(list) && tell_apart(list.names) &&
        2 * std::ranges::count_if(list.names, is_in_title) > std::ssize(list.names))
      refuse_order("its title has the receivers' names " + quoted_lists({&list}));
  }
}

}  // namespace

void refuse_order(const std::string& finding) {
  bad_input(
      R"({}. Give each trace the name that its receiver has in a column "name". Or, if they are in )"
      R"(the receivers' order, say so: {{ data = ..., order = "receivers" }})",
      finding);
}

std::optional<TraceOrder> order_by_names(const std::vector<NameList>& receivers,
                                         const std::vector<NameList>& traces,
                                         const std::string& title) {
  const std::vector<NameMatch> matches = find_matches(receivers, traces);
  const auto best = std::ranges::max_element(matches, {}, &NameMatch::certainty);
  const bool is_named = best != matches.end() && best->certainty != Certainty::weak;
  const auto agrees = [&](const NameMatch& match) {
    return is_named ? match.order == best->order : std::ranges::is_sorted(match.order);
  };
  std::set<const NameList*> matched;
  int counting_sides = 2;  // Numbers that count up on both sides agree by chance.
  for (const NameMatch& match : matches | std::views::filter(agrees)) {
    matched.insert(match.receivers.begin(), match.receivers.end());
    matched.insert(match.traces.begin(), match.traces.end());
    if (match.certainty != Certainty::weak)
      counting_sides = std::min(counting_sides, match.counting_sides);
  }
  for (const NameMatch& match : matches) {
    if (agrees(match) || (counting_sides < 2 && match.certainty < best->certainty)) continue;
    if (match.certainty != Certainty::weak)
      refuse_names(match.traces, match.receivers, "match in two orders");
    // A sorted table keeps pandas' row numbers, which a fresh count says nothing against.
    const NameList& theirs = *match.receivers.front();
    const Words& own = match.traces.front()->names;
    if (theirs.heading.empty() && !theirs.main && own.front() == "0" && count_up(own)) continue;
    refuse_names(match.traces, match.receivers,
                 "have the same numbers in another order, but those may count something else");
  }
  Unmatched own(traces, matched);
  const Unmatched theirs(receivers, matched);
  for (const NameList* list : own.names) {
    for (const NameList* other : theirs.names) {
      if (belong_together(*list, *other) && !holds_numbers(*other))
        refuse_names({list}, {other}, "do not match");
    }
  }
  if (counting_sides == 1 && !own.names.empty() && !theirs.names.empty())
    refuse_names(own.names, theirs.names, "do not match");
  if (counting_sides < 2) return best->order;
  for (const NameList& list : traces) {  // Even row numbers may tell that the traces were moved.
    if (list.heading.empty() && !matched.contains(&list) && holds_numbers(list) &&
        first_shuffled(&list))
      own.names.push_back(&list);
  }
  refuse_unmatched(own, theirs);
  refuse_title(title, receivers);
  return std::nullopt;
}

}  // namespace adhex::formats
