#include "app/commands.hpp"
#include "app/terminal.hpp"
#include "model/equation.hpp"

namespace adhex::app {
namespace {

Json to_json(const model::EquationInfo& info) {
  Json parameters = Json::array();
  for (const auto& parameter : info.parameters) {
    parameters.push_back({{"name", parameter.name},
                          {"unit", parameter.unit},
                          {"default", parameter.fallback ? Json(*parameter.fallback) : Json()},
                          {"may_vary", parameter.may_vary},
                          {"meaning", parameter.meaning}});
  }
  Json states = Json::array();
  for (const auto& state : info.states) states.push_back(state.name);
  return {{"name", info.name},
          {"version", info.version},
          {"summary", info.summary},
          {"radius", info.radius},
          {"readout", info.readout == model::ReadoutKind::traces ? "traces" : "activation"},
          {"states", states},
          {"parameters", parameters}};
}

void print_model(const model::EquationInfo& info) {
  print_line(fmt::format("{}: {}", info.name, info.summary));
  Table rows{{"", "parameter", "unit", "default", "field", "meaning"}};
  for (const auto& parameter : info.parameters) {
    rows.push_back({"", parameter.name, parameter.unit,
                    parameter.fallback ? fmt::format("{}", *parameter.fallback) : "-",
                    parameter.may_vary ? "yes" : "no", parameter.meaning});
  }
  print_table(rows);
}

void list_models(const CommonOptions& options) {
  for (const model::Equation* equation : model::equations()) {
    options.json ? print_json(to_json(equation->info())) : print_model(equation->info());
  }
}

}  // namespace

void add_models_command(CLI::App& app) {
  add_command(app, "models", "List the models, with their parameters and units", list_models);
}

}  // namespace adhex::app
