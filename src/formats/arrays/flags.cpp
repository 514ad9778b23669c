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

/// Whether it has a part such as those of "ISBAD", "exclusion" or "failed", whose sense is not
/// known.
bool hints_at_flags(const std::string& word) {
  static const Words parts{"valid",    "incl",     "excl",   "accept", "reject", "usable",
                           "discard",  "ignor",    "delet",  "remov",  "drop",   "keep",
                           "kept",     "outlier",  "inlier", "good",   "bad",    "passed",
                           "fail",     "noisy",    "broken", "dead",   "hidden", "reliab",
                           "artifact", "artefact", "skip",   "omit"};
  const auto is_in_word = [&](const std::string& part) { return word.find(part) != word.npos; };
  return is_vague(word) || std::ranges::any_of(parts, is_in_word);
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

bool keeps_or_drops(const std::string& word) {
  return words_that_keep().contains(word) || words_that_drop().contains(word);
}

bool speaks_of_flags(const Words& words) {
  return std::ranges::any_of(words, keeps_or_drops) || std::ranges::any_of(words, hints_at_flags);
}

std::string stem_of_heading(const std::string& heading) {
  return std::string(trimmed(heading.substr(0, heading.find_first_of("([", 1))));
}

/// Its brackets count only where they alone speak of flags, as in "Point (valid)".
Words words_of_heading(const std::string& heading) {
  const std::string stem = stem_of_heading(heading);
  Words words = words_of_name(stem);
  if (stem.size() == heading.size() || speaks_of_flags(words) || role_of_heading(stem))
    return words;
  Words all = words_of_name(heading);
  return speaks_of_flags(all) ? all : words;
}

/// Whether a legend in its brackets, such as "(0 = good, 1 = bad)", gives a cell another meaning
/// than `sense` does.
bool legend_denies(const std::string& heading, FlagSense sense) {
  for (const std::string& entry : pieces_of(in_brackets(heading), ";,")) {
    const std::size_t sign = entry.find_first_of("=:");
    if (sign == std::string::npos) continue;
    const auto cell = flag_keeps(trimmed(entry.substr(0, sign)), sense);
    const auto meaning = flag_keeps(trimmed(entry.substr(sign + 1)), sense);
    if (cell && meaning && cell != meaning) return true;
  }
  return false;
}

/// Nothing unless the heading is about the point, and its legend allows one sense only.
std::optional<FlagSense> sense_of_legend(const std::string& heading) {
  if (!std::ranges::all_of(words_of_name(stem_of_heading(heading)), is_about_the_point))
    return std::nullopt;
  const bool drops = legend_denies(heading, FlagSense::keeps);
  if (drops == legend_denies(heading, FlagSense::drops)) return std::nullopt;
  return drops ? FlagSense::drops : FlagSense::keeps;
}

/// Whether a cell speaks against its point, as "bad contact" and "not used" do, and "no artifact"
/// does not.
bool speaks_against(const std::string& cell) {
  const Words words = words_of_name(cell);
  const auto is_negation = [](const std::string& word) {
    return word == "not" || word == "no" || word == "without" || word == "free";
  };
  const auto drops = [](const std::string& word) { return words_that_drop().contains(word); };
  if (std::ranges::none_of(words, keeps_or_drops)) return false;
  return std::ranges::any_of(words, drops) != std::ranges::any_of(words, is_negation);
}

FlagSense sense_of_words(const Words& words) {
  const auto negates = [](const auto& word) {
    return word == "not" || words_that_drop().contains(word);
  };
  return std::ranges::count_if(words, negates) % 2 == 1 ? FlagSense::drops : FlagSense::keeps;
}

/// Nothing unless it says plainly what becomes of the point, as "LAT valid" and "not used" do.
std::optional<FlagSense> sense_of_phrase(const std::string& phrase) {
  Words words = words_of_heading(phrase);
  const FlagSense sense = sense_of_words(words);
  if (std::erase_if(words, keeps_or_drops) == 0 || !std::ranges::all_of(words, is_about_the_point))
    return std::nullopt;
  return sense;
}

/// As "P-P valid" is, beside a column "P-P".
bool is_about_unused_column(const std::string& heading, const Words& headings) {
  Words subject = words_of_heading(heading);
  return std::erase(subject, "valid") > 0 && std::ranges::any_of(headings, [&](const auto& other) {
           return words_of_heading(other) == subject && !role_of_heading(other);
         });
}

/// Whether cells under a heading that hints at flags may be such, and not scores, counts or names.
bool may_be_flags(const std::string& heading, const std::set<std::string>& cells) {
  const auto is_mark = [](const std::string& cell) { return is_unfilled(cell) || yes_or_no(cell); };
  const auto is_number = [](const std::string& cell) { return cell_value(cell).has_value(); };
  if (!std::ranges::all_of(cells, is_number))
    return std::ranges::any_of(cells, is_mark) || std::ranges::any_of(cells, may_head_flags);
  const Words words = words_of_heading(heading);
  // Yes and no are also written as 1 and -1, 1 and 2, or 0 and 255.
  const auto marks = std::ranges::count_if(cells, is_mark);
  return marks == std::ssize(cells) || (marks > 0 && marks + 1 == std::ssize(cells)) ||
         (std::ranges::any_of(words, is_vague) && words.back() != "quality");
}

[[noreturn]] void refuse_unclear_flags(const std::string& heading) {
  bad_input(
      R"(its "{}" may mark points that are to be left out; call it "valid" if 1 keeps a point, or )"
      R"("exclude" if 1 leaves it out, and otherwise remove it)",
      excerpt(heading));
}

}  // namespace

