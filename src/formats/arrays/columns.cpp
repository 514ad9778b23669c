#include "formats/arrays/columns.hpp"

#include <algorithm>
#include <array>
#include <cctype>
#include <regex>
#include <utility>

#include "base/error.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

constexpr std::array<const char*, 5> role_names{"x", "y", "z", "lat", "weight"};

constexpr std::size_t longest_heading = 100;

struct Name {
  Role role;
  int rank = 0;  ///< Of two columns for one role, the one of the lower rank is used.
};

std::map<std::string, Name> known_names() {
  std::map<std::string, Name> names;
  for (const Role role : {Role::x, Role::y, Role::z}) {
    const std::string axis = role_names[static_cast<int>(role)];
    names[axis] = names["pos" + axis] = {role};
    for (const char* word : {"position", "coord", "coordinate", "loc", "location", "surface"}) {
      names[word + axis] = names[axis + word] = {role, 1};
    }
    names[axis + "pos"] = names["points" + std::to_string(static_cast<int>(role))] = {role, 1};
    // EnSite gives the catheter's place beside its projection on the wall.
    names["roving" + axis] = {role, 2};
  }
  for (const char* word : {"lat", "t", "time", "at", "observed", "activation", "activationtime",
                           "localactivationtime"}) {
    names[word] = names[std::string(word) + 's'] = {Role::time};
  }
  names["w"] = {Role::weight};
  for (const std::string of : {"", "lat", "time", "point", "fit", "electrode"}) {
    for (const char* word : {"weight", "weights", "weighting"})
      names[of + word] = names[word + of] = {Role::weight};
  }
  return names;
}

/// East Asian keyboards type wide ones.
std::string with_plain_brackets(const std::string& heading) {
  return replaced(replaced(heading, "\xef\xbc\x88", "("), "\xef\xbc\x89", ")");
}

/// A heading's letters and digits, and where its last word starts among them.
struct Squashed {
  std::string text;
  std::size_t last_word = 0;
  bool garbled = false;  ///< Whether its last letter follows what may have been a micro sign.
};

/// "Activation time (ms)" gives "activationtimems" and 14.
Squashed squashed(const std::string& heading) {
  Squashed out;
  unsigned char before = ' ';
  const std::string plain = with_plain_brackets(heading);
  for (const unsigned char c : replaced(replaced(plain, "\xc2\xb5", "u"), "\xce\xbc", "u")) {
    const bool capital = std::isupper(c) != 0 && std::islower(before) != 0;
    if (c < 128 && std::isalnum(c) != 0) {
      if (before >= 128 || std::isalnum(before) == 0 || capital) out.last_word = out.text.size();
      out.garbled = before >= 128 || before == '?';
      out.text += static_cast<char>(c);
    }
    before = c;
  }
  out.text = lowercase(out.text);
  return out;
}

struct Meaning {
  Name name;
  UnitChange change;
  std::string unit;
};

/// A unit of one letter must be a word of its own: "times" is a plural, and "time_s" is not.
std::optional<Meaning> understand(const std::string& heading) {
  static const std::map<std::string, Name> names = known_names();
  if (heading.size() > longest_heading) return std::nullopt;
  const auto [text, last_word, garbled] = squashed(heading);
  for (std::size_t end = 1; end <= text.size(); ++end) {
    const auto name = names.find(text.substr(0, end));
    if (name == names.end()) continue;
    const Role role = name->second.role;
    std::string unit = text.substr(end);
    if (unit.size() == 1 && end != last_word) continue;
    if (role == Role::weight) {
      const std::string before_unit = heading.substr(0, heading.find_first_of("(["));
      const bool bracketed = heading.ends_with(')') || heading.ends_with(']');
      if (unit.empty() || (end > 1 && bracketed && squashed(before_unit).text == name->first)) {
        return Meaning{name->second};
      }
      continue;
    }
    if (unit.find_first_of("0123456789") != std::string::npos) continue;
    if (unit.starts_with("in") && last_word == end + 2) unit.erase(0, 2);
    const auto change = find_unit_change(unit, role == Role::time ? "ms" : "mm");
    if (change && garbled && unit.size() == 1) {
      bad_input(
          R"(its header has an unreadable sign before "{0}": save it as UTF-8, or write "u{0}")",
          unit);
    }
    if (change) return Meaning{name->second, *change, unit};
  }
  return std::nullopt;
}

