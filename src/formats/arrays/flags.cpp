#include "formats/arrays/flags.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/table.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Vocabulary = std::set<std::string, std::less<>>;

/// Each of these two serves as a heading, and as a cell that needs no heading.
const Vocabulary& words_that_keep() {
  static const Vocabulary words{"valid",    "isvalid",  "validity", "include", "included", "accept",
                                "accepted", "utilized", "utilised", "use",     "used",     "usable",
                                "keep",     "good",     "ok",       "enabled"};
  return words;
}

const Vocabulary& words_that_drop() {
  static const Vocabulary words{"invalid", "exclude",  "excluded", "reject",    "rejected",
                                "bad",     "discard",  "ignore",   "discarded", "ignored",
                                "deleted", "removed",  "unused",   "disabled",  "skip",
                                "omit",    "artifact", "artefact", "outlier"};
  return words;
}

/// Under these, a 1 may mark the good points or the bad ones.
bool is_vague(const std::string& word) {
  static const Vocabulary words{"flag",   "flags", "flagged", "mask",     "masked",
                                "status", "qc",    "quality", "selected", "active"};
  return words.contains(word);
}

/// Whether a flag that has this word is still one of the point, its place or its time.
bool is_about_the_point(const std::string& word) {
  static const Vocabulary words{
      "is",      "do",        "to",    "in",       "for",   "not",        "point",    "points",
      "pixel",   "sample",    "data",  "map",      "fit",   "annotation", "position", "location",
      "channel", "electrode", "trace", "receiver", "local", "surface",    "user",     "beat"};
  return words.contains(word) || is_vague(word) || is_numeral(word) || role_of_heading(word);
}

std::optional<bool> yes_or_no(std::string_view cell) {
  static const Vocabulary yes{"true", "t", "yes", "y", "on", "wahr", "ja", "vrai", "oui"};
  static const Vocabulary no{"false", "f", "no", "n", "off", "falsch", "nein", "faux", "non"};
  if (yes.contains(lowercase(cell)) || cell_value(cell) == 1.0) return true;
  if (no.contains(lowercase(cell)) || cell_value(cell) == 0.0) return false;
  return std::nullopt;
}

bool is_unfilled(std::string_view cell) {
  return std::isnan(cell_value(cell).value_or(0)) && cell != "-";
}

/// Without a remark in brackets, such as "(1 = yes)".
Words words_of_heading(const std::string& heading) {
  return words_of_name(heading.substr(0, heading.find_first_of("([", 1)));
}

bool keeps_or_drops(const std::string& word) {
  return words_that_keep().contains(word) || words_that_drop().contains(word);
}

[[noreturn]] void refuse_unclear_flags(const std::string& heading) {
  bad_input(
      R"(its "{}" may mark points that are to be left out; call it "valid" if 1 keeps a point, or )"
      R"("exclude" if 1 leaves it out, and otherwise remove it)",
      excerpt(heading));
}

}  // namespace

bool FlagCells::add(std::string_view cell) {
  constexpr std::size_t enough = 20;
  if (cells_.size() < enough) cells_.insert(lowercase(cell));
  return cells_.size() < enough;
}

bool may_head_flags(const std::string& heading) {
  const Words words = words_of_heading(heading);
  return std::ranges::any_of(words, keeps_or_drops) || std::ranges::any_of(words, is_vague);
}

std::optional<FlagSense> sense_of_flags(const std::string& heading, const FlagCells& cells,
                                        const Words& headings) {
  std::set<std::string> filled = cells.all();
  std::erase_if(filled, is_unfilled);
  if (filled.empty()) return std::nullopt;
  const auto is_yes_or_no = [](const std::string& cell) { return yes_or_no(cell).has_value(); };
  const auto drops = [](const std::string& word) { return words_that_drop().contains(word); };
  Words subject = words_of_heading(heading);
  const bool inverted =
      (std::ranges::count_if(subject, drops) + std::ranges::count(subject, "not")) % 2 == 1;
  const FlagSense sense = inverted ? FlagSense::drops : FlagSense::keeps;
  const bool says_valid = std::ranges::count(subject, "valid") > 0;
  if (std::erase_if(subject, keeps_or_drops) > 0) {
    if (std::ranges::all_of(subject, is_about_the_point)) return sense;
    const auto is_subject = [&](const std::string& other) {
      return words_of_heading(other) == subject && !role_of_heading(other);
    };
    if (says_valid && std::ranges::any_of(headings, is_subject)) return std::nullopt;
    const auto says = [&](const std::string& cell) { return flag_keeps(cell, sense).has_value(); };
    const auto keeps = [&](const std::string& cell) { return flag_keeps(cell, sense) == true; };
    if (std::ranges::all_of(filled, says) && !std::ranges::all_of(filled, keeps))
      refuse_unclear_flags(heading);
    return std::nullopt;
  }
  if (std::ranges::any_of(filled, drops)) {
    if (std::ranges::any_of(filled, is_yes_or_no)) refuse_unclear_flags(heading);
    return FlagSense::drops;
  }
  // A quality may be a score, and then leaves no point out.
  const auto is_code = [&](const std::string& cell) {
    return is_yes_or_no(cell) || (cell_value(cell) && subject.back() != "quality");
  };
  if (std::ranges::any_of(subject, is_vague) && cells.all().size() > 1 &&
      std::ranges::all_of(filled, is_code)) {
    refuse_unclear_flags(heading);
  }
  return std::nullopt;
}

std::optional<bool> flag_keeps(std::string_view cell, FlagSense sense) {
  if (const std::string word = lowercase(cell); keeps_or_drops(word))
    return words_that_keep().contains(word);
  if (const auto yes = yes_or_no(cell)) return *yes == (sense == FlagSense::keeps);
  // Those who mark bad points leave the other cells empty.
  return sense == FlagSense::drops && is_unfilled(cell) ? std::optional(true) : std::nullopt;
}

}  // namespace adhex::formats
