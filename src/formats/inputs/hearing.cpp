#include "formats/inputs/hearing.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <regex>

#include "formats/inputs/recording_header.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// The units of `wanted`'s quantity among the words of `line`, also as "mS_cm" or "ms/cm". One that
/// is an ordinary word or letter too counts only where a unit is due, as in "(s)".
Words units_in(const std::string& line, const std::string& wanted) {
  static const std::regex weak("[a-zA-Z]1?|[unckM]s|second");
  static const std::regex per("[ _-]per[ _-]");
  // Whatever is not ASCII's punctuation, with an exponent as in "cm-1" or "cm^2".
  static const std::regex word(R"([^ -/:-@\[-`{-~]+(?:(?:\^-?|\*\*-?|-)[12](?!\d))?)");
  std::string text = std::regex_replace(line, per, "/");
  if (wanted == "S/m") text = replaced(replaced(text, " /", "/"), "s/", "S/");
  const Words words{std::sregex_token_iterator(text.begin(), text.end(), word), {}};
  Words units;
  for (std::size_t i = 0; i < words.size(); ++i) {
    const std::string next = i + 1 < words.size() ? words[i + 1] : "?";
    for (const std::string& unit : {words[i], words[i] + '/' + next, words[i] + ' ' + next}) {
      if (!find_unit_change(unit, wanted)) continue;
      if (!std::regex_match(unit, weak) ||
          std::regex_search(text, std::regex(R"(([(\[<:=]| in | /)[ "']*)" + unit + R"(\b)")))
        units.push_back(unit);
    }
  }
  return units;
}

}  // namespace

Hearing::Hearing(const Array& array, const FieldSpec& spec) : array_(array), spec_(spec) {
  std::string name;
  for (const std::string& line : pieces_of(array.title, "\n")) {
    const std::size_t at = line.find(own_name_key);
    if (at != 0 && !(at == 2 && line[0] == '#'))
      hear(line);
    else
      name += line.substr(at + own_name_key.size()) + ':';
  }
  // A file's name is no statement, but it must not speak against what is assumed.
  if (!is_in_memory()) name += ':' + array_file_of(source()).filename().string();
  for (const std::string& hint : hints_in(name)) hints_.emplace(hint, read_statement(hint));
}

void Hearing::hear(const std::string& line) {
  const Statement statement = read_statement(line);
  statement.kind == Statement::unknown ? add_unknown(line) : void(said_.emplace(line, statement));
}

void Hearing::add_unknown(const std::string& text) {
  const std::string quoted = '"' + excerpt(trimmed(text), 80) + '"';
  if (unknown_.size() <= most_quoted && std::ranges::count(unknown_, quoted) == 0)
    unknown_.push_back(unknown_.size() < most_quoted ? quoted : "more");
}

void Hearing::add_unknown_if(const std::function<bool(const Statement&)>& is_unclear) {
  for (const auto& [line, statement] : said_) {
    if (is_unclear(statement)) add_unknown(line);
  }
}

void Hearing::doubt_frames() {
  const auto has_frames = [](const Statement& statement) {
    return !statement.intervals.empty() && statement.intervals.front() != 1;
  };
  add_unknown_if(has_frames);
  for (const auto& [line, hint] : hints_) {
    if (has_frames(hint) || line == "frames") add_unknown(line);
  }
}

std::string Hearing::unit(const char* key, const std::string& wanted, const std::string& own) {
  const auto suits = [&](const std::string& one) {
    return !one.empty() && find_unit_change(one, wanted);
  };
  const std::string given = take(key);
  if (given.empty() && suits(array_.given_unit)) return array_.given_unit;
  if (!given.empty()) unit_change(given, wanted);
  Words units(suits(own) ? 1 : 0, own);
  if (units.empty() && !own.empty()) add_finding("the unit \"" + excerpt(own) + '"');
  for (const auto& [line, statement] : said_) {
    const std::size_t first = units.size();
    std::ranges::copy_if(statement.words, std::back_inserter(units), suits);
    for (std::size_t i = first; i < units.size(); ++i) {
      if (!is_same_unit(units[i], units[first]))
        bad_input("it gives the units {} and {}; give all one", units[first], units[i]);
      if (!is_same_unit(units[i], units.front())) add_unknown(line);
    }
  }
  const auto is_given = [&](const std::string& one) { return is_same_unit(one, given); };
  if (!given.empty() && !units.empty() && std::ranges::none_of(units, is_given))
    bad_input("it has the unit {}, and the job says {}; correct one", units.front(), given);
  for (const auto& [line, hint] : hints_) {
    const auto differs = [&](auto& one) { return suits(one) && !is_same_unit(one, wanted); };
    if (units.empty() && std::ranges::any_of(hint.words, differs)) add_unknown(line);
  }
  need(key, '"' + (units.empty() ? wanted : units.front()) + '"');
  return !given.empty() ? given : units.empty() ? "" : units.front();
}

bool Hearing::rate(std::optional<double> interval, bool has_clock, double stride,
                   const char* interval_key) {
  const auto refuse = [&](double apart, const std::string& text) {
    bad_input(
        "by its sampling rate of {:.6g} Hz its values are {:.6g} ms apart; give that as {}, or "
        R"(correct "{}" if it does not hold)",
        1000 / apart, apart, interval_key, excerpt(text, 80));
  };
  const auto agrees = [&](double apart) { return is_the_interval(apart, interval.value_or(0)); };
  if (const double rate = number("rate", 0); rate > 0 && !agrees(1000 / rate))
    refuse(1000 / rate, "rate = " + take("rate"));
  auto all = said_;
  all.insert(hints_.begin(), hints_.end());
  std::erase_if(all, [](const auto& one) { return one.second.intervals.empty(); });
  const auto is_sure = [](const auto& one) { return one.second.kind == Statement::sampling; };
  const auto sure = std::ranges::count_if(all, is_sure);
  const auto holds = [&](double apart) { return agrees(apart) || agrees(stride * apart); };
  const auto held = std::erase_if(all, [&](const auto& one) {
    return !interval || has_clock || std::ranges::any_of(one.second.intervals, holds);
  });
  const bool is_confirmed = std::ranges::count_if(all, is_sure) < sure;
  for (const auto& one : all) {
    if (is_sure(one) && !is_confirmed) refuse(one.second.intervals.front(), one.first);
    add_unknown(one.first);
  }
  need("rate", interval ? fmt::format("{:.6g}", 1000 / *interval) : "...");
  return held > 0 || !take("rate").empty();
}

bool Hearing::is_turned() {
  const std::string given = take("frame");
  bool is_lps = hints_.contains("frame = LPS");
  for (const auto& [line, statement] : said_) {
    if (statement.kind != Statement::frame) continue;
    const std::string& own = statement.words.front();
    is_lps |= own == "LPS";
    if (!given.empty() && given != "grid" && given != own)
      bad_input("it has the frame {}, and the job says {}; correct one", own, given);
  }
  need("frame", R"("grid")");
  if (is_lps && given.empty()) {
    refuse(R"(its positions are in LPS. The frame "LPS" turns them to RAS, the world of NIfTI )"
           R"(images, and "grid" takes them as they are)");
  }
  return given == "LPS";
}

std::function<double(double)> Hearing::scale() {
  const double gain = number("gain", 1);
  const double offset = number("offset", 0);
  if (gain == 1 && offset == 0) return nullptr;
  if (gain != 1 && array_.packed)
    bad_input("its own scale is applied already, so its gain must be 1");
  return [=](double value) { return gain * value + offset; };
}

std::string Hearing::take(const char* key) {
  taken_.insert(key);
  return array_.declared.contains(key) ? array_.declared.at(key) : "";
}

void Hearing::need(const char* key, const std::string& by_default) {
  if (!array_.declared.contains(key)) missing_[key] = by_default;
}

void Hearing::close() {
  for (const auto& [key, value] : array_.declared) {
    // These say that positions stay as they are, which holds for an input without any too.
    const bool is_idle = key == "frame" ? value != "LPS" : key == "unit" && value == "mm";
    if (!taken_.contains(key) && !is_idle) bad_input("the key {} has no meaning for it", key);
  }
  refuse_unknown();
}

void Hearing::refuse_unknown() {
  if (unknown_.empty() || missing_.empty()) return;
  refuse(
      fmt::format("it has {}, which adhex does not understand, and which may change its "
                  "unit, scale, frame or sampling interval",
                  fmt::join(unknown_, " and ")));
}

void Hearing::refuse(const std::string& finding) {
  if (missing_.contains("gain")) need("offset", "0");
  Options keys;
  Words defaults;
  for (const auto& [key, value] : missing_) {
    keys[key] = R"("?")";
    defaults.push_back(fmt::format("{} = {}", key, value));
  }
  for (const auto& [key, value] : array_.declared)
    keys[key] = parse_number(value) ? value : '"' + value + '"';
  const std::string name = spec_.key.substr(spec_.key.rfind('.') + 1);
  std::string line = is_in_memory() ? fmt::format(R"("{}": {{"data": ...)", name)
                                    : fmt::format("{} = {{ data = {:?}", name, source());
  for (const auto& [key, value] : keys) {
    line += is_in_memory() ? fmt::format(R"(, "{}": {})", key, value)
                           : fmt::format(", {} = {}", key, value);
  }
  line += is_in_memory() ? "}" : " }";
  for (auto& [key, value] : keys) std::erase(value, '"');
  bad_input(
      R"({}. The defaults are {}. Replace each "?" by what the file says, and describe it so: {})",
      finding, fmt::join(defaults, ", "),
      name.empty() ? source() + spelled_as_options(keys) : line);
}

bool Hearing::is_in_memory() const {
  return spec_.array()->starts_with('<') || spec_.array()->find('.') == std::string::npos;
}

double Hearing::number(const char* key, double otherwise) {
  return parse_number(take(key)).value_or(otherwise);
}

std::string Hearing::unit_of_field(const std::string& wanted) const {
  static const std::regex stated(R"([# "'{]*(.*?)units?[ "':=]+(.*?)[ "'},]*)", std::regex::icase);
  static const std::regex key("(^|[^a-z])units?(?![a-z0-9])", std::regex::icase);
  static const std::regex scaled(R"(units?[ "':=]+\d)", std::regex::icase);  // As "0.1 S/m".
  if (wanted.empty() || wanted == "1") return {};
  std::string text = array_.title;
  for (const NameList& row : array_.lists) text += fmt::format("{}\n", fmt::join(row.names, " "));
  if (!is_in_memory()) text += array_file_of(source()).stem().string();
  std::string unit;
  for (const std::string& whole : pieces_of(text, "\n")) {
    const std::string line = excerpt(trimmed(whole), 400);
    std::smatch found;
    const bool is_stated = std::regex_match(line, found, stated) && is_unit(found.str(2));
    if (is_stated && unit.empty() && found.length(1) == 0 && find_unit_change(found.str(2), wanted))
      unit = found[2];
    Words named = units_in(line, wanted);
    if (!is_stated && std::regex_search(line, named.empty() ? key : scaled))
      named.emplace_back("?");
    for (const std::string& one : named) {
      if (is_same_unit(one, unit.empty() ? wanted : unit)) continue;
      bad_input(
          R"(it has "{}", which may give its unit; state that after its name, as ":unit={}", or as its own attribute "units")",
          line, one);
    }
  }
  return unit;
}

}  // namespace adhex::formats
