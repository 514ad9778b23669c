// A beat's keys for its repolarisation, its snapshots, and its initial and final states.
#include "formats/job/earlier_result.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "model/equation.hpp"
#include "model/observables/names.hpp"

namespace adhex::formats {
namespace {

std::optional<RepolarisationSpec> read_repolarisation(const Section& table) {
  using Given = RepolarisationSpec::Given;
  RepolarisationSpec spec;
  for (const auto& [key, given] : {std::pair{"observed_repolarisation", Given::times},
                                   {"observed_apd", Given::durations},
                                   {"repolarisation_cotangent", Given::cotangent}}) {
    if (!table[key]) continue;
    if (spec.field) bad_input("give only one of {} and {}", spec.field->key, table[key].key());
    spec = {given, table[key].field()};
  }
  if (const Entry weight = table["repolarisation_weight"]) {
    if (!spec.is_recorded())
      bad_input("{} needs observed_repolarisation or observed_apd", weight.key());
    spec.weight = weight.positive();
  }
  // It gives the map of repolarisation. It is off because the run must then last, and be computed,
  // until the tissue recovers. Turn it on to see durations. See journal/repolarisation.md.
  const Entry asked = table["repolarisation"];
  const bool wanted = asked ? asked.boolean() : spec.field.has_value();
  if (spec.field && !wanted)
    bad_input("{} is false, but {} needs it", asked.key(), spec.field->key);
  return wanted ? std::optional(spec) : std::nullopt;
}

SnapshotsSpec read_snapshots(const Entry& times, const Entry& interval) {
  if (times && interval) bad_input("give only one of {} and {}", times.key(), interval.key());
  SnapshotsSpec spec;
  if (interval) spec.interval = interval.positive();
  for (const Entry& entry : times.list(limits::frames_per_beat)) {
    const double time = entry.between(0, INFINITY);
    if (!spec.times.empty() && time <= spec.times.back())
      entry.reject(fmt::format("later than the {} ms before it", spec.times.back()));
    spec.times.push_back(time);
  }
  return spec;
}

std::map<std::string, FieldSpec> read_fields_of_states(const Entry& entry, const Names& states) {
  const Section table = entry.section(states);
  std::map<std::string, FieldSpec> fields;
  for (const std::string& state : states) {
    if (table[state]) fields[state] = table[state].field();
  }
  return fields;
}

/// A job that leaves its step open takes that result's, so that it goes on as one long run would.
void take_final_states(const Entry& folder, const Names& states, JobFile& job,
                       EndStatesSpec& spec) {
  const EarlierResult earlier(folder, job.arrays);
  if (const Json& model = earlier.at("/job/model"); model.is_string() && model != job.model) {
    bad_input("{}: that result's model is {}, and not {}. Give the states that suit as `initial`",
              folder.key(), model.get<std::string>(), job.model);
  }
  const auto find_placed = [&](const std::string& name) {
    std::optional<FieldSpec> field = earlier.find(name, job.arrays);
    const std::optional<Grid>& grid = earlier.grid();
    if (field && grid) job.arrays.grids[*field->array()] = *grid;
    return field;
  };
  for (const auto& [conductivity, velocity] : velocity_names) {
    for (const char* table : {"/keys/tissue/", "/keys/model/"})
      spec.follows_velocities |= spec.initial.empty() && !earlier.at(table + velocity).is_null();
  }
  // A beat that overrides all the states still lies where that result did.
  if (spec.initial.size() == states.size() && !job.grid.origin) {
    if (const auto field = find_placed(model::final_name(states.front(), 0)))
      job.grid.replaced.push_back(*field);
  }
  for (const std::string& state : states) {
    if (spec.initial.contains(state)) continue;
    const std::string name = model::final_name(state, 0);
    const std::optional<FieldSpec> field = find_placed(name);
    if (!field) {
      bad_input(
          "{}: there is no {}, .nii or .h5. That job's first beat needs final_state = true, "
          "and any format but vti",
          folder.key(), array_names(folder.text(), name).front());
    }
    spec.initial[state] = *field;
  }
  if (const Json& step = earlier.at("/job/dt"); step.is_number() && !job.time.of_fit)
    job.time.of_fit = {step.get<double>(), earlier.grid().value().spacing};
}

}  // namespace

Names keys_of_further_outputs() {
  return {"repolarisation",        "observed_repolarisation",
          "observed_apd",          "repolarisation_cotangent",
          "repolarisation_weight", "snapshot_times",
          "snapshot_interval",     "initial",
          "initial_from",          "final_state",
          "final_cotangent"};
}

void read_further_outputs(const Section& table, JobFile& job, BeatSpec& beat) {
  beat.repolarisation = read_repolarisation(table);
  if (beat.repolarisation) check_repolarisation_threshold(job);
  beat.snapshots = read_snapshots(table["snapshot_times"], table["snapshot_interval"]);

  const Names states = state_names(job);
  EndStatesSpec& spec = beat.states;
  spec.initial = read_fields_of_states(table["initial"], states);
  if (table["initial_from"]) take_final_states(table["initial_from"], states, job, spec);
  spec.cotangents = read_fields_of_states(table["final_cotangent"], states);
  // A later job can then start from this one's end. It is off because it adds a field for each
  // state to the result. Turn it on to pace a beat from an earlier one. See journal/movies.md.
  spec.writes_final =
      (table["final_state"] && table["final_state"].boolean()) || !spec.cotangents.empty();
}

}  // namespace adhex::formats