// A word that is missing here costs a doubt, and no answer.
bool describes_points(const std::string& word) {
  static const Vocabulary words{
      "scar",        "scarred", "fibrosis",   "fibrotic",   "infarct",  "lesion",  "ablated",
      "ablation",    "border",  "zone",       "core",       "dense",    "endo",    "endocardial",
      "endocardium", "epi",     "epicardial", "epicardium", "septum",   "septal",  "apex",
      "apical",      "base",    "basal",      "left",       "right",    "lv",      "rv",
      "la",          "ra",      "wall",       "chamber",    "region",   "segment", "layer",
      "side",        "paced",   "pacing",     "stim",       "stimulus", "site",    "fractionated",
      "unipolar",    "bipolar", "voltage",    "catheter",   "spline",   "ring",    "pole",
      "pin",         "channel", "electrode",  "receiver",   "group",    "type",    "kind",
      "beat",        "map",     "row",        "col",        "column",   "i",       "j",
      "k",           "id",      "index",      "number",     "unnamed",  "normal",  "normals",
      "nx",          "ny",      "nz",         "fibre",      "fiber",    "x",       "y",
      "z",           "depth",   "polarity",   "cluster",    "session",  "trial"};
  return words.contains(word);
}

bool FlagCells::add(std::string_view cell) {
  constexpr std::size_t enough = 20;
  if (cells_.size() < enough) {
    cells_.insert(lowercase(cell));
    return true;
  }
  // Any number of harmless remarks may come before one that matters.
  if (is_unfilled(cell)) return true;
  if (cell_value(cell)) return false;
  if (!speaks_against(lowercase(cell))) return true;
  cells_.insert(lowercase(cell));
  return false;
}

bool may_head_flags(const std::string& heading) {
  return speaks_of_flags(words_of_heading(heading));
}

