#include "formats/inputs/lead_signs.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// How many it has of minus and of plus. A dash that joins two words, as in "A-B" or "A - B", is
/// none. Nor is one that stands for no unit.
std::pair<int, int> signs_in_name(std::string name) {
  for (const char* dash : {"\u2212", "\u2013"}) name = replaced(name, dash, "-");
  if (name.ends_with(" (-)") || name.ends_with(" [-]")) name.resize(name.size() - 4);
  const auto is_of_word = [](char c) { return !words_of_name({c}).empty(); };
  std::pair<int, int> signs(std::ranges::count(name, '-'), std::ranges::count(name, '+'));
  for (std::size_t i = 1; i + 1 < name.size(); ++i) {
    if (name[i] != '-') continue;
    if (name.substr(i - 1, 3) == " - " || (is_of_word(name[i - 1]) && is_of_word(name[i + 1])))
      --signs.first;
  }
  return signs;
}

/// The words that each name has once, in the order of the first.
Words words_in_common(const std::string& name, const std::string& other) {
  const Words own = words_of_name(lowercase(name));
  const Words others = words_of_name(lowercase(other));
  Words common;
  std::ranges::copy_if(own, std::back_inserter(common), [&](const std::string& word) {
    return std::ranges::count(others, word) == 1 && std::ranges::count(own, word) == 1;
  });
  return common;
}

void refuse_other_sign(const std::string& label, const std::string& lead) {
  const bool is_turned = lead.find_first_of("+-") != std::string::npos &&
                         words_in_common(label, lead) != words_in_common(lead, label);
  if (!is_turned && signs_in_name(label) == signs_in_name(lead)) return;
  bad_input(
      R"(it has "{}" where the job has the lead "{}"; change its sign and its name, or the lead)",
      excerpt(label), excerpt(lead));
}

/// Whether `pair` joins names with a dash, and has a word that `other` lacks, as "V1-V2" has beside
/// "V1". Words that only say what was recorded don't count.
bool has_further_pole(const std::string& pair, const std::string& other) {
  static const Words general{"lead",     "ecg", "egm",     "ch", "channel", "signal", "uni",
                             "unipolar", "bip", "bipolar", "mv", "uv",      "wct"};
  const Words others = words_of_name(lowercase(other));
  const auto is_further = [&](const std::string& word) {
    return std::ranges::count(others, word) + std::ranges::count(general, word) == 0;
  };
  return pair.find('-') != std::string::npos &&
         std::ranges::any_of(words_of_name(lowercase(pair)), is_further);
}

/// A lone trace need only share some words with its receiver, which is not enough for a lead.
void refuse_other_lone_lead(const std::string& label, const std::string& lead) {
  if (words_in_common(label, lead).empty()) return;
  refuse_other_sign(label, lead);
  const bool is_pair = lead.find('-') != std::string::npos;
  if (!(is_pair ? has_further_pole(lead, label) : has_further_pole(label, lead))) return;
  bad_input(R"(it has "{}" where the job has the lead "{}", which has other poles; call the two )"
            "alike, or change the lead",
            excerpt(label), excerpt(lead));
}

void refuse_other_signs(const std::vector<NameList>& labels, const NameList& leads) {
  for (const NameList& list : labels) {
    if (holds_numbers(list) || list.names.size() != leads.names.size()) continue;
    if (list.names.size() == 1) refuse_other_lone_lead(list.names[0], leads.names[0]);
    for (const NameMatch& match : find_matches({leads}, {list})) {
      for (std::size_t i = 0; i < match.order.size(); ++i)
        refuse_other_sign(list.names[match.order[i]], leads.names[i]);
    }
  }
}

}  // namespace

void refuse_other_signs(const Array& table, const ListedReceivers& leads) {
  const auto names = std::ranges::find_if(leads.columns, &NameList::main);
  if (names == leads.columns.end()) return;
  for (std::size_t axis = 0; axis < table.view.shape.size(); ++axis)
    refuse_other_signs(lists_along(table, axis), *names);
}

}  // namespace adhex::formats
