#include "formats/result/result_velocities.hpp"

#include <algorithm>
#include <cmath>

#include "fit/error_bars.hpp"
#include "formats/result/assemble.hpp"

namespace adhex::formats {
namespace {

template <class T>
const T* entry_in(const std::map<std::string, T>& map, const std::string& name) {
  return map.contains(name) ? &map.at(name) : nullptr;
}

/// Null if the job has none.
const model::Parameter* parameter_named(const Job& job, const std::string& name) {
  const auto found = std::ranges::find(job.problem.parameters, name, &model::Parameter::name);
  return found == job.problem.parameters.end() ? nullptr : &*found;
}

}  // namespace

std::vector<Velocity> velocities_of(const Result& result) {
  const Provenance& provenance = result.job.provenance;
  const auto has_output = [&](const std::string& name) {
    return std::ranges::count(result.outcome.outputs, name, &Output::name) > 0;
  };
  const auto is_fitted = [&](const std::string& name) {
    const model::Parameter* parameter = parameter_named(result.job, name);
    return parameter != nullptr && parameter->differentiate && has_output(name);
  };
  std::vector<Velocity> found;
  for (const auto& [own, name] : velocity_names) {
    const std::string other = own == "sigma_l" ? "sigma_t" : "sigma_l";
    const SpeedTable* table = entry_in(provenance.speed_tables, own);
    const SpeedCurve* curve = entry_in(provenance.speed_curves, own);
    if (table != nullptr && !is_fitted(own))
      found.push_back({name, own, other, is_fitted(other) ? other : own, table});
    if (!is_fitted(own) || (table == nullptr && curve == nullptr)) continue;
    for (const std::string& output : {own, fit::low_name(own), fit::high_name(own)}) {
      if (has_output(output))
        found.push_back({name + output.substr(own.size()), own, other, output, table, curve});
    }
  }
  return found;
}

bool is_for_velocities(const std::vector<Velocity>& velocities, const std::string& output) {
  return std::ranges::any_of(velocities, [&](const Velocity& one) {
    return output == one.own || output == one.other || output == one.output;
  });
}

Values speeds_of(const Velocity& velocity, const Result& result, std::uint32_t place,
                 const Cells& cells, const Fields& fitted) {
  Fields given;
  const auto field = [&](const std::string& name) -> const Values& {
    if (fitted.contains(name)) return fitted.at(name);
    if (given.contains(name)) return given.at(name);
    const model::Parameter* parameter = parameter_named(result.job, name);
    return given[name] = parameter != nullptr && parameter->uniform
                             ? Values(cells.owned_count(), *parameter->uniform)
                             : owned_values(result.input(name, place), cells, name);
  };
  Values values = field(velocity.output == velocity.other ? velocity.own : velocity.output);
  if (velocity.table == nullptr || !velocity.table->feels_both()) {
    const SpeedCurve curve = velocity.table != nullptr ? velocity.table->at(1) : *velocity.curve;
    for (double& value : values) value = curve.speed(value);
    return values;
  }
  // Within its error bar a factor moves both conductivities, and any other unknown only its own.
  const bool scaled = std::ranges::any_of(result.job.fit.unknowns, &fit::Unknown::is_factor);
  const Values& own = scaled ? field(velocity.own) : values;
  const Values& other = field(velocity.other);
  SpeedTable::Reader table(*velocity.table);
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double ratio = other[i] / own[i];
    values[i] = std::isnan(ratio) ? NAN : table.speed(values[i], ratio);
  }
  return values;
}

}  // namespace adhex::formats
