#include <chrono>
#include <fstream>
#include <regex>
#include <thread>

#include "app/commands.hpp"
#include "app/terminal.hpp"
#include "formats/text.hpp"
#include "model/equation.hpp"
#include "model/registry.hpp"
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

bool runs_well(os::Command command) {
  command.dies_with_parent = true;
  os::Process process(command);
  while (!process.exit_code()) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return process.exit_code() == 0;
}

void run_cmake(std::vector<std::string> arguments, const fs::path& log) {
  const auto cmake = os::find_program("cmake");
  if (!cmake) fail("building a model needs cmake and a C++ compiler, and there is no cmake");
  if (runs_well({.program = *cmake, .arguments = std::move(arguments), .log = log})) return;
  std::ifstream lines(log);
  std::string first_error;
  for (std::string line; std::getline(lines, line);) {
    print_note(line);
    if (first_error.empty() && line.find("error") != std::string::npos) first_error = line;
  }
  bad_input("the model does not build: {}", first_error);
}

fs::path install_prefix() { return fs::canonical(os::this_program()).parent_path().parent_path(); }

/// Returns the plug-in, which lies somewhere in `work`.
fs::path compile(const fs::path& source, const fs::path& work) {
  const fs::path package = install_prefix() / "lib/cmake/adhex";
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

/// `more` is added to what --json prints.
void build_and_report(const BuildOptions& options, const Json& more) {
  const os::TemporaryFolder work;
  const fs::path built = compile(options.source, work.path());
  const model::EquationInfo& info = os::load_plugin(built).info();
  const fs::path file = options.folder / (info.name + ".so");
  fs::create_directories(options.folder);
  os::write_file(file, os::read_file(built).view());
  fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  Json json = model_json(info);
  json.update(more);
  if (options.json) return print_json(json);
  print_table({{"model", info.name}, {"version", info.version}, {"written to", file.string()}});
}

void build_model(const BuildOptions& options) { build_and_report(options, Json::object()); }

struct ImportOptions : BuildOptions {
  std::string name;
  std::vector<std::string> parameters;
};

/// "Noble 1962 (1).cellml" gives "noble-1962-1".
std::string name_after(const fs::path& file) {
  const std::string dashed =
      std::regex_replace(formats::lowercase(file.stem().string()), std::regex("[^a-z0-9_]+"), "-");
  return std::regex_replace(dashed, std::regex("^-|-$"), "");
}

std::string name_of_import(const ImportOptions& options) {
  static const std::regex valid("[a-z][a-z0-9_-]{0,63}");
  const std::string name = options.name.empty() ? name_after(options.source) : options.name;
  if (name.size() > 64 || !std::regex_match(name, valid)) {
    bad_input(R"(a model can't be called "{}"; give a --name of small letters, figures and dashes)",
              formats::excerpt(name));
  }
  if (model::is_built_in(name)) bad_input("there is already a model {}; give another --name", name);
  return name;
}

/// Myokit is a Python package, so python/adhex/_cellml does this. Returns its header and its notes.
Json convert_cellml(const ImportOptions& options, const std::string& name) {
  const char* chosen = std::getenv("ADHEX_PYTHON");
  const fs::path named = chosen != nullptr && *chosen != '\0' ? chosen : "python3";
  const auto python = named.has_parent_path() ? named : os::find_program(named.string());
  if (!python)
    fail("importing a model needs Python, and there is no {}; see ADHEX_PYTHON", named.string());
  const os::TemporaryFolder work;
  const fs::path answer = work.path() / "answer.json";
  os::Command command{.program = *python,
                      .arguments = {"-P", "-m", "adhex._cellml", answer, options.source, name},
                      .log = work.path() / "log"};
  std::ranges::copy(options.parameters, std::back_inserter(command.arguments));
  command.environment = {"ADHEX_MODELS="};  // The plug-in that is replaced may no longer load.
  // A build folder has its own Python package.
  if (const fs::path beside = install_prefix() / "python"; fs::exists(beside / "adhex"))
    command.environment.push_back("PYTHONPATH=" + beside.string());
  if (!runs_well(command)) {
    std::ifstream lines(command.log);
    std::string last;
    for (std::string line; std::getline(lines, line);) last = line;
    fail(
        "{} could not convert the model: {}. It needs the package adhex[cellml]; ADHEX_PYTHON "
        "names another Python",
        python->string(), last);
  }
  Json json = Json::parse(os::read_file(answer).view());
  if (json.contains("refusal"))
    bad_input("{}: {}", options.source.string(), json["refusal"].get<std::string>());
  return json;
}

/// An earlier import's source may hold its user's edits.
void set_earlier_source_aside(const fs::path& source, std::string_view header) {
  if (!fs::exists(source) || os::read_file(source).view() == header) return;
  fs::path kept = source;
  for (int number = 1; fs::exists(kept); ++number)
    kept = fmt::format("{}.{}", source.string(), number);
  fs::rename(source, kept);
  print_note(fmt::format("the earlier source differs, and is kept as {}", kept.string()));
}

void import_model(const ImportOptions& options) {
  const std::string name = name_of_import(options);
  const Json converted = convert_cellml(options, name);
  for (const Json& note : converted["notes"]) print_note(note.get<std::string>());
  BuildOptions build = options;
  build.source = options.folder / (name + ".cellml.hpp");
  fs::create_directories(options.folder);
  const std::string header = converted["header"];
  set_earlier_source_aside(build.source, header);
  os::write_file(build.source, header);
  print_note(fmt::format("building {}, which can take minutes", build.source.string()));
  build_and_report(build, {{"notes", converted["notes"]}});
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
  auto [importing, imported] =
      add_command(models, "import", "Make a plug-in of a CellML file", import_model);
  importing.add_option("file", imported.source, "The CellML file")
      ->required()
      ->check(CLI::ExistingFile);
  importing.add_option("--out", imported.folder, "The folder of plug-ins")
      ->default_val("models")
      ->type_name("DIR");
  importing.add_option("--name", imported.name, "The model's name; by default the file's")
      ->type_name("NAME");
  importing
      .add_option(
          "--parameter", imported.parameters,
          "A constant that jobs may set or fit, in place of the conductances; may be repeated")
      ->allow_extra_args(false)
      ->type_name("NAME");
}

}  // namespace adhex::app
