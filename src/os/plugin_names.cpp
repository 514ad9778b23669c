#include "os/plugin_names.hpp"

#include <algorithm>
#include <set>

#include <regex>
#include "driver/register_names.hpp"
#include "fit/error_bars.hpp"
#include "fit/registers.hpp"
#include "fit/trust.hpp"
#include "formats/result/names.hpp"
#include "model/observables/names.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"
#include "protocol/speed_curve.hpp"
#include "setup/cutters/stimuli.hpp"

namespace adhex::os {
namespace {

using NameSet = std::set<std::string>;

/// Of `activation_0` and the like, "activation_".
std::string stem_of(const std::string& numbered) {
  return numbered.substr(0, numbered.find_first_of("0123456789"));
}

/// Keys of [model], items of a save, inputs, registers and outputs.
NameSet whole_names() {
  NameSet names{"name",
                "wall_reach",
                "samples",
                "adjoint",
                model::mask_name,
                model::sources_name,
                fit::scale_name,
                fit::fibres_name,
                fit::regions_name,
                fit::continued_name,
                fit::trust_name,
                sweep::Plant::recorded_name};
  for (const auto& [conductivity, velocity] : velocity_names) names.insert(velocity);
  return names;
}

/// The engine puts these before other names, or before numbers.
bool has_a_stem(const std::string& name) {
  static const NameSet before_any{
      model::gradient_name(""),        fit::guess_name(""),
      sweep::direction_name(""),       stem_of(model::activation_name(0)),
      stem_of(model::traces_name(0)),  stem_of(model::observed_name(0)),
      stem_of(model::weights_name(0)), stem_of(setup::region_name(0, 0)),
      stem_of(driver::pull_name(0)),   stem_of(driver::change_name(0))};
  static const NameSet before_numbers{
      stem_of(model::pixels_name(0)),     stem_of(model::centres_name(0)),
      stem_of(model::signals_name(0)),    stem_of(model::lead_field_name(0)),
      stem_of(formats::held_out_name(0)), stem_of(model::repolarisation_name(0))};
  if (std::regex_match(name,
                       std::regex(R"((initial_\w+|final_\w*|voltage_\d+)_\d+|predicted_\d+\w*)")))
    return true;
  return std::ranges::any_of(before_any,
                             [&](const auto& stem) { return name.starts_with(stem); }) ||
         (stem_of(name) != name && before_numbers.contains(stem_of(name)));
}

/// `fields` are all that a fit may find.
bool is_taken(const std::string& name, const NameSet& fields) {
  static const NameSet whole = whole_names();
  if (whole.contains(name) || has_a_stem(name) || fit::is_sample_name(name)) return true;
  for (const std::string& field : fields) {
    if (name == fit::low_name(field) || name == fit::high_name(field)) return true;
  }
  const std::array prefixes{std::string(fit::trust_name) + '_', driver::dense_name(""),
                            formats::value_mask_name("")};
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) {
    if (!name.starts_with(prefix)) return false;
    const std::string rest = name.substr(prefix.size());
    return fields.contains(rest) || is_taken(rest, fields);
  });
}

}  // namespace

void check_parameter_names(const model::Equation& equation) {
  NameSet fields{fit::scale_name};
  for (const auto& [conductivity, velocity] : velocity_names) fields.insert(velocity);
  for (const model::ParameterInfo& parameter : equation.info().parameters) {
    fields.insert(parameter.name);
  }
  for (const model::ParameterInfo& parameter : equation.info().parameters) {
    const std::string& name = parameter.name;
    // Job files, fits and results all give these a heart's meaning.
    const bool of_tissue = model::is_conductivity(name) || model::is_fibre(name);
    if (is_taken(name, fields) || (of_tissue && equation.scalar_cell() == nullptr)) {
      bad_input("the name of the parameter {} is taken by the engine; give it another", name);
    }
  }
}

}  // namespace adhex::os
