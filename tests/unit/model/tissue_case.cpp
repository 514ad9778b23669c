#include "unit/model/tissue_case.hpp"

#include "model/tissue.hpp"

namespace adhex::model {
namespace {

Values seeded_field(const Grid& grid, std::uint64_t seed, double middle, double spread) {
  Values values(grid.box().size());
  for (std::size_t i = 0; i < values.size(); ++i) {
    values[i] = middle + spread * seeded_uniform(seed, i);
  }
  return values;
}

/// Whole lines go missing, and rows end and start again.
testing::Tissue slotted(const Grid& grid, std::uint64_t seed) {
  return [=](Index cell) {
    const Index brick{cell[0] / 3, cell[1] / 3, cell[2] / 7};
    return seeded_uniform(seed, grid.box().index(brick)) < 0.3;
  };
}

/// One of each shape. They overlap, and switch within rounds.
Beat paced(const Grid& grid, double amplitude) {
  using enum Stimulus::Shape;
  const Point corner = grid.position(grid.shape - Index{1, 1, 1});
  const Point middle{corner[0] / 2, corner[1] / 2, corner[2] / 2};
  return {.stimuli = {
              {.shape = sphere,
               .center = corner,
               .radius = 0.9,
               .end_step = 21,
               .amplitude = amplitude},
              {.shape = box, .hi = middle, .first_step = 3, .end_step = 34, .amplitude = amplitude},
              {.shape = region,
               .region = "paced",
               .first_step = 7,
               .end_step = 18,
               .amplitude = amplitude / 3}}};
}

Partition small_partition(std::uint64_t seed) {
  Partition partition = testing::random_partition(seed);
  for (const int axis : {1, 2}) {
    if (seed % 4 == 1 && !partition.grid.thin(axis)) partition.grid.shape[axis] += 14;
  }
  return partition;
}

}  // namespace

TissueCase::TissueCase(std::uint64_t seed, std::string_view model)
    : TissueCase(seed, model, small_partition(seed)) {}

TissueCase TissueCase::tiled(std::uint64_t seed) {
  const Grid grid{{4, 44, 400}, {0.2, 0.25, 0.3}, {}, {false, seed % 2 == 1, false}};
  TissueCase given(seed, "mitchell-schaeffer", {grid, {2, 1, 1}});
  given.problem.round_steps = 4;
  given.problem.steps = 23;
  return given;
}

TissueCase TissueCase::masked(std::uint64_t seed, std::string_view model) {
  std::mt19937_64 random(seed);
  const auto below = [&](int end) { return static_cast<int>(random() % end); };
  Partition partition{.grid = {.spacing = {0.2, 0.25, 0.3}}};
  for (int axis = 0; axis < 3; ++axis) {
    const int cells = partition.grid.shape[axis] = below(7) == 0 ? 1 : 9 + below(19);
    partition.counts[axis] = 1 + below((cells + band::tile_side - 1) / band::tile_side);
  }
  TissueCase given(seed, model, partition);
  given.problem.round_steps = 1 << below(4);
  given.scatter_lives();
  return given;
}

void TissueCase::scatter_lives() {
  std::mt19937 random(seed);
  problem.sleeps = true;
  mask = band::Mask::around(problem.grid, problem.grid.box());
  for (band::Life& life : mask->lives) {
    life.wakes = random() % 2 == 0 ? 0 : static_cast<int>(random() % 8);
    if (random() % 2 == 0) life.freezes = life.wakes + 1 + static_cast<int>(random() % 5);
  }
}

TissueCase::TissueCase(std::uint64_t seed, std::string_view model, const Partition& partition)
    : seed(seed), equation(find_equation(model)) {
  const Grid& grid = partition.grid;
  tissue = seed % 8 == 1 ? slotted(grid, seed) : testing::random_tissue(grid, seed);
  const EquationInfo& info = equation->info();
  const double rise = *info.parameters[threshold_parameter].fallback - info.states[0].initial;
  problem = {.grid = grid,
             .block_counts = partition.counts,
             .round_steps = 1 + static_cast<int>(seed % 5),
             .dt = 0.02,
             .steps = 47,
             .model = info.name,
             .beats = {paced(grid, 3 * rise)}};
  for (const ParameterInfo& p : info.parameters) problem.parameters.push_back({p.name, p.fallback});
  vary(0, 0.3);
  vary(1, 0.1);
  for (const int fibre : {2, 3, 4}) {
    vary(fibre, 0);
    fields[problem.parameters[fibre].name] = seeded_field(grid, seed + fibre, 0.3, 1);
  }
  for (const double x : seeded_field(grid, seed, 0, 1)) fields["paced"].push_back(x > 0.5);
}

void TissueCase::vary(std::size_t parameter, double middle) {
  Parameter& varied = problem.parameters[parameter];
  varied = {varied.name, std::nullopt, true};
  fields[varied.name] = seeded_field(problem.grid, seed + parameter, middle, middle / 10);
}

void TissueCase::vary_all() {
  for (std::size_t i = 0; i < problem.parameters.size(); ++i) {
    const std::optional<double> uniform = problem.parameters[i].uniform;
    if (uniform && equation->info().parameters[i].may_vary) vary(i, *uniform);
  }
}

void TissueCase::fix_fibres(bool layers) {
  for (const int fibre : {2, 3, 4}) {
    problem.parameters[fibre].differentiate = false;
    Values& values = fields.at(problem.parameters[fibre].name);
    for (std::size_t i = 0; layers && i < values.size(); ++i)
      values[i] = values[i % problem.grid.shape[2]];
  }
}

double TissueCase::value(std::size_t parameter, Index cell) const {
  const Parameter& p = problem.parameters[parameter];
  return p.uniform ? *p.uniform : fields.at(p.name)[problem.grid.global_index(cell)];
}

Fields TissueCase::direction() const {
  Fields direction;
  for (std::size_t i = 0; i < problem.parameters.size(); ++i) {
    if (!problem.parameters[i].differentiate) continue;
    Values& change = direction[problem.parameters[i].name];
    change = seeded_field(problem.grid, seed + 1000 + i, 0.5, 1);
    problem.grid.box().for_each(
        [&](Index cell) { change[problem.grid.global_index(cell)] *= value(i, cell); });
  }
  return direction;
}

TissueCase TissueCase::moved(const Fields& direction, double distance) const {
  TissueCase result = *this;
  for (const auto& [name, change] : direction) {
    for (std::size_t i = 0; i < change.size(); ++i)
      result.fields.at(name)[i] += distance * change[i];
  }
  return result;
}

}  // namespace adhex::model
