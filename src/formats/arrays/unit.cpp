#include "formats/arrays/unit.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <string>

#include "base/error.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// The exponents of ten, the metre, the second, the volt and the ampere.
using Unit = std::array<int, 5>;

struct Spelling {
  std::string_view symbol;
  std::string_view word;
  Unit unit;
};

constexpr std::array<Spelling, 7> prefixes{{{"", "", {0}},
                                            {"n", "nano", {-9}},
                                            {"u", "micro", {-6}},
                                            {"m", "milli", {-3}},
                                            {"c", "centi", {-2}},
                                            {"k", "kilo", {3}},
                                            {"M", "mega", {6}}}};
constexpr std::array<Spelling, 13> bases{{{"m", "meter", {0, 1}},
                                          {"m", "metre", {0, 1}},
                                          {"micron", "micron", {-6, 1}},
                                          {"s", "second", {0, 0, 1}},
                                          {"sec", "sec", {0, 0, 1}},
                                          {"Hz", "hertz", {0, 0, -1}},
                                          {"V", "volt", {0, 0, 0, 1}},
                                          {"A", "ampere", {0, 0, 0, 0, 1}},
                                          {"S", "siemens", {0, 0, 0, -1, 1}},
                                          {"Ohm", "ohm", {0, 0, 0, 1, -1}},
                                          {"F", "farad", {0, 0, 1, -1, 1}},
                                          {"%", "percent", {-2}},
                                          {"1", "dimensionless", {0}}}};

Unit product(Unit unit, const Unit& factor, int power) {
  for (std::size_t i = 0; i < unit.size(); ++i) unit[i] += factor[i] * power;
  return unit;
}

std::optional<Unit> simple_unit(const std::string& text) {
  const std::string lower = lowercase(text);
  for (const Spelling& prefix : prefixes) {
    for (const Spelling& base : bases) {
      const std::string word = std::string(prefix.word).append(base.word);
      if (text == std::string(prefix.symbol).append(base.symbol) || lower == word ||
          lower == word + 's') {
        return product(base.unit, prefix.unit, 1);
      }
    }
  }
  return std::nullopt;
}

std::optional<Unit> parse_unit(std::string_view given) {
  if (given.size() > 100) return std::nullopt;
  std::string text(trimmed(given));
  if (text.size() == 2 && text[0] == 'V') return std::nullopt;  // "V2" is a chest lead.
  for (const auto& [from, to] : {std::pair{"\xc2\xb5", "u"},
                                 {"\xce\xbc", "u"},
                                 {"\xce\xa9", "Ohm"},
                                 {"kohm", "kOhm"},
                                 {"\xc2\xb2", "2"},
                                 {"\xc2\xb9", "1"},
                                 {"\xe2\x81\xbb", "-"},
                                 {"\xc2\xb7", "*"},
                                 {" per ", "/"}}) {
    text = replaced(text, from, to);
  }
  static const std::regex factor(R"( *([/*.]?) *([A-Za-z%]+|1)(?: *(?:\^|\*\*) *)?(-?[1-9])?)");
  Unit unit{};
  for (std::smatch found; !text.empty(); text = found.suffix()) {
    const bool read =
        std::regex_search(text, found, factor, std::regex_constants::match_continuous);
    const auto simple = read ? simple_unit(found[2]) : std::nullopt;
    if (!simple) return std::nullopt;
    const int power = found[3].matched ? std::stoi(found[3]) : 1;
    unit = product(unit, *simple, found[1] == "/" ? -power : power);
  }
  return unit;
}

}  // namespace

bool is_unit(std::string_view text) { return !text.empty() && parse_unit(text); }

std::optional<UnitChange> find_unit_change(std::string_view given, std::string_view wanted) {
  if (given.empty() || given == wanted) return UnitChange{};
  const auto from = parse_unit(given);
  const auto to = parse_unit(wanted);
  if (!from || !to) return std::nullopt;
  const Unit ratio = product(*from, *to, -1);
  if (ratio != Unit{ratio[0]}) return std::nullopt;
  UnitChange change;
  for (int i = 0; i < std::abs(ratio[0]); ++i) (ratio[0] > 0 ? change.times : change.over) *= 10;
  return change;
}

UnitChange unit_change(std::string_view given, std::string_view wanted) {
  const auto change = find_unit_change(given, wanted);
  if (!change) {
    bad_input("its unit \"{}\" can't be converted to {}", excerpt(given),
              wanted.empty() ? "a plain number" : wanted);
  }
  return *change;
}

}  // namespace adhex::formats
