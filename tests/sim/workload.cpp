#include "sim/workload.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/footprint.hpp"
#include "setup/prepare.hpp"

namespace adhex::sim {
namespace {

constexpr double spacing = 0.4;  // mm
constexpr double dt = 0.2;       // ms

constexpr std::string_view on_two_grids = "iterations = 5, coarse = 2";
/// Trust takes a probe for each eight gradients, on the grid that they were on, and one at least.
constexpr std::array<std::string_view, 5> searches{
    "iterations = 2", "iterations = 8", on_two_grids, "iterations = 2, error_bars = 4",
    "iterations = 1, error_bars = 4, regions = 'halves'"};

struct Design {
  const char* kind = "gradient";
  Index shape;
  Index blocks;
  std::array<bool, 3> periodic{};
  int steps = 0;
  int round_steps = 1;
  int beats = 1;
  bool masked = false;
  bool electrodes = false;
  bool frames = false;
  bool ends = false;  ///< Whether its beats have end states and repolarisation.
  std::string_view search = "iterations = 2";  ///< Of a fit.
};

formats::ArrayPtr array_of(Values values, formats::Shape shape) {
  const auto owner = std::make_shared<Values>(std::move(values));
  return formats::make_array({.owner = owner, .data = owner->data(), .shape = std::move(shape)});
}

template <class Value>
formats::ArrayPtr field(const Index& shape, Value value) {
  Values values;
  Box{{}, shape}.for_each([&](Index cell) { values.push_back(value(cell)); });
  return array_of(std::move(values), {shape[0], shape[1], shape[2]});
}

formats::ArrayPtr electrodes(const Design& design, Random& random) {
  constexpr int count = 12;
  Values rows{1.5, 0.1, 0, 0};  // One that the front is sure to reach.
  for (int row = 1; row < count; ++row) {
    for (const int cells : design.shape) rows.push_back(random.fraction() * (cells - 1) * spacing);
    rows.push_back(random.fraction() * design.steps * dt);
  }
  return array_of(std::move(rows), {count, 4});
}

formats::Arrays arrays(const Design& design, Random& random) {
  const Index& shape = design.shape;
  const auto time = [&](Index) { return random.fraction() * design.steps * dt; };
  const auto tissue = [&](Index cell) {
    return 3 * cell[0] < 2 * shape[0] || 2 * cell[1] < shape[1];
  };
  formats::Arrays arrays;
  arrays.memory["sigma"] = field(shape, [&](Index) { return 0.15 + 0.1 * random.fraction(); });
  arrays.memory["mask"] = field(shape, tissue);
  arrays.memory["halves"] = field(shape, [&](Index cell) { return 2 * cell[1] < shape[1]; });
  arrays.memory["observed"] = design.electrodes ? electrodes(design, random) : field(shape, time);
  arrays.memory["durations"] = arrays.memory["observed"];
  return arrays;
}

std::string job_text(const Design& design) {
  std::string text = fmt::format(
      "kind = '{}'\n"
      "accept = ['all']\n"
      "time = {{dt = {}, steps = {}, round_steps = {}}}\n"
      "tissue = {{sigma_l = 'sigma', sigma_t = 0.1, fibres = [0.8, 0.5, 0.3]}}\n"
      "grid = {{shape = [{}], spacing = {}, blocks = [{}], periodic = [{}]{}}}\n",
      design.kind, dt, design.steps, design.round_steps, fmt::join(design.shape, ","), spacing,
      fmt::join(design.blocks, ","), fmt::join(design.periodic, ","),
      design.masked ? ", mask = 'mask'" : "");
  if (design.kind == std::string_view("fit")) {
    text +=
        fmt::format("fit = {{parameters = ['sigma_l'], bounds = {{sigma_l = [0.1, 0.3]}}, {}}}\n",
                    design.search);
  }
  if (design.ends) {
    text +=
        "differentiate = ['sigma_l', 'initial_h']\n"
        "model = {tau_close = 1.5, tau_out = 1, repolarisation_threshold = 0.4}\n";
  }
  for (int beat = 0; beat < design.beats; ++beat) {
    text += fmt::format(
        "[[beat]]\nobserved = 'observed'\n"
        "stimulus = [{{center = [{}, 0, 0], radius = 1.3, start = 0, duration = 2, amplitude = "
        "1}}]\n",
        beat * 0.8);
    if (design.frames) text += fmt::format("snapshot_interval = {}\n", (3 + 4 * beat) * dt);
    if (!design.ends) continue;
    text += "observed_apd = 'durations'\ninitial = {h = 0.9}\n";
    text += design.kind == std::string_view("fit") ? "final_state = true\n"
                                                   : "final_cotangent = {v = 'sigma'}\n";
  }
  return text;
}

Workload build(const Design& design, Random& random) {
  const auto file =
      setup::parse_job(job_text(design), formats::Syntax::toml, arrays(design, random));
  Workload workload;
  const auto keep = [&](const setup::InputPiece& piece) {
    workload.inputs[piece.content] = piece.bytes;
  };
  workload.job = setup::prepare(file, keep, 1).job;
  return workload;
}

}  // namespace

Workload small_workload(std::uint64_t seed) {
  Random random(seed);
  const bool sheet = random.chance(0.4);
  Design design{
      .kind = random.one_of(std::array{"forward", "fit", "gradient", "gradient", "gradient"}),
      .shape = {random.between(12, 16), random.between(6, 9), sheet ? 1 : random.between(3, 5)},
      .blocks = {random.between(2, 4), random.between(1, 2), sheet ? 1 : random.between(1, 2)},
      .periodic = {false, random.chance(0.3), false},
      .steps = random.between(17, 44),
      .round_steps = random.between(1, 4),
      .beats = random.chance(0.4) ? 2 + static_cast<int>(seed % 3) : 1,
      .masked = random.chance(0.4),
      .electrodes = random.chance(0.25)};
  // Few blocks leave threads for beats side by side.
  if (design.beats > 1 && random.chance(0.6)) design.blocks = {random.between(1, 2), 1, 1};
  // Long enough for tiles to sleep and links to be silent, and for a chunk of the gradient.
  if (seed % 4 == 3 && design.beats == 1) {
    design.shape = {112, 8, 1};
    design.blocks = {random.between(3, 7), 1, 1};
    design.periodic = {};
    design.round_steps = 4;
    design.steps = random.between(140, 200);
  } else {
    design.search = searches.at(mix(seed) % searches.size());
    if (design.kind == std::string_view("fit") && design.search == on_two_grids)
      design.periodic = {};
    design.frames = mix(seed + 1) % 3 == 0;
    design.ends = mix(~seed) % 4 == 0 && design.search != on_two_grids;
  }
  return build(design, random);
}

Workload banded_workload(std::uint64_t seed) {
  Random random(seed);
  for (;;) {
    Workload workload =
        build({.kind = seed % 3 == 1 ? "forward" : "gradient",
               .shape = {random.between(80, 112), random.between(8, 16), random.between(1, 8)},
               .blocks = {random.between(2, 4), random.between(1, 2), 1},
               .steps = random.between(140, 260),
               .round_steps = 4,
               .beats = random.chance(0.25) ? 2 : 1,
               .masked = random.chance(0.4),
               .electrodes = random.chance(0.25)},
              random);
    if (workload.job.problem.sleeps) return workload;
  }
}

Workload wide_workload(std::uint64_t seed, int side, int steps) {
  Random random(seed);
  return build({.shape = {3 * side, 2 * side, 2 * side},
                .blocks = {side, side, side},
                .steps = steps,
                .round_steps = 2},
               random);
}

Workload row_workload(int blocks, int steps) {
  Random random(1);
  return build(
      {.shape = {3 * blocks, 4, 4}, .blocks = {blocks, 1, 1}, .steps = steps, .round_steps = 2},
      random);
}

std::uint64_t tight_memory(const Job& job, std::size_t nodes, Random& random) {
  std::uint64_t block_memory = 0;
  const std::uint64_t slots = random.below(4);
  const std::vector<Footprint> blocks = footprints(job);
  for (const Footprint& needs : blocks) {
    block_memory = std::max(block_memory, needs.least() - needs.shared + slots * needs.per_slot);
  }
  return blocks.front().shared + block_memory * ((blocks.size() + nodes - 1) / nodes);
}

Resources random_resources(const Job& job, std::size_t nodes, Random& random) {
  Resources resources;
  if (random.chance(0.8)) resources.save_every = random.between(job.problem.round_steps, 14);
  if (random.chance(0.5)) resources.memory_per_node = tight_memory(job, nodes, random);
  return resources;
}

double estimated_seconds(const Job& job) {
  double total = 0;
  for (const model::BlockInfo& block : job.problem.blocks) total += estimated_seconds(job, block);
  return job.kind == JobKind::fit ? total * (job.fit.iterations + 1) * (job.fit.members + 1)
                                  : total;
}

}  // namespace adhex::sim
