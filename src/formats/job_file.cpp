#include "formats/job_file.hpp"

#include <cmath>

#include "formats/blame.hpp"
#include "formats/job/accepted.hpp"
#include "formats/job/record.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

Index read_counts(const Entry& entry) {
  const auto parts = entry.three();
  const auto count = [&](int axis) { return parts[axis].whole(1, limits::cells_per_axis); };
  return {count(0), count(1), count(2)};
}

Point read_spacing(const Entry& entry) {
  const auto parts = entry.is_list() ? entry.three() : std::array{entry, entry, entry};
  const auto length = [&](int axis) {
    parts[axis].positive();
    return parts[axis].between(1e-9, 1e9);
  };
  return {length(0), length(1), length(2)};
}

GridSpec read_grid(const Entry& entry) {
  const Section table =
      entry.section({"shape", "spacing", "origin", "blocks", "periodic", "mask", "quadrature"});
  GridSpec grid;
  if (table["shape"]) grid.shape = read_counts(table["shape"]);
  if (table["spacing"]) grid.spacing = read_spacing(table["spacing"]);
  if (table["origin"]) grid.origin = table["origin"].point();
  if (table["blocks"]) grid.blocks = read_counts(table["blocks"]);
  // A periodic axis joins its two faces, as in a ring. That changes the problem, so there is no
  // gain to measure. It is off because real tissue ends. Turn it on for a medium that repeats. See
  // journal/random-combinations.md.
  if (table["periodic"]) {
    const auto parts = table["periodic"].three();
    grid.periodic = {parts[0].boolean(), parts[1].boolean(), parts[2].boolean()};
  }
  if (table["mask"]) grid.mask = table["mask"].array_name();
  // "nodal" is more accurate for oblique fronts: the Niederer slab's far corner is 4.8% late at 0.1
  // mm, not 15%. It is off because it needs a shorter step, and would refuse the main job's. Turn
  // it on where the cells, not the diffusion, set the step. See journal/quadrature.md.
  if (const Entry rule = table["quadrature"])
    grid.quadrature = static_cast<model::Quadrature>(rule.choice({"gauss", "nodal"}));
  return grid;
}

TimeSpec read_time(const Entry& entry) {
  const Section table = entry.section(
      {"dt", "steps", "duration", "round_steps", "trace_interval", "dense", "tolerance"});
  TimeSpec time;
  if (table["dt"]) time.dt = table["dt"].positive();
  if (table["steps"]) time.steps = table["steps"].whole(1, limits::steps);
  if (table["duration"]) time.duration = table["duration"].positive();
  if (table["round_steps"]) time.round_steps = table["round_steps"].whole(1, limits::round_steps);
  if (table["trace_interval"]) time.trace_interval = table["trace_interval"].positive();
  // A dense job saves its sleeping pass where that would be run again densely; the gain was not
  // measured. It is off because sleeping computes only 0.19 to 0.56 of the cell-steps. Turn it on
  // if a job reports reruns, or to compare with. See journal/sleeping-tiles.md.
  if (table["dense"]) time.dense = table["dense"].boolean();
  // At 1e-6 a job computes about 0.75 of the cells. The default is the least, so that a result has
  // all its digits. Loosen it for the steps of an optimiser of your own. See journal/tolerance.md.
  if (const Entry tolerance = table["tolerance"])
    time.tolerance = tolerance.between(model::least_tolerance, model::most_tolerance);
  if ((time.dt && time.steps) == time.duration.has_value()) {
    bad_input("[time] needs dt and steps, or else a duration with at most one of them");
  }
  return time;
}

Resources read_resources(const Entry& entry) {
  const Section table = entry.section({"memory_per_node", "save_every"});
  Resources resources;
  if (const Entry memory = table["memory_per_node"]) {
    resources.memory_per_node =
        parse_bytes(memory.is_text() ? memory.text() : fmt::to_string(memory.number()));
    if (!resources.memory_per_node) memory.reject("a size such as \"2GiB\" or \"500MB\"");
  }
  if (table["save_every"]) resources.save_every = table["save_every"].whole(0, limits::steps);
  return resources;
}

}  // namespace

JobFile read_job_keys(std::string_view text, Syntax syntax, Arrays arrays, Purpose purpose,
                      ContinueFrom continue_from) {
  Json document = parse_document(text, syntax);
  fold_declarations(document);
  const Section root =
      Entry(&document, "")
          .section({"kind", "name", "accept", "grid", "time", "model", "tissue", "differentiate",
                    "signals", "beat", "fit", "resources", "inputs"});
  JobFile job{.purpose = purpose, .arrays = std::move(arrays), .keys = document.dump()};
  if (!root["kind"]) root["kind"].reject(R"("forward", "gradient" or "fit")");
  job.kind = static_cast<JobKind>(root["kind"].choice({"forward", "gradient", "fit"}));
  if (root["name"]) job.label = root["name"].text();
  if (job.label.size() > limits::name_length) {
    root["name"].reject(fmt::format("at most {} bytes long", limits::name_length));
  }
  job.accepted = read_accepted(root["accept"]);
  job.grid = read_grid(root["grid"]);
  read_inputs(root["inputs"], job);
  job.time = read_time(root["time"]);
  read_model(root, job);
  read_signals(root, job);
  read_beats(root, job);
  read_fit(root, job, continue_from);
  if (purpose == Purpose::misfit) job.fit.settings = {};
  if (purpose == Purpose::verify) job.kind = JobKind::verify;
  if (purpose == Purpose::step) job.kind = JobKind::fit;
  job.resources = read_resources(root["resources"]);
  return job;
}

Syntax syntax_of(const std::filesystem::path& path) {
  return lowercase(path.extension().string()) == ".json" ? Syntax::json : Syntax::toml;
}

std::optional<std::uint64_t> parse_bytes(std::string_view text) {
  static const std::map<std::string, double> units{
      {"", 1},       {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
      {"tb", 1e12},  {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30}, {"tib", 0x1p40},
      {"k", 0x1p10}, {"m", 0x1p20},   {"g", 0x1p30},   {"t", 0x1p40}};
  const std::size_t end = text.find_last_of("0123456789.") + 1;
  const auto number = parse_number(trimmed(text.substr(0, end)));
  const auto unit = units.find(lowercase(trimmed(text.substr(end))));
  if (!number || unit == units.end()) return std::nullopt;
  const double bytes = *number * unit->second;
  if (!(bytes >= 1 && bytes < 0x1p62)) return std::nullopt;
  return static_cast<std::uint64_t>(bytes);
}

}  // namespace adhex::formats
