#include <chrono>
#include <fstream>
#include <thread>

#include "app/commands.hpp"
#include "app/terminal.hpp"
#include "model/equation.hpp"
#include "os/files.hpp"
#include "os/plugins.hpp"
#include "os/process.hpp"

namespace adhex::app {
namespace {

namespace fs = std::filesystem;

Json model_json(const model::EquationInfo& info) {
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
    options.json ? print_json(model_json(equation->info())) : print_model(equation->info());
  }
}

struct BuildOptions : CommonOptions {
  fs::path source;
  fs::path folder;
};

void run_cmake(std::vector<std::string> arguments, const fs::path& log) {
  const auto cmake = os::find_program("cmake");
  if (!cmake) fail("building a model needs cmake and a C++ compiler, and there is no cmake");
  os::Process process(
      {.program = *cmake, .arguments = std::move(arguments), .log = log, .dies_with_parent = true});
  while (!process.exit_code()) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  if (process.exit_code() == 0) return;
  std::ifstream lines(log);
  std::string first_error;
  for (std::string line; std::getline(lines, line);) {
    print_note(line);
    if (first_error.empty() && line.find("error") != std::string::npos) first_error = line;
  }
  bad_input("the model does not build: {}", first_error);
}

/// Returns the plug-in, which lies somewhere in `work`.
fs::path compile(const fs::path& source, const fs::path& work) {
  const fs::path prefix = fs::canonical(os::this_program()).parent_path().parent_path();
  const fs::path package = prefix / "lib/cmake/adhex";
  if (!fs::exists(package)) {
    fail("this adhex has been moved away from its headers: there is no {}", package.string());
  }
  os::write_file(work / "CMakeLists.txt", R"(cmake_minimum_required(VERSION 3.25)
project(model CXX)
find_package(adhex REQUIRED)
adhex_add_model(model "${source}")
)");
  run_cmake({"-S", work, "-B", work / "build", "-Dadhex_DIR=" + package.string(),
             "-Dsource=" + fs::absolute(source).string()},
            work / "configure.log");
  run_cmake({"--build", work / "build", "--parallel", "3"}, work / "build.log");
  return work / "build/model.so";
}

void build_model(const BuildOptions& options) {
  const os::TemporaryFolder work;
  const fs::path built = compile(options.source, work.path());
  const model::EquationInfo& info = os::load_plugin(built).info();
  const fs::path file = options.folder / (info.name + ".so");
  fs::create_directories(options.folder);
  os::write_file(file, os::read_file(built).view());
  fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  if (options.json) return print_json(model_json(info));
  print_table({{"model", info.name}, {"version", info.version}, {"written to", file.string()}});
}

}  // namespace

void add_models_command(CLI::App& app) {
  CLI::App& models =
      add_command(app, "models", "List the models, with their parameters and units", list_models)
          .command;
  auto [build, options] =
      add_command(models, "build", "Compile a model into a plug-in", build_model);
  build.add_option("source", options.source, "The model's C++ file")
      ->required()
      ->check(CLI::ExistingFile);
  build.add_option("--out", options.folder, "The folder of plug-ins")->required()->type_name("DIR");
}

}  // namespace adhex::app
