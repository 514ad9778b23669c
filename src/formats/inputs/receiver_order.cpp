#include "formats/inputs/receiver_order.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Lists = std::vector<const NameList*>;

/// `name: "RV", "CS", ... (12 in all)`
std::string quoted_lists(const Lists& lists) {
  constexpr std::size_t most_shown = 6;
  Words parts;
  for (const NameList* list : lists) {
    Words shown;
    for (std::size_t i = 0; i < std::min(list->names.size(), most_shown); ++i)
      shown.push_back('"' + excerpt(list->names[i]) + '"');
    if (shown.size() < list->names.size())
      shown.push_back(fmt::format("... {} in all", list->names.size()));
    parts.push_back(fmt::format("{}{}{}", excerpt(list->heading), list->heading.empty() ? "" : ": ",
                                fmt::join(shown, ", ")));
  }
  parts.resize(std::min<std::size_t>(parts.size(), 3));
  return fmt::format("({})", fmt::join(parts, "; "));
}

[[noreturn]] void refuse_names(const Lists& traces, const Lists& receivers,
                               std::string_view problem) {
  bad_input(
      "its traces' names {} and the receivers' {} {}. Give each trace the name that its receiver "
      "has in a column \"name\", or remove the traces' names if they are in the receivers' order",
      quoted_lists(traces), quoted_lists(receivers), problem);
}

Lists united(Lists lists, const Lists& more) {
  for (const NameList* list : more) {
    if (std::ranges::count(lists, list) == 0) lists.push_back(list);
  }
  return lists;
}

bool has_figures(const NameList* list) {
  return std::ranges::any_of(list->names, [](const std::string& name) {
    return name.find_first_of("0123456789") != std::string::npos;
  });
}

/// Whether its text sorts the rows into kinds, and is not names of which some repeat by mistake.
bool holds_groups(const NameList& list) {
  const std::set<std::string_view> different(list.names.begin(), list.names.end());
  return 3 * different.size() <= 2 * list.names.size() && !has_figures(&list);
}

bool holds_whole_numbers(const NameList& list) {
  return std::ranges::all_of(list.names, [](const std::string& name) {
    const double number = parse_number(name).value_or(NAN);
    return number == std::floor(number);
  });
}

/// " cs 1 2 ", so that one name can be sought in another.
std::string spaced_words(const std::string& text) {
  return fmt::format(" {} ", fmt::join(words_of_name(text), " "));
}

/// Numbers aside.
bool share_a_word(const std::string& label, const Lists& lists) {
  Words words = words_of_name(label);
  std::erase_if(words, is_numeral);
  return std::ranges::any_of(lists, [&](const NameList* list) {
    return std::ranges::any_of(list->names, [&](const std::string& name) {
      const Words theirs = words_of_name(name);
      return std::ranges::find_first_of(theirs, words) != theirs.end();
    });
  });
}

/// Whether it has a time of day, as "9:05", or a date, as "2024-05-12" or "12 May 2024".
bool is_timestamp(const std::string& text) {
  std::string form = text;
  std::ranges::replace_if(
      form, [](char c) { return c >= '0' && c <= '9'; }, '0');
  const Words words = words_of_name(text);
  const auto is_year = [](const std::string& word) {
    return word.size() == 4 && (word.starts_with("19") || word.starts_with("20"));
  };
  return form.find("0:00") != std::string::npos ||
         (words.size() >= 3 && std::ranges::count_if(words, is_numeral) >= 2 &&
          std::ranges::any_of(words, is_year));
}

/// Whether at least half of `labels` have one of those numbers in them.
bool refers_to(const NameList& labels, const NameList& numbers) {
  std::set<std::string> all;
  for (const std::string& number : numbers.names) all.insert(words_of_name(number).front());
  const auto has_one = [&](const std::string& label) {
    const Words words = words_of_name(label);
    return std::ranges::any_of(words, [&](const std::string& word) { return all.contains(word); });
  };
  return 2 * std::ranges::count_if(labels.names, has_one) >= std::ssize(labels.names);
}

/// Timestamps name nothing. Nor do numbers such as impedances, which neither count from 0 or 1 nor
/// turn up on the other side.
bool holds_measurements(const NameList& list, const std::vector<NameList>& other_side) {
  if (list.main) return false;
  if (!holds_numbers(list)) {
    return std::ranges::all_of(list.names,
                               [](const auto& cell) { return cell.empty() || is_timestamp(cell); });
  }
  const auto starts_count = [](const std::string& cell) { return parse_number(cell) <= 1; };
  return std::ranges::none_of(list.names, starts_count) &&
         std::ranges::none_of(other_side, [&](const NameList& other) {
           return belong_together(list, other) || refers_to(other, list);
         });
}

