#include "setup/cutters/leads.hpp"

#include <numbers>

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "formats/blame.hpp"
#include "formats/inputs/blended_image.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/limits.hpp"
#include "formats/mapping.hpp"
#include "formats/text.hpp"
#include "setup/cutters/traces.hpp"

namespace adhex::setup {
namespace {

/// Stands for the place of a lead that has none.
constexpr Point no_place{1e12, 1e12, 1e12};

void require_plain_capacity(const model::Problem& problem) {
  for (const auto& [name, uniform, differentiate] : problem.parameters) {
    if ((name != "chi" && name != "cm") || (uniform && !differentiate)) continue;
    bad_input("with [signals], {} must be a number that is neither differentiated nor fitted",
              name);
  }
}

void check_electrode_positions(const std::vector<Point>& positions, const Grid& grid) {
  for (int axis = 0; axis < 3 && !positions.empty(); ++axis) {
    if (!grid.periodic[axis] || grid.thin(axis)) continue;
    bad_input(
        "signals.positions have no distance from tissue that is periodic, as grid.periodic makes "
        "it along {}; give signals.lead_fields instead",
        "xyz"[axis]);
  }
  for (std::size_t i = 0; i < positions.size(); ++i) {
    if (std::ranges::all_of(positions[i], [](double x) { return std::abs(x) <= 1e9; })) continue;
    bad_input("signals.positions: electrode {} is at {} mm", i + 1, describe(positions[i]));
  }
}

std::string some_names(const std::vector<std::string>& names) {
  constexpr std::size_t most = 12;
  std::vector<std::string> shown;
  for (std::size_t i = 0; i < std::min(names.size(), most); ++i)
    shown.push_back('"' + excerpt(names[i]) + '"');
  return fmt::format("{}{}", fmt::join(shown, ", "), names.size() > most ? ", ..." : "");
}

/// New names may replace a table's own, but must not hand those round.
void refuse_exchanged_names(const NameList& own, const std::vector<std::string>& given) {
  if (holds_numbers(own)) return;
  for (std::size_t i = 0; i < std::min(own.names.size(), given.size()); ++i) {
    const auto found = std::ranges::find(own.names, given[i]);
    if (own.names[i] == given[i] || found == own.names.end()) continue;
    bad_input(
        R"(signals.names calls electrode {} "{}", but in signals.positions that is electrode {}; )"
        "remove the names from one of the two",
        i + 1, excerpt(given[i]), found - own.names.begin() + 1);
  }
}

Values read_lead_field(const Field& field, const Cells& cells) {
  const Image* image = field.resampled();
  if (image == nullptr) return field.read(cells, cells.owned());
  trim_mappings();
  Values values;
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    for (int z = 0; z < run.count; ++z)
      values.push_back(blended_value(*image, field.grid().position(run.first + Index{0, 0, z})));
  });
  return values;
}

}  // namespace

LeadCutter::LeadCutter(const SignalsSpec& spec, ArrayShelf& shelf, const model::Problem& problem)
    : signals_(spec.numbers) {
  require_plain_capacity(problem);
  read_electrodes(spec, shelf);
  check_electrode_positions(electrodes_.positions, problem.grid);
  electrodes_.positions.resize(points_ + spec.lead_fields.size(), no_place);
  if (electrodes_.positions.size() > limits::leads) {
    bad_input("[signals] has {} electrodes, past the limit of {}", electrodes_.positions.size(),
              limits::leads);
  }
  name_electrodes(spec);
  find_leads(spec);
  keep_used_electrodes(spec, shelf, problem.grid);
}

void LeadCutter::read_electrodes(const SignalsSpec& spec, ArrayShelf& shelf) {
  electrodes_ = listed_positions(spec.positions, shelf);
  points_ = electrodes_.positions.size();
}

void LeadCutter::name_electrodes(const SignalsSpec& spec) {
  const std::size_t count = electrodes_.positions.size();
  const auto own = std::ranges::find_if(electrodes_.columns, &NameList::main);
  if (own != electrodes_.columns.end()) names_ = own->names;
  while (names_.size() < count) names_.push_back(std::to_string(names_.size() + 1));
  if (spec.names && own != electrodes_.columns.end()) refuse_exchanged_names(*own, *spec.names);
  if (spec.names) names_ = *spec.names;
  if (names_.size() != count) {
    bad_input("signals.names has {} names, but needs one for each of the {} electrodes",
              names_.size(), count);
  }
  // Names that only come with the positions may repeat, as a receiver's may.
  if (!spec.names && spec.leads.empty()) return;
  std::set<std::string_view> seen;
  for (const std::string& name : names_) {
    if (seen.insert(name).second) continue;
    bad_input(R"({}: two electrodes are called "{}")",
              spec.names ? "signals.names" : "signals.positions", excerpt(name));
  }
}

