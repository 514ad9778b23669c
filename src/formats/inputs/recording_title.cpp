#include "formats/inputs/recording_title.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <regex>
#include <sstream>

#include "base/error.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// In lower case, with "u" for micro, and with a voltage's prefix joined to it as a symbol or as a
/// word. Underscores, tabs and quotes become spaces.
std::string plain(std::string_view given) {
  constexpr std::size_t most_letters = 4096;  // std::regex recurses for each one.
  std::string text = lowercase(given.substr(0, most_letters));
  std::ranges::replace_if(
      text, [](char c) { return c == '_' || c == '\t' || c == '"' || c == '\''; }, ' ');
  static const std::regex micro_sign("(\u00b5|\u03bc|\\bmu(?=v\\b))([- ](?=v(olts?)?\\b))?");
  text = std::regex_replace(text, micro_sign, "u");
  static const std::regex after_a_word(R"((micro|milli|nano)[^a-z\d,;]{0,3}v(olts?)?\b)");
  static const std::regex after_a_symbol(R"((^|[^a-z])([umn])-?volts?\b)");
  text = std::regex_replace(text, after_a_word, "$1volts");
  return std::regex_replace(text, after_a_symbol, "$1$2v");
}

/// A title that happens to have a cell for each column is among the array's lists.
Words lines_above(const Array& array, std::size_t widest_list) {
  constexpr std::size_t most_lines = 10'000;
  Words lines;
  for (const NameList& row : array.lists) {
    if (row.names.size() <= widest_list)
      lines.push_back(plain(fmt::to_string(fmt::join(row.names, " "))));
  }
  std::istringstream title(array.title);
  for (std::string line; lines.size() < most_lines && std::getline(title, line);)
    lines.push_back(plain(trimmed(line)));
  return lines;
}

auto matches(const std::string& text, const std::regex& pattern) {
  return std::ranges::subrange(std::sregex_iterator(text.begin(), text.end(), pattern),
                               std::sregex_iterator());
}

/// The ms between samples that `value` stands for, if `unit` is one of time or of frequency.
std::optional<double> interval_of(double value, std::string unit) {
  static const std::regex per_second("[sf]ps|(sa|s|samples?|frames?) ?(/|per) ?s(ec|econd)?");
  if (unit.empty() || unit == "cs") return std::nullopt;  // That is the coronary sinus.
  if (unit == "hz" || std::regex_match(unit, per_second)) unit = "Hz";
  if (unit == "khz" || (unit.starts_with('k') && std::regex_match(unit.substr(1), per_second)))
    unit = "kHz";
  if (const auto to_khz = find_unit_change(unit, "kHz")) return 1 / (*to_khz)(value);
  if (const auto to_ms = find_unit_change(unit, "ms")) return (*to_ms)(value);
  return std::nullopt;
}

/// `label` is the text before the number, and `unit` what follows it, as in "ms" "/sample".
std::optional<Sampling> as_sampling(const std::string& label, double value, const std::string& unit,
                                    const std::string& per, bool opens_line) {
  if (unit == "bpm" || per.ends_with("min")) return std::nullopt;
  constexpr double longest_interval = 10;  // ms. No heart is sampled more rarely.
  static const std::string ending = R"(\W*((in )?(k?hz|[mu]?s(ec)?)\W*)?$)";
  static const std::regex of_sampling(
      R"(\b(fs|sfreq|srate|sampled (at|every)|sampl(e|ing) ?(rate|freq\w*|interval|period)))" +
      ending);
  // These may also be a camera's or a pacer's.
  static const std::regex of_frames(R"(\W*\bframe ?(rate|freq\w*|interval|period))" + ending);
  static const std::regex of_interval(R"(\W*interval)" + ending);
  static const std::regex of_any_rate(
      R"((rate|freq\w*|interval|period|step|\bdt|\bts|sampling|sample ?base)\W*$)");
  static const std::regex of_something_else(
      R"(((filter|pass|cut.?off|band(width)?|notch|\b(low|high|[lh]pf?)|filtered at|pulse|width|)"
      R"(stim\w*|duration|delay|offset|heart|pacing)s?(\W+(at|of|rate|freq\w*|k?hz|ms))*\W*)"
      R"(|^ ?(-|to) ?)$)");
  const bool is_key =
      opens_line && (std::regex_match(label, of_interval) || std::regex_match(label, of_frames));
  const bool is_likely = is_key || std::regex_search(label, of_frames);
  Sampling found{.sure = std::regex_search(label, of_sampling) ||
                         (per.ends_with("sample") && interval_of(value, unit))};
  const Words words = words_of_name(label);
  for (const std::string& given : {unit + per, unit, words.empty() ? "" : words.back()}) {
    const auto interval = interval_of(value, given);
    if (interval && found.intervals.empty()) found.intervals = {*interval};
  }
  if (found.intervals.empty() &&
      (found.sure || is_likely || std::regex_search(label, of_any_rate))) {
    static const std::regex of_time(R"((interval|period|step|dt|\bts|every)\W*$)");
    found.intervals = std::regex_search(label, of_time) ? std::vector{value, 1000 * value}
                                                        : std::vector{1000 / value, 1 / value};
  }
  if (found.intervals.empty() || !(value > 0)) return std::nullopt;
  const bool may_be =
      found.intervals.front() <= longest_interval && !std::regex_search(label, of_something_else);
  found.sure = found.sure || (is_key && may_be);
  return found.sure || is_likely || may_be ? std::optional(found) : std::nullopt;
}