/// The lists of one side that no match accounts for, by what they can mean.
struct Unmatched {
  Lists names;
  Lists numbers;  ///< They tell the rows apart, and may be what names with figures refer to.
  Lists groups;   ///< Text that repeats, such as a chamber.

  /// Lists that `only_count` name nothing.
  Unmatched(const std::vector<NameList>& lists, const std::set<const NameList*>& matched,
            const std::function<bool(const NameList&)>& only_count) {
    Words joined(lists.empty() ? 0 : lists.front().names.size());
    for (const NameList& list : lists) {
      if (matched.contains(&list) || is_constant(list) || only_count(list)) continue;
      const bool bare = holds_numbers(list);
      if (bare && !holds_whole_numbers(list)) continue;
      if (list.main || (!bare && !holds_groups(list))) {
        names.push_back(&list);
        continue;
      }
      if (bare && list.heading.empty()) continue;  // pandas' row numbers.
      (bare ? numbers : groups).push_back(&list);
      for (std::size_t i = 0; i < joined.size(); ++i) joined[i] += ' ' + list.names[i];
    }
    if (!tell_apart(joined)) {
      numbers.clear();
    } else if (numbers.size() + groups.size() > 1 && !groups.empty()) {
      // Together they are names, as a catheter and a pole are.
      names.insert(names.end(), groups.begin(), groups.end());
      names.insert(names.end(), numbers.begin(), numbers.end());
    }
  }
};

/// Whether one of `labels` mentions a group, and not the one that its row has.
bool is_in_other_rows(const NameList& groups, const NameList& labels) {
  constexpr std::size_t most_groups = 64;
  std::set<std::string> all;
  for (const std::string& group : groups.names) {
    if (all.size() < most_groups && !group.empty()) all.insert(spaced_words(group));
  }
  for (std::size_t i = 0; i < labels.names.size(); ++i) {
    const std::string label = spaced_words(labels.names[i]);
    const auto is_mentioned = [&](const std::string& group) {
      return label.find(group) != std::string::npos;
    };
    if (!is_mentioned(spaced_words(groups.names[i])) && std::ranges::any_of(all, is_mentioned))
      return true;
  }
  return false;
}

/// The first name that is out of order, if their numbers, as in "ch2", "2-CS" or "apex_2", have
/// been shuffled: they count without a gap in another order, or they were sorted as text.
std::optional<std::size_t> first_shuffled(const NameList& list) {
  Words numbers;
  std::vector<Words> prefixes;  // One for each run of names that start alike.
  for (const std::string& name : list.names) {
    const Words words = words_of_name(name);
    const auto number = std::ranges::find_if(words, is_numeral);
    if (number == words.end()) return std::nullopt;
    numbers.push_back(*number);
    const Words prefix(words.begin(), number);
    if (prefixes.empty() || prefix != prefixes.back()) prefixes.push_back(prefix);
  }
  // In "CS 3", "CS 4", "His 1", they count each catheter's poles.
  if (prefixes.size() > 1 && prefixes.size() < numbers.size()) return std::nullopt;
  const auto later = first_out_of_order(numbers);
  if (prefixes.size() == 1 && list.main && std::ranges::is_sorted(list.names)) return later;
  std::ranges::sort(numbers, {}, [](const std::string& word) { return parse_number(word); });
  return count_up(numbers) ? later : std::nullopt;
}

/// Whether the first numbers in those labels are `ids`, each once, but in another order.
bool reorders(const NameList& labels, const NameList& ids) {
  Words own;
  Words theirs;
  for (std::size_t i = 0; i < ids.names.size(); ++i) {
    const Words words = words_of_name(labels.names[i]);
    const auto number = std::ranges::find_if(words, is_numeral);
    if (number == words.end()) return false;
    own.push_back(*number);
    theirs.push_back(words_of_name(ids.names[i]).front());
  }
  if (own == theirs) return false;
  std::ranges::sort(own);
  std::ranges::sort(theirs);
  return own == theirs && tell_apart(own);
}

/// Whether a column such as "pin" counts the receivers from 0 or 1, but not in their order.
bool counts_out_of_order(const NameList& list) {
  const auto is_first = [](const std::string& cell) { return parse_number(cell) == 1; };
  return !list.heading.empty() && holds_numbers(list) &&
         std::ranges::any_of(list.names, is_first) && first_shuffled(list);
}