void LeadCutter::find_leads(const SignalsSpec& spec) {
  std::map<std::string, int> numbers;
  for (int i = 0; i < std::ssize(names_); ++i) {
    numbers[names_[i]] = i;
    if (spec.leads.empty()) leads_.push_back({names_[i], {{i, 1}}});
  }
  for (const LeadSpec& given : spec.leads) {
    model::Lead& lead = leads_.emplace_back(model::Lead{given.name});
    for (const auto& [name, weight] : given.weights) {
      if (!numbers.contains(name)) {
        bad_input(R"({} needs an electrode called "{}", but they are called {}; see signals.names)",
                  given.key, excerpt(name), some_names(names_));
      }
      lead.parts.push_back({numbers.at(name), weight});
    }
  }
  if (spec.leads.empty() && spec.lead_fields.empty() && !spec.names) {
    listed_ = electrodes_;
    return;
  }
  NameList& names = listed_.columns.emplace_back(NameList{"name", {}, true});
  for (const model::Lead& lead : leads_) {
    names.names.push_back(lead.name);
    listed_.positions.push_back(
        lead.parts.size() == 1 ? electrodes_.positions[lead.parts.front().electrode] : no_place);
  }
}

void LeadCutter::keep_used_electrodes(const SignalsSpec& spec, ArrayShelf& shelf,
                                      const Grid& grid) {
  std::map<int, int> kept;  // Their new numbers.
  for (const model::Lead& lead : leads_) {
    for (const model::Lead::Part& part : lead.parts) kept[part.electrode] = 0;
  }
  for (int number = 0; number < std::ssize(names_); ++number) {
    std::optional<Field> field;  // It is opened even if it is not used, so a wrong name is found.
    if (std::cmp_greater_equal(number, points_))
      field.emplace(spec.lead_fields[number - points_], shelf, grid);
    if (!kept.contains(number)) continue;
    kept[number] = signals_.electrodes();
    if (field) {
      fields_.push_back(*std::move(field));
      ++signals_.lead_fields;
    } else {
      signals_.positions.push_back(electrodes_.positions[number]);
    }
  }
  signals_.leads = leads_;
  for (model::Lead& lead : signals_.leads) {
    for (model::Lead::Part& part : lead.parts) part.electrode = kept.at(part.electrode);
  }
}

std::vector<std::size_t> LeadCutter::flagged(const Reporter& reporter) const {
  const std::vector<std::size_t> listed = flagged_receivers(electrodes_, reporter);
  const std::set<std::size_t> bad(listed.begin(), listed.end());
  const auto is_bad = [&](const model::Lead::Part& part) { return bad.contains(part.electrode); };
  std::vector<std::size_t> leads;
  for (std::size_t lead = 0; lead < leads_.size(); ++lead) {
    if (std::ranges::any_of(leads_[lead].parts, is_bad)) leads.push_back(lead);
  }
  return leads;
}

std::vector<int> LeadCutter::chest_leads() const {
  std::vector<int> found;
  for (int lead = 0; lead < std::ssize(leads_); ++lead) {
    const std::string& name = leads_[lead].name;
    if (name.size() > 1 && name[0] == 'V' && name[1] >= '1' && name[1] <= '9')
      found.push_back(lead);
  }
  return found;
}

std::vector<Values> LeadCutter::fields_of(const std::vector<int>& leads, const Cells& cells) const {
  const auto of_electrode = [&](std::size_t number) {
    const std::vector<Point>& positions = signals_.positions;
    if (number >= positions.size())
      return read_lead_field(fields_[number - positions.size()], cells);
    const double least = signals_.electrode_radius * signals_.electrode_radius;
    Values field(cells.owned_count());
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      const double square = squared_distance(cells.grid().position(cell), positions[number]);
      field[i] = 1 / (4 * std::numbers::pi * signals_.sigma_bath * std::sqrt(square + least));
    });
    return field;
  };
  std::vector<Values> fields(leads.size(), Values(cells.owned_count()));
  for (int electrode = 0; electrode < signals_.electrodes(); ++electrode) {
    Values own;
    for (std::size_t lead = 0; lead < leads.size(); ++lead) {
      for (const model::Lead::Part& part : signals_.leads[leads[lead]].parts) {
        if (part.electrode != electrode) continue;
        if (own.empty()) own = of_electrode(electrode);
        for (std::size_t i = 0; i < own.size(); ++i) fields[lead][i] += part.weight * own[i];
      }
    }
  }
  return fields;
}

void LeadCutter::cut(const Block& block) const {
  for (int number = 0; const Field& field : fields_) {
    Values values = read_lead_field(field, block.cells);
    const auto bad = std::ranges::find_if_not(values, [](double z) { return std::isfinite(z); });
    if (bad != values.end()) {
      reject_value(field, block.cells, block.cells.owned(), bad - values.begin(),
                   fmt::format("has {}, but a lead field must be finite", *bad));
    }
    block.emit(model::lead_field_name(number++), Bytes::adopt(std::move(values)));
  }
}

}  // namespace adhex::setup
