// The keys of [model] and [tissue] come from the equation, so a new equation needs nothing here.
#include <algorithm>
#include <cmath>

#include "formats/inputs/fibre.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "model/equation.hpp"

namespace adhex::formats {
namespace {

bool contains(const Names& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

const model::EquationInfo& choose_equation(const Entry& name) {
  const std::string wanted = name ? name.text() : "mitchell-schaeffer";
  if (model::find_equation(wanted) == nullptr) {
    Names names;
    for (const model::Equation* equation : model::equations())
      names.push_back(equation->info().name);
    name.choice(names);
  }
  return model::find_equation(wanted)->info();
}

/// A parameter may stand in either table, but not in both.
Entry in_either(const Section& model, const Section& tissue, const std::string& name) {
  if (model[name] && tissue[name]) bad_input("{} is given in both [model] and [tissue]", name);
  return model[name] ? model[name] : tissue[name];
}

FieldSpec read_parameter(const Entry& entry, const model::ParameterInfo& info) {
  if (!entry && info.fallback) return {entry.key(), *info.fallback};
  if (entry.is_text() && !info.may_vary) entry.reject("a number (it cannot vary in space)");
  FieldSpec field = entry.field();
  if (field.number() != nullptr && !allows(info.sign, *field.number())) {
    entry.reject(describe(info.sign));
  }
  return field;
}

/// A conductivity may be given as the velocity that it makes.
FieldSpec read_parameter(const Section& model, const Section& tissue,
                         const model::ParameterInfo& info) {
  const Entry own = in_either(model, tissue, info.name);
  if (!velocity_names.contains(info.name)) return read_parameter(own, info);
  const Entry velocity = in_either(model, tissue, velocity_names.at(info.name));
  if (!velocity) return read_parameter(own, info);
  if (own) bad_input("{} and {} both set the conductivity; give one", own.key(), velocity.key());
  FieldSpec field = read_parameter(velocity, info);
  field.is_velocity = true;
  return field;
}

void read_fibres(const Entry& entry, JobFile& job) {
  if (entry.is_text()) {
    job.fibres = entry.array_name();
    return;
  }
  const auto fibre = unit_fibre(entry ? entry.point() : Point{1, 0, 0});
  if (!fibre) entry.reject("a direction that is not zero");
  for (int axis = 0; axis < 3; ++axis) {
    job.parameters[fibre_names[axis]] = {entry.key(), (*fibre)[axis]};
  }
}

std::string initial_key(const std::string& state) { return "initial_" + state; }

Names differentiated(const Entry& list, const Names& varying, const Names& states) {
  Names choices = varying;
  if (contains(varying, fibre_names[0])) choices.emplace_back("fibres");
  std::ranges::transform(states, std::back_inserter(choices), initial_key);
  Names names;
  for (const Entry& entry : list.list(choices.size())) {
    const std::string& name = choices[entry.choice(choices)];
    const Names meant = name == "fibres" ? fibre_names : Names{name};
    names.insert(names.end(), meant.begin(), meant.end());
  }
  if (list && names.empty()) list.reject("a list of one parameter or more");
  if (list) return names;
  if (contains(varying, "sigma_l") && contains(varying, "sigma_t")) return {"sigma_l", "sigma_t"};
  return {varying.begin(), varying.begin() + (varying.empty() ? 0 : 1)};
}

}  // namespace

void check_repolarisation_threshold(const JobFile& job) {
  const FieldSpec& own = job.repolarisation_threshold;
  const double threshold = *job.parameters.at("threshold").number();
  if (*own.number() < threshold) return;
  bad_input("{} is {}, but must be below the threshold of {}", own.key, *own.number(), threshold);
}

Names state_names(const JobFile& job) {
  const model::Equation& equation = *model::find_equation(job.model);
  Names names;
  if (equation.scalar_cell() == nullptr) return names;
  for (const model::StateInfo& state : equation.info().states) names.push_back(state.name);
  return names;
}

Names varying_parameters(const JobFile& job) {
  Names names;
  for (const model::ParameterInfo& info : model::find_equation(job.model)->info().parameters) {
    if (info.may_vary) names.push_back(info.name);
  }
  return names;
}

Names varying_fields(const JobFile& job) {
  Names names = varying_parameters(job);
  if (std::erase_if(names, [](const std::string& name) { return contains(fibre_names, name); }) > 0)
    names.emplace_back(fit::fibres_name);
  return names;
}

void read_model(const Section& root, JobFile& job) {
  const model::EquationInfo& equation = choose_equation(root["model"].peek("name"));
  job.model = equation.name;
  Names keys{"name", "wall_reach"};
  for (const model::ParameterInfo& info : equation.parameters) {
    if (!contains(fibre_names, info.name)) keys.push_back(info.name);
    if (velocity_names.contains(info.name)) keys.push_back(velocity_names.at(info.name));
    if (info.name == fibre_names[0]) keys.emplace_back("fibres");
  }
  const std::string of_repolarisation = "repolarisation_threshold";
  const Names states = state_names(job);
  if (!states.empty()) keys.push_back(of_repolarisation);
  const Section model = root["model"].section(keys);
  const Section tissue = root["tissue"].section({keys.begin() + 1, keys.end()});
  for (const model::ParameterInfo& info : equation.parameters) {
    if (contains(fibre_names, info.name)) continue;
    job.parameters[info.name] = read_parameter(model, tissue, info);
  }
  if (contains(keys, "fibres")) read_fibres(in_either(model, tissue, "fibres"), job);
  if (const Entry reach = in_either(model, tissue, "wall_reach")) {
    job.wall_reach = reach.between(0, longest_reach);
  }
  const Entry level = in_either(model, tissue, of_repolarisation);
  job.gives_repolarisation_threshold = static_cast<bool>(level);
  job.repolarisation_threshold =
      level ? FieldSpec{level.key(), level.number()}
            : FieldSpec{model[of_repolarisation].key(), equation.is_in_millivolts() ? -70 : 0.1};
  job.differentiate = differentiated(root["differentiate"], varying_parameters(job), states);
  // A plug-in's parameter keeps its name, if that is also an initial state's.
  std::ranges::copy_if(states, std::back_inserter(job.differentiated_states),
                       [&](const auto& state) {
                         return contains(job.differentiate, initial_key(state)) &&
                                !job.parameters.contains(initial_key(state));
                       });
}

}  // namespace adhex::formats