std::optional<FlagSense> sense_of_flags(const std::string& heading, const FlagCells& cells,
                                        const Words& headings) {
  const std::set<std::string>& all = cells.all();
  if (std::ranges::all_of(all, is_unfilled)) return std::nullopt;
  if (const auto sense = sense_of_legend(heading)) return sense;
  if (const auto sense = sense_of_phrase(heading)) {
    if (legend_denies(heading, *sense)) refuse_unclear_flags(heading);
    return sense;
  }
  if (is_about_unused_column(heading, headings)) return std::nullopt;
  const auto drops = [](const auto& cell) { return words_that_drop().contains(cell); };
  const auto is_yes_or_no = [](const auto& cell) { return yes_or_no(cell).has_value(); };
  const Words words = words_of_heading(heading);
  const auto keeps = [&](const auto& cell) {
    return flag_keeps(cell, sense_of_words(words)).value_or(false);
  };
  if (std::ranges::any_of(words, keeps_or_drops)) {
    if (std::ranges::all_of(all, keeps)) return std::nullopt;
  } else if (std::ranges::any_of(all, drops) && std::ranges::none_of(all, is_yes_or_no)) {
    return FlagSense::drops;
  } else if (all.size() == 1) {
    return std::nullopt;
  }
  if (may_head_flags(heading) && may_be_flags(heading, all)) refuse_unclear_flags(heading);
  if (const auto remark = std::ranges::find_if(all, speaks_against); remark != all.end()) {
    bad_input(
        R"(its "{}" has "{}", which may mark a point that is to be left out; put "valid" with 1 )"
        "or 0 for each point in its place, or remove it if all points count",
        excerpt(heading), excerpt(*remark));
  }
  return std::nullopt;
}

bool may_be_unknown_flags(const std::string& heading, const FlagCells& cells,
                          const Words& headings) {
  Words words = words_of_name(heading);
  std::erase_if(words, [](const std::string& word) {
    return word == "is" || word == "in" || word == "has" || is_numeral(word);
  });
  // "map" numbers the maps, but "in map" is a verdict.
  const bool is_verdict = words_of_name(heading).size() > words.size() &&
                          std::ranges::all_of(words, is_about_the_point);
  if ((std::ranges::all_of(words, describes_points) && !is_verdict) || cells.all().size() < 2 ||
      !unit_in_brackets(heading).empty() || may_head_weights(heading) ||
      is_about_unused_column(heading, headings))
    return false;
  const auto is_mark = [](const std::string& cell) {
    return yes_or_no(cell) || is_unfilled(cell) || cell == "x" || words_of_name(cell).empty() ||
           cell_value(cell) == -1.0 || cell_value(cell) == 255.0;
  };
  const auto is_blank = [](const std::string& cell) { return is_unfilled(cell) || cell == "-"; };
  if (cells.all().size() <= 4 && std::ranges::all_of(cells.all(), is_mark))
    return !std::ranges::all_of(cells.all(), is_blank);
  // As in "ok" and "faulty", or "pass" and "fail".
  const auto judges = [](const std::string& cell) {
    return words_of_name(cell).size() == 1 && may_head_flags(cell);
  };
  const auto is_harmless = [](const std::string& cell) {
    return is_unfilled(cell) || std::ranges::any_of(words_of_name(cell), keeps_or_drops);
  };
  // A remark at some points is a column of marks under that remark.
  const auto is_unknown_remark = [&](const std::string& cell) {
    return !is_blank(cell) && !is_harmless(cell) && !cell_value(cell) &&
           !std::ranges::all_of(words_of_name(cell), [](const std::string& word) {
             return describes_points(word) || is_numeral(word);
           });
  };
  if (std::ranges::any_of(cells.all(), is_blank) &&
      std::ranges::any_of(cells.all(), is_unknown_remark))
    return true;
  return std::ranges::any_of(cells.all(), judges) && !std::ranges::all_of(cells.all(), is_harmless);
}

bool are_marks(const std::vector<double>& values) {
  const auto is_mark = [](double value) { return value == 0 || value == 1 || std::isnan(value); };
  return !values.empty() && std::ranges::all_of(values, is_mark);
}

std::optional<bool> flag_keeps(std::string_view cell, FlagSense sense) {
  if (const std::string word = lowercase(cell); keeps_or_drops(word))
    return words_that_keep().contains(word);
  if (const auto yes = yes_or_no(cell)) return *yes == (sense == FlagSense::keeps);
  // Those who mark bad points leave the other cells empty.
  return sense == FlagSense::drops && is_unfilled(cell) ? std::optional(true) : std::nullopt;
}

}  // namespace adhex::formats