const std::regex& voltage_units() {
  // Its groups are the figure that it may follow, and the unit.
  static const std::regex pattern(
      R"((?:\b(\d[\d.]*) ?|\b)([umn]?v|(?:micro|milli|nano)?volts?)\b)");
  return pattern;
}

std::string with_capital(std::string unit) {
  if (unit.ends_with('v')) unit.back() = 'V';
  return unit;
}

/// Whether a unit may be that of some setting, as in "noise amplitude in uV: 5". So may that of
/// "lamp voltage in V", above values that no heart gives in volts.
bool may_be_of_a_setting(const std::smatch& unit, const Array& array) {
  static const std::regex gives_unit(R"(\bin\W*$)");
  static const std::regex own_figure(R"(^\W*\d+([.,]\d+)? *($|[,;]))");
  static const std::regex of_something(R"([a-z] (amplitude|signal|voltage|potential)s? in\W*$)");
  static const std::regex of_pacing(R"(pac(ing|er) ?units?\W*$)");
  const std::string label = unit.prefix();
  if (std::regex_search(label, of_pacing)) return true;
  if (std::regex_search(label, gives_unit) && std::regex_search(unit.suffix().str(), own_figure))
    return true;
  return unit[2].str().starts_with('v') && std::regex_search(label, of_something) &&
         !may_be_volts(array);
}

bool announces_unit(const std::string& label) {
  static const std::regex pattern(
      R"(units?( ?names?)?\W*$|\b(value|amplitude|signal|voltage|potential|data|ecg)s? in\W*$)");
  return std::regex_search(label, pattern);
}

bool is_of_another_quantity(const std::string& label) {
  static const std::regex pattern(
      R"((stim\w*|resolution) ?(units?|(amplitude|strength|output|level) in)\W*$)");
  return std::regex_search(label, pattern);
}

/// Whether the values are said to be in a multiple of `unit`, as in "units: 1e-6 V", other than
/// 1 mV. `factor` converts that unit to mV.
bool states_a_multiple(const std::smatch& unit, double factor) {
  // A decimal comma has become a space if the table's cells are parted by commas.
  static const std::regex start_of_figure(R"(([\d.,/]+(e|\^)?[-+]?|\d+ )$)");
  static const std::regex opens_bracket(R"(^\W*(value|amplitude|signal|voltage|ecg)s? ?[(\[]$)");
  static const std::regex scaled_after(R"(^ ?[/*x] ?\d+\W*$)");
  const std::string label = std::regex_replace(unit.prefix().str(), start_of_figure, "");
  if (is_of_another_quantity(label)) return false;
  if (!announces_unit(label) && !std::regex_search(label, opens_bracket)) return false;
  if (std::regex_search(unit.suffix().str(), scaled_after)) return true;
  return unit[1].matched && (std::ssize(label) < unit.prefix().length() ||
                             factor * parse_number(unit[1].str()).value_or(0) != 1);
}

}  // namespace

bool may_be_volts(const Array& array) {
  constexpr double most_volts = 0.2;  // More than any membrane has.
  return std::ranges::none_of(all_values(array),
                              [](double value) { return std::abs(value) > most_volts; });
}