/// For durations, "APD90 (ms)" becomes "time (ms)", and "APD valid" becomes "time valid".
std::string as_heading_of_time(LaterTimes times, const std::string& heading) {
  static const std::regex of_durations(R"(^(apd|ari|duration)([ _-]?\d+)?)", std::regex::icase);
  static const std::regex of_times(
      R"(^(rt|recovery[ _-]?time|repol(ari[sz]ation)?([ _-]?time)?)([ _-]?\d+)?)",
      std::regex::icase);
  if (heading.size() > longest_heading) return heading;
  return std::regex_replace(heading, times == LaterTimes::durations ? of_durations : of_times,
                            "time");
}

bool mentions_durations(const std::string& heading) {
  static const std::regex word(
      "[Aa][Pp][Dd]|(^|[^A-Z])ARI($|[^A-Z])|(^|[^A-Za-z])[Aa]ri($|[^a-z])");
  return std::regex_search(heading, word);
}

/// Whether it names either kind of later times, though perhaps among other words.
bool mentions_later_times(const std::string& heading) {
  static const std::regex word(R"((^|[^a-z])(rt($|[^a-z])|repol|recovery))", std::regex::icase);
  return mentions_durations(heading) || std::regex_search(heading, word);
}

}  // namespace

Columns point_columns(const std::vector<std::string>& headings) {
  std::map<Role, std::multimap<int, Column>> found;
  for (std::size_t i = 0; i < headings.size(); ++i) {
    const auto meaning = understand(headings[i]);
    if (meaning)
      found[meaning->name.role].emplace(meaning->name.rank,
                                        Column{i, meaning->change, meaning->unit});
  }
  if (!found.contains(Role::x) || !found.contains(Role::y)) return {};
  Columns columns;
  for (const auto& [role, ranked] : found) {
    const auto& [rank, column] = *ranked.begin();
    if (ranked.count(rank) > 1) {
      bad_input("its header has two columns of {}", role_names[static_cast<int>(role)]);
    }
    columns[role] = column;
  }
  if (!columns.contains(Role::z)) {
    bad_input("its header has no column \"z\"; on a sheet, fill one with 0");
  }
  if (!columns.contains(Role::time)) columns.erase(Role::weight);
  return columns;
}

std::optional<Role> role_of_heading(const std::string& heading) {
  const auto meaning = understand(heading);
  return meaning ? std::optional(meaning->name.role) : std::nullopt;
}

std::optional<std::vector<std::string>> headings_for(LaterTimes times,
                                                     std::vector<std::string> headings) {
  const char* const wanted = times == LaterTimes::durations ? "apd" : "rt";
  int found = 0;
  std::string of_activation;
  std::string unclear;
  std::string general;   // "Duration" may as well be an electrogram's.
  std::string specific;  // One that is not understood, but mentions an APD or an ARI.
  for (std::string& heading : headings) {
    if (heading.size() > longest_heading) continue;
    if (role_of_heading(heading) == Role::time) {
      const std::string text = squashed(heading).text;
      if (text.starts_with('l') || text.starts_with('a')) of_activation = heading;
      heading.insert(0, "other ");
      continue;
    }
    if (mentions_later_times(heading)) unclear = heading;
    const std::string given = std::exchange(heading, as_heading_of_time(times, heading));
    if (role_of_heading(heading) == Role::time) {
      ++found;
      if (lowercase(given).starts_with("duration")) general = given;
    } else if (mentions_durations(given) && !may_head_flags(given)) {
      specific = given;
    }
  }
  if (!general.empty() && !specific.empty()) {
    bad_input(R"(it has the columns "{}" and "{}"; call the one that is meant "apd", and remove )"
              "the other",
              excerpt(general), excerpt(specific));
  }
  if (found > 1) bad_input("its header has {} columns of {}; remove all but one", found, wanted);
  if (found == 1) return headings;
  if (!of_activation.empty()) {
    bad_input(R"(it has no column "{}", and its "{}" holds activation times)", wanted,
              excerpt(of_activation));
  }
  if (unclear.empty()) return std::nullopt;
  bad_input(R"(it has no column "{0}", but has "{1}"; call the one that is meant "{0}")", wanted,
            excerpt(unclear));
}

