#include "promises/jobs.hpp"

#include <cmath>

#include "model/equation.hpp"
#include "protocol/piece.hpp"

namespace adhex::testing {
namespace {

using Source = std::function<double(std::uint64_t cell)>;

double fibre(int axis, std::uint64_t cell) {
  const Point f{1 + seeded_uniform(3, cell) / 2, seeded_uniform(4, cell), seeded_uniform(5, cell)};
  return f[axis] / std::sqrt(f[0] * f[0] + f[1] * f[1] + f[2] * f[2]);
}

std::map<std::string, Source> sources(const Scene& scene) {
  const std::string guess = scene.kind == JobKind::fit ? "guess_" : "";
  const auto observed = [](std::uint64_t cell) {
    return cell % 7 == 3 ? std::nan("") : 4 + 3 * seeded_uniform(6, cell);
  };
  std::map<std::string, Source> all{
      {guess + "sigma_l", [](auto cell) { return 0.25 + 0.08 * seeded_uniform(1, cell); }},
      {guess + "sigma_t", [](auto cell) { return 0.12 + 0.04 * seeded_uniform(2, cell); }},
      {"fibre_x", [](auto cell) { return fibre(0, cell); }},
      {"fibre_y", [](auto cell) { return fibre(1, cell); }},
      {"fibre_z", [](auto cell) { return fibre(2, cell); }},
      {"weights_0", [](auto cell) { return 1.5 + seeded_uniform(7, cell); }}};
  for (int beat = 0; beat < scene.beats; ++beat) {
    if (beat != 1 || scene.electrodes.empty()) all[model::observed_name(beat)] = observed;
  }
  return all;
}

model::Problem problem_of(const Scene& scene, const model::EquationInfo& equation) {
  model::Problem problem{scene.grid,  scene.blocks,  scene.round_steps, 0.05,
                         scene.steps, equation.name, equation.version};
  problem.sleeps = scene.sleeps;
  for (const model::ParameterInfo& parameter : equation.parameters) {
    const bool sigma = parameter.name.starts_with("sigma_");
    const bool field = sigma || parameter.name.starts_with("fibre_");
    problem.parameters.push_back(
        {parameter.name, field ? std::nullopt : parameter.fallback, sigma});
  }
  for (int beat = 0; beat < scene.beats; ++beat) {
    const model::Stimulus corner{.shape = model::Stimulus::Shape::box,
                                 .hi = {1.3 + 0.3 * beat, 1.4, 1.2},
                                 .end_step = 40,
                                 .amplitude = 0.5};
    const bool listed = beat == 1 && !scene.electrodes.empty();
    problem.beats.push_back(
        {.stimuli = scene.stimuli.empty() ? std::vector{corner} : scene.stimuli,
         .observation = listed ? model::Observation::electrodes : model::Observation::map,
         .weighted = beat == 0,
         .offset = 0.25,
         .fit_offset = scene.fit_offset});
  }
  return problem;
}

}  // namespace

CutJob cut(const Scene& scene) {
  const model::Equation& equation = *model::find_equation("mitchell-schaeffer");
  CutJob result{{scene.kind, problem_of(scene, equation.info())}};
  Job& job = result.job;
  job.resources = scene.resources;
  if (scene.kind == JobKind::fit) {
    job.fit = {{{"sigma_l", {"sigma_l"}, {0.02, 0.35}}, {"sigma_t", {"sigma_t"}, {0.02, 0.35}}}, 3};
  }
  const auto add = [&](const std::string& name, const Bytes& bytes) {
    result.pieces[job.inputs[name].emplace_back(content_hash(bytes))] = bytes;
  };
  const Partition partition = job.problem.partition();
  for (BlockId id = 0; id < partition.blocks().size(); ++id) {
    const Box box = partition.box(id);
    const Bytes mask = Cells::pack_mask(scene.grid, box, scene.round_steps, scene.tissue);
    const Cells cells(scene.grid, box, scene.round_steps, mask);
    if (cells.owned_count() == 0) continue;
    job.problem.blocks.push_back(
        {id, cells.owned_count(), cells.padded_count(), equation.stored_cells(cells)});
    add(model::mask_name, mask);
    for (const auto& source : sources(scene)) {
      Values values;
      cells.for_each(box, [&](Index cell, std::size_t) {
        values.push_back(source.second(scene.grid.global_index(cell)));
      });
      add(source.first, Bytes::adopt(std::move(values)));
    }
    if (scene.beats < 2 || scene.electrodes.empty()) continue;
    auto own = scene.electrodes;
    std::erase_if(own, [&](const auto& electrode) { return !box.contains(electrode.element); });
    add(model::observed_name(1), Bytes::adopt(std::move(own)));
  }
  return result;
}

Scene random_scene(std::uint64_t seed) {
  const Partition partition = random_partition(seed);
  const Tissue holes = random_tissue(partition.grid, seed);
  return {.grid = partition.grid,
          .blocks = partition.counts,
          .round_steps = 1 + static_cast<int>(seed % 4),
          .steps = std::array{61, 97, 64, 79}[seed / 4 % 4],
          .tissue =
              [holes](Index c) {
                return std::max({c[0], c[1], c[2]}) < 4 || holes(c);
              },
          .beats = 1 + static_cast<int>(seed % 2),
          .fit_offset = seed % 5 == 0};
}

}  // namespace adhex::testing