std::vector<Sampling> samplings_in_title(const Array& array) {
  static const std::regex figure(
      R"(((?:\d+(?:[.,]\d+)?|\.\d+)(?:e[-+]?\d+)?)[ (\[]*([a-z]*)( ?(?:/|per) ?[a-z]+)?)");
  // Wider rows head the columns, which may be times.
  constexpr std::size_t widest_title = 4;
  std::vector<Sampling> found;
  std::string above;
  for (const std::string& line : lines_above(array, widest_title)) {
    std::size_t from = 0;
    for (const std::smatch& match : matches(line, figure)) {
      const std::string label =
          match.position() == 0 ? above : line.substr(from, match.position() - from);
      const double value = parse_number(replaced(match[1], ",", ".")).value_or(NAN);
      const bool opens_line = from == 0;
      // A word that is no unit belongs to the next label.
      from = match.position(2) + (interval_of(1, match[2]) ? match.length(2) : 0);
      if (auto sampling = as_sampling(label, value, match[2], match[3], opens_line)) {
        sampling->text = label.substr(label.size() - std::min<std::size_t>(label.size(), 30));
        sampling->text = trimmed(sampling->text + match.str());
        found.push_back(*std::move(sampling));
      }
    }
    above = line.substr(from) + ' ';
  }
  return found;
}

std::string voltage_unit_in_title(const Array& array, const Reporter& reporter) {
  // Two letters alone may be initials.
  static const std::regex states_a_prefixed_one(
      R"(\W*(((value|amplitude|signal|voltage|potential|data|ecg)s?\W+|[(\[])[a-z]+|[a-z]{3,})\W*)");
  static const std::regex scales_counts(R"(gain|resolution|(/|per) ?(lsb|bit|count|digit))");
  std::string stated;
  std::string contrary;   // A later line that states another.
  std::string mentioned;  // The line with a unit that would change the values.
  std::string scale;      // The line with one that may be that of a converter's counts.
  for (const std::string& line : lines_above(array, SIZE_MAX)) {
    bool is_stated = false;
    for (const std::smatch& match : matches(line, voltage_units())) {
      const std::string unit = with_capital(match[2]);
      const std::string label = match.prefix();
      const double factor = in_unit(1, unit, "mV");
      const bool goes_on = is_stated && words_of_name(label).empty();  // As a row of units does.
      is_stated = !match[1].matched && !is_of_another_quantity(label) &&
                  (goes_on || announces_unit(label) ||
                   (unit != "V" && std::regex_match(line, states_a_prefixed_one)));
      const bool is_unsure = is_stated && stated.empty() && may_be_of_a_setting(match, array);
      is_stated = is_stated && !is_unsure;
      if (is_stated && stated.empty()) stated = unit;
      if (is_stated && in_unit(1, stated, "mV") != factor) {
        if (goes_on)
          bad_input("its title gives the units {} and {}; give all traces one", stated, unit);
        contrary = line;
      }
      const bool is_unit = is_unsure || unit != "V" || label.ends_with('(') || label.ends_with('[');
      if (!is_stated && !match[1].matched && is_unit && factor != 1) mentioned = line;
      // In "units: mV/100" the unit itself counts as stated.
      if (states_a_multiple(match, factor)) (is_stated ? contrary : mentioned) = line;
      if (std::regex_search(line, scales_counts) || (match[1].matched && stated.empty()))
        scale = line;
    }
  }
  const auto is_fraction = [](double value) { return value > std::floor(value); };
  if (const std::string& other = stated.empty() ? mentioned : contrary; !other.empty()) {
    reporter.doubt({"units",
                    fmt::format(R"(its values are taken as {}, but "{}" may give another unit)",
                                stated.empty() ? "mV" : stated, excerpt(other, 80)),
                    R"(State one unit, in a title such as "# units: uV")"});
  } else if (!scale.empty() && (stated.empty() || std::regex_search(scale, scales_counts)) &&
             std::ranges::none_of(all_values(array), is_fraction)) {
    reporter.doubt(
        {"units",
         fmt::format(R"(its values are whole numbers, which "{}" may scale)", excerpt(scale, 80)),
         R"(Convert them to mV, or give their unit after the file's name, as ":unit=uV")"});
  }
  return stated;
}

std::string voltage_unit_in(const std::string& name) {
  const std::string text = plain(name);
  for (const std::smatch& match : matches(text, voltage_units())) {
    if (match[2] != "v") return with_capital(match[2]);
  }
  return {};
}

}  // namespace adhex::formats
