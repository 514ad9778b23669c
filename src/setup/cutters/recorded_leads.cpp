#include "setup/cutters/recorded_leads.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <regex>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/blame.hpp"
#include "formats/inputs/declaration.hpp"
#include "formats/inputs/name_matches.hpp"
#include "formats/inputs/named_axes.hpp"
#include "formats/inputs/recording_header.hpp"
#include "formats/text.hpp"

namespace adhex::setup {
namespace {

using LeadPlaces = std::map<std::string, std::size_t>;  ///< By name, in lower case.

/// The names along one axis of `table`, in lower case, if each is once a lead of the job or of a
/// standard ECG. Any other name may be a clock's or a flag's, or a lead's in another spelling.
Words known_leads_in(const Array& table, const LeadPlaces& leads) {
  static const std::regex standard("i{1,3}|av[rlf]|v[1-9]r?|v[xyz]");
  const auto is_lead = [&](const std::string& name) { return leads.contains(name); };
  const auto is_known = [&](const std::string& name) {
    return is_lead(name) || std::regex_match(excerpt(name), standard);
  };
  for (std::size_t axis = 0; axis < table.view.shape.size(); ++axis) {
    for (NameList& list : lists_along(table, axis)) {
      std::ranges::transform(list.names, list.names.begin(), lowercase);
      if (list.main && !holds_numbers(list) && tell_apart(list.names) &&
          std::ranges::all_of(list.names, is_known) && std::ranges::any_of(list.names, is_lead))
        return list.names;
    }
  }
  return {};
}

/// Other channels, and columns with no values, have no say in its unit or its clock.
Array leads_and_clock(Array table, const NameTest& is_lead, Notes& notes) {
  if (table.trimmed && table.trimmed->view.shape[0] == table.view.shape[0]) {
    const Array whole = std::exchange(table, Array(*table.trimmed));
    table.gaps.cut_off = whole.gaps.cut_off;
    table.gaps.unsure_row = whole.gaps.unsure_row;
    table.description.unit = whole.description.unit;
    table.given_unit = whole.given_unit;
  }
  const Words& headings = table.headings;
  const auto is_clock = [](const std::string& heading) { return axis_meaning(heading) == "time"; };
  const auto has_times = [&](const std::string& heading) {
    return is_clock(heading) && !unit_in_brackets(heading).empty();
  };
  auto clock = std::ranges::find_if(headings, has_times);
  if (clock == headings.end()) clock = std::ranges::find_if(headings, is_clock);
  std::vector<std::size_t> kept;
  Words others;
  for (auto at = headings.begin(); at != headings.end(); ++at)
    at == clock || is_lead(*at) ? kept.push_back(at - headings.begin()) : others.push_back(*at);
  if (others.empty() || std::ranges::none_of(headings, is_lead)) return table;
  Array chosen = with_columns(table, kept);
  for (std::size_t i = 0; i < others.size() && chosen.headings.size() == kept.size(); ++i)
    notes.push_back(fmt::format(R"("{}" is no standard lead, and is left out)", others[i]));
  return chosen;
}

bool counts_samples(const Axis& clock) {
  return may_count_samples(clock) && counts_from(clock.coordinates.front(), clock.coordinates);
}

/// In ms, by the first line of its title that surely gives its sampling.
std::optional<double> stated_interval(const Array& table) {
  for (const std::string& line : pieces_of(table.title, "\n")) {
    const Statement statement = read_statement(line);
    if (statement.kind == Statement::sampling) return statement.intervals.front();
  }
  return std::nullopt;
}

/// In ms. Nothing if it has no clock, or one that only counts the samples.
std::optional<double> interval_of_clock(const Array& table) {
  if (!has_time_axis(table)) return std::nullopt;
  const Axis& clock = table.description.axes.front();
  const std::vector<double>& times = clock.coordinates;
  if (clock.unit.empty() || times.size() < 2) return std::nullopt;
  const double step = (times.back() - times.front()) / static_cast<double>(times.size() - 1);
  return unit_change(lowercase(clock.unit), "ms")(step);
}

}  // namespace

LeadTable read_lead_table(const std::filesystem::path& path, const NameTest& is_lead) {
  return blaming(path, [&] {
    LeadTable found;
    const ArrayPtr given =
        std::make_shared<Array>(leads_and_clock(*open_array(path), is_lead, found.notes));
    if (given->declared.contains("rate"))
      found.interval = 1000 / parse_number(given->declared.at("rate")).value_or(NAN);
    Array table = with_clock_as_axis(*given, found.interval);
    if (const auto step = interval_of_clock(table); step && *step < shortest_interval)
      table = with_clock_as_axis(*given, 1000 * *step);
    if (!found.interval &&
        (!has_time_axis(table) || counts_samples(table.description.axes.front())))
      found.interval = stated_interval(table);
    if (!found.interval) found.interval = interval_of_clock(table);
    if (has_time_axis(table)) {
      std::vector<double>& times = table.description.axes.front().coordinates;
      for (const double first = times.empty() ? 0 : times.front(); double& time : times)
        time -= first;
    }
    JobFile file;
    file.time.trace_interval = found.interval;
    BeatSpec& beat = file.beats.emplace_back();
    beat.signals = {"", path.string()};
    beat.signal_term.observation = model::Observation::traces;
    const ArrayPtr read =
        read_for(*beat.signals, std::move(table), file, {}, {path, file.accepted, found.notes});
    if (read->headings.empty() || read->electrodes) bad_input("its columns need the leads' names");
    const ListedReceivers own{.positions = std::vector<Point>(read->headings.size()),
                              .columns = {{"name", read->headings, true}}};
    weigh_trace_names(*read, own, *beat.signals, file);
    found.headings = read->headings;
    found.values = all_values(*read);
    return found;
  });
}

Waveforms read_recorded_leads(const FieldSpec& spec, ArrayShelf& shelf,
                              const ListedReceivers& leads) {
  const auto named = std::ranges::find_if(leads.columns, &NameList::main);
  const Words names = named == leads.columns.end() ? Words() : named->names;
  LeadPlaces places;
  for (std::size_t i = 0; i < names.size(); ++i) places[lowercase(names[i])] = i;
  const ArrayPtr table = shelf.get(spec);
  const Words recorded =
      table && places.size() == names.size() ? known_leads_in(*table, places) : Words();
  if (recorded.empty() || std::ranges::count(table->view.shape, std::ssize(names)) > 0)
    return Waveforms::read(spec, shelf, leads, Waveforms::of_leads);

  ListedReceivers listed{.columns = {{"name", recorded, true}}};
  for (const std::string& name : recorded)
    listed.positions.push_back(places.contains(name) ? leads.positions[places.at(name)] : Point{});
  Waveforms rows = Waveforms::read(spec, shelf, listed, Waveforms::of_leads);
  Values values(names.size() * rows.columns, NAN);
  Words absent = names;
  Words spare;
  for (std::size_t row = 0; row < recorded.size(); ++row) {
    const auto place = places.find(recorded[row]);
    if (place == places.end()) {
      spare.push_back(recorded[row]);
      continue;
    }
    std::copy_n(&rows.values[row * rows.columns], rows.columns,
                &values[place->second * rows.columns]);
    std::erase(absent, names[place->second]);
  }
  rows.values = std::move(values);
  const Reporter reporter = shelf.reporter_for(spec);
  if (!absent.empty())
    reporter.note("leads not recorded: " + excerpt(fmt::to_string(fmt::join(absent, ", ")), 200));
  if (!spare.empty()) reporter.note(fmt::format("leads not used: {}", fmt::join(spare, ", ")));
  return rows;
}

}  // namespace adhex::setup