bool heads_later_times(const std::string& heading) {
  return !role_of_heading(heading) && std::ranges::any_of(all_later_times, [&](LaterTimes times) {
    return role_of_heading(as_heading_of_time(times, heading)) == Role::time;
  });
}

bool may_head_weights(const std::string& heading) {
  const auto weighs = [](const std::string& word) {
    return word == "weight" || word == "weights" || word == "weighting" || word == "wt";
  };
  return std::ranges::any_of(words_of_name(heading), weighs) ||
         role_of_heading(heading) == Role::weight;
}

void refuse_unclear_weights(const std::string& heading) {
  bad_input(R"(its "{}" may weigh the points; call it "weight", or remove it)", excerpt(heading));
}

std::string with_tables_unit(const std::string& heading, const std::string& unit) {
  std::string with_unit = fmt::format("{} ({})", heading, unit);
  if (!unit.empty() && heads_later_times(with_unit)) return with_unit;
  const auto meaning = understand(heading);
  if (unit.empty() || !meaning || meaning->name.role == Role::weight) return heading;
  const char* wanted = find_unit_change(unit, "ms") ? "ms" : "mm";
  const UnitChange stated = unit_change(unit, wanted);
  if ((meaning->name.role == Role::time) != (wanted == std::string_view("ms"))) return heading;
  if (stated(1) == meaning->change(1)) return heading;
  if (understand(with_unit)) return with_unit;
  bad_input(R"(its unit "{}" is not that of its column "{}"; remove one of them)", excerpt(unit),
            excerpt(heading));
}

std::optional<std::size_t> column_called(std::initializer_list<const char*> words,
                                         const std::vector<std::string>& headings) {
  for (const char* word : words) {
    const auto found = std::ranges::find_if(
        headings, [&](const std::string& heading) { return squashed(heading).text == word; });
    if (found != headings.end()) return found - headings.begin();
  }
  return std::nullopt;
}

std::vector<std::string> rejoined(const std::vector<std::string>& words) {
  std::vector<std::string> headings;
  for (const std::string& word : words) {
    const bool bracket = word.starts_with('(') || word.starts_with('[');
    if (!headings.empty() && (bracket || understand(headings.back() + ' ' + word))) {
      headings.back() += ' ' + word;
    } else {
      headings.push_back(word);
    }
  }
  return headings;
}

std::string in_brackets(const std::string& given) {
  const std::string heading = with_plain_brackets(given);
  int depth = 0;
  for (std::size_t i = heading.size(); i-- > 0;) {
    if (heading[i] == ')' || heading[i] == ']') ++depth;
    if (depth == 0) break;
    if ((heading[i] == '(' || heading[i] == '[') && --depth == 0) {
      return std::string(trimmed(heading.substr(i + 1, heading.size() - i - 2)));
    }
  }
  return {};
}

std::string unit_in_brackets(const std::string& heading) {
  const std::string unit = in_brackets(heading);
  return is_unit(unit) && !parse_number(unit) ? unit : "";
}

}  // namespace adhex::formats