/// A further coordinate "ring" with "ring 2", "ring 1" says where each trace is from. It names no
/// receiver if they have names, and neither its word nor any number that it could refer to.
bool numbers_something_else(const NameList& list, const std::vector<NameList>& receivers) {
  const auto repeats_heading = [&](const std::string& name) {
    Words words = words_of_name(name);
    return std::erase_if(words, is_numeral) == 1 && words == words_of_name(list.heading);
  };
  const auto may_be_meant = [&](const NameList& theirs) {
    return (theirs.main || !theirs.heading.empty()) &&
           (has_figures(&theirs) || share_a_word(list.heading, {&theirs}));
  };
  return !list.main && !list.heading.empty() && !is_axis_of_ids(list.heading) &&
         std::ranges::all_of(list.names, repeats_heading) &&
         std::ranges::any_of(receivers, &NameList::main) &&
         std::ranges::none_of(receivers, may_be_meant);
}

class Matching {
 public:
  Matching(const std::vector<NameList>& receivers, const std::vector<NameList>& traces)
      : receivers_(receivers), traces_(traces), matches_(find_matches(receivers, traces)) {
    const auto best = std::ranges::max_element(matches_, {}, &NameMatch::certainty);
    if (best != matches_.end()) certainty_ = best->certainty;
    order_.resize(traces.empty() ? 0 : traces.front().names.size());
    std::iota(order_.begin(), order_.end(), 0);
    if (certainty_ != Certainty::weak) order_ = best->order;
    for (const NameList& list : traces) {
      if (numbers_something_else(list, receivers)) matched_.insert(&list);
    }
    for (const NameMatch& match : matches_) {
      if (match.order != order_) continue;
      matched_.insert(match.receivers.begin(), match.receivers.end());
      matched_.insert(match.traces.begin(), match.traces.end());
      if (match.certainty != Certainty::weak)
        counting_sides_ = std::min(counting_sides_, match.counting_sides);
    }
  }

  std::optional<TraceOrder> checked_order(const std::string& title) const {
    // Numbers that count up on both sides agree by chance, and so settle nothing.
    const bool settled = counting_sides_ < 2;
    refuse_other_orders(settled);
    refuse_misplaced_names(settled);
    if (counting_sides_ > 0) refuse_unmatched_names();
    if (settled) return order_;
    refuse_shuffled_numbers();
    refuse_title(title);
    return std::nullopt;
  }

 private:
  void refuse_other_orders(bool settled) const {
    for (const NameMatch& match : matches_) {
      if (match.order == order_ || (settled && match.certainty < certainty_)) continue;
      if (match.certainty != Certainty::weak) {
        const NameMatch& best = *std::ranges::max_element(matches_, {}, &NameMatch::certainty);
        refuse_names(united(best.traces, match.traces), united(best.receivers, match.receivers),
                     "match in two orders");
      }
      // A sorted table keeps pandas' row numbers, which a fresh count says nothing against.
      const NameList& theirs = *match.receivers.front();
      const Words& own = match.traces.front()->names;
      if (theirs.heading.empty() && !theirs.main && own.front() == "0" && count_up(own)) continue;
      refuse_names(match.traces, match.receivers,
                   "have the same numbers in another order, but those may count something else");
    }
  }

  /// One name at another receiver's place is enough, in lists that belong together.
  void refuse_misplaced_names(bool settled) const {
    for (const NameList& own : traces_) {
      if (matched_.contains(&own) || is_constant(own)) continue;
      for (const NameList& theirs : receivers_) {
        if (!belong_together(own, theirs) || is_constant(theirs)) continue;
        const auto numbers = holds_numbers(theirs) ? numbering_of(own.names) : std::nullopt;
        if (holds_numbers(theirs) && (settled || !numbers || numbers->front() == 0)) continue;
        if (holds_numbers(theirs) && count_up(theirs.names) && count_up(own.names)) continue;
        std::map<std::string, std::size_t> places;
        for (std::size_t i = 0; i < order_.size(); ++i) places[spaced_words(theirs.names[i])] = i;
        for (std::size_t i = 0; i < order_.size(); ++i) {
          const std::string& label = own.names[order_[i]];
          const std::string name =
              spaced_words(numbers ? fmt::to_string((*numbers)[order_[i]]) : label);
          if (!places.contains(name) || name == spaced_words(theirs.names[i])) continue;
          refuse_names({&own}, {&theirs},
                       fmt::format(R"(do not match: trace {} has "{}", which is receiver {})",
                                   order_[i] + 1, excerpt(label), places.at(name) + 1));
        }
      }
    }
  }

