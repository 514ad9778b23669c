#include "model/registry.hpp"

#include <algorithm>
#include <regex>
#include <set>
#include <span>

#include "model/claims.hpp"

namespace adhex::model {

// Each is made by ADHEX_CELL_MODEL in cell_models/, or by ADHEX_STENCIL_MODEL in stencil_models/.
CompiledCell compiled_MitchellSchaeffer();
CompiledCell compiled_AlievPanfilov();
CompiledCell compiled_TenTusscher();
CompiledStencil compiled_Acoustic();

namespace {

std::unique_ptr<Equation> make_equation(const CompiledModel& model) {
  if (const auto* cell = std::get_if<CompiledCell>(&model)) {
    return std::make_unique<Monodomain>(*cell);
  }
  return std::make_unique<StencilEquation>(std::get<CompiledStencil>(model));
}

std::vector<CompiledModel> built_in_models() {
  return {compiled_MitchellSchaeffer(), compiled_AlievPanfilov(), compiled_TenTusscher(),
          compiled_Acoustic()};
}

std::vector<std::unique_ptr<Equation>>& installed() {
  static auto all = [] {
    std::vector<std::unique_ptr<Equation>> built_in;
    for (const CompiledModel& model : built_in_models()) built_in.push_back(make_equation(model));
    return built_in;
  }();
  return all;
}

void check_names(const EquationInfo& info) {
  if (!std::regex_match(info.name, std::regex("[a-z][a-z0-9_-]{0,63}"))) {
    bad_input("a model's name has lower-case letters, digits, '-' and '_', unlike \"{}\"",
              info.name);
  }
  if (find_equation(info.name) != nullptr) bad_input("there is already a model {}", info.name);
  std::set<std::string> seen;
  for (const ParameterInfo& parameter : info.parameters) {
    const std::string& name = parameter.name;
    if (!std::regex_match(name, std::regex("[A-Za-z]\\w{0,63}"))) {
      bad_input("a parameter's name has letters, digits and '_', unlike \"{}\"", name);
    }
    if (!seen.insert(name).second) bad_input("the name of the parameter {} is taken", name);
  }
}

}  // namespace

std::string_view interface_hash() { return ADHEX_INTERFACE_HASH; }

const Equation& install(CompiledModel model, std::string_view version) {
  std::visit([&](auto& compiled) { compiled.summary.version = version; }, model);
  std::unique_ptr<Equation> equation = make_equation(model);
  check_names(equation->info());
  check_claims(*equation);
  return *installed().emplace_back(std::move(equation));
}

bool is_built_in(std::string_view name) {
  static const std::size_t count = built_in_models().size();
  return std::ranges::any_of(std::span(installed()).first(count),
                             [&](const auto& equation) { return equation->info().name == name; });
}

std::vector<const Equation*> equations() {
  std::vector<const Equation*> all;
  for (const auto& equation : installed()) all.push_back(equation.get());
  return all;
}

const Equation* find_equation(std::string_view name) {
  const auto found = std::ranges::find_if(
      installed(), [&](const auto& equation) { return equation->info().name == name; });
  return found == installed().end() ? nullptr : found->get();
}

const Equation& equation_of(const Problem& problem) {
  const Equation* equation = find_equation(problem.model);
  if (equation == nullptr) bad_input("there is no model named \"{}\"", problem.model);
  return *equation;
}

}  // namespace adhex::model