  void refuse_unmatched_names() const {
    const Unmatched theirs(receivers_, matched_, [&](const NameList& list) {
      return (holds_numbers(list) && count_up(list.names)) || holds_measurements(list, traces_);
    });
    // "CS1", "CS2", ... are more than a count where a receiver is called "CS distal".
    const Unmatched own(traces_, matched_, [&](const NameList& list) {
      return (count_up(list.names) && !share_a_word(list.names.front(), theirs.names)) ||
             holds_measurements(list, receivers_);
    });
    const auto refuse_if_both = [](const Lists& traces, const Lists& receivers) {
      if (!traces.empty() && !receivers.empty()) refuse_names(traces, receivers, "do not match");
    };
    refuse_if_both(own.names, theirs.names);
    refuse_if_both(own.numbers, theirs.numbers);
    if (std::ranges::any_of(own.names, has_figures)) refuse_if_both(own.names, theirs.numbers);
    if (std::ranges::any_of(theirs.names, has_figures)) refuse_if_both(own.numbers, theirs.names);
    if (!std::ranges::is_sorted(order_)) return;
    for (const NameList* groups : theirs.groups) {
      for (const NameList& labels : traces_) {
        if (is_in_other_rows(*groups, labels)) refuse_if_both({&labels}, {groups});
      }
    }
    for (const NameList* groups : own.groups) {
      for (const NameList& labels : receivers_) {
        if (is_in_other_rows(*groups, labels)) refuse_if_both({groups}, {&labels});
      }
    }
  }

  /// Such numbers may be places on the other side, or channels that it follows.
  void refuse_shuffled_numbers() const {
    for (const NameList& own : traces_) {
      if (matched_.contains(&own)) continue;
      if (const auto later = first_shuffled(own)) {
        bad_input(
            "its traces have \"{}\" before \"{}\"; sort them, or give the table of receivers a "
            "column \"name\" with their names",
            excerpt(own.names[*later - 1]), excerpt(own.names[*later]));
      }
      // pandas and xarray count from 0 where nobody gave names.
      const bool is_numbered = numbering_of(own.names) && own.names.front() != "0";
      for (const NameList& theirs : receivers_) {
        if ((own.main && !holds_numbers(own) && theirs.main && first_shuffled(theirs)) ||
            (own.main && is_numbered && counts_out_of_order(theirs)) ||
            (!theirs.heading.empty() && holds_numbers(theirs) && reorders(own, theirs)))
          refuse_names({&own}, {&theirs}, "are numbered in different orders");
      }
    }
  }

  /// A line such as "# channels: His, CS" can't be laid on the columns, but still tells an order.
  void refuse_title(const std::string& title) const {
    const std::string text = spaced_words(title);
    for (const NameList& list : receivers_) {
      if (title.empty() || holds_numbers(list) || !tell_apart(list.names)) continue;
      std::size_t found = 0;
      std::size_t from = 0;
      for (const std::string& name : list.names) {
        const std::string words = spaced_words(name);
        if (text.find(words, from == text.npos ? 0 : from) != text.npos) {
          ++found;
          if (from != text.npos) from = text.find(words, from) + words.size() - 1;
        } else if (text.find(words) != text.npos) {
          ++found;
          from = text.npos;
        }
      }
      if (from != text.npos || 2 * found <= list.names.size()) continue;
      bad_input(
          "its title has the receivers' names {} in another order; give it a header with a cell "
          "for each column, or remove the title",
          quoted_lists({&list}));
    }
  }

  const std::vector<NameList>& receivers_;
  const std::vector<NameList>& traces_;
  std::vector<NameMatch> matches_;
  Certainty certainty_ = Certainty::weak;  ///< Of the best match.
  TraceOrder order_;                       ///< By that match, unless it is weak.
  std::set<const NameList*> matched_;      ///< The lists that agree with that order.
  int counting_sides_ = 2;                 ///< The fewest of any match that gives it.
};

}  // namespace

std::optional<TraceOrder> order_by_names(const std::vector<NameList>& receivers,
                                         const std::vector<NameList>& traces,
                                         const std::string& title) {
  return Matching(receivers, traces).checked_order(title);
}

}  // namespace adhex::formats
