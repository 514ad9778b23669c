// Jobs of a given size, for tests that never compute them.
#pragma once

#include "model/equation.hpp"
#include "model/larchmont.hpp"
#include "placement/loads.hpp"
#include "protocol/footprint.hpp"

namespace adhex::placement {

inline std::vector<Candidate> equal_nodes(int count, double threads = 1) {
  std::vector<Candidate> nodes;
  nodes.reserve(count);
  for (int node = 0; node < count; ++node) {
    nodes.push_back({"n" + std::to_string(node), threads, 1, std::uint64_t{1} << 50});
  }
  return nodes;
}

inline Job job_of(Index block_counts, Index block_shape = {64, 64, 64}, int steps = 1000) {
  const model::EquationInfo& equation = model::find_equation("mitchell-schaeffer")->info();
  Job job{.problem = {.block_counts = block_counts,
                      .round_steps = 4,
                      .dt = 0.02,
                      .steps = steps,
                      .model = equation.name,
                      .model_version = equation.version,
                      .beats = {{}}}};
  model::Problem& problem = job.problem;
  for (int axis = 0; axis < 3; ++axis) {
    problem.grid.shape[axis] = block_counts[axis] * block_shape[axis];
  }
  for (const model::ParameterInfo& parameter : equation.parameters) {
    problem.parameters.push_back({parameter.name, 1.0, parameter.name == "sigma_l"});
  }
  for (BlockId id = 0; id < problem.partition().blocks().size(); ++id) {
    const Box box = problem.partition().box(id);
    const std::uint64_t padded = problem.grid.pad(box, 4).size();
    problem.blocks.push_back({id, box.size(), padded, padded});
  }
  return job;
}

/// With as many steps as make each block take about this long.
inline Job job_taking(double block_seconds, Index block_counts) {
  Job job = job_of(block_counts);
  job.problem.steps *= block_seconds / estimated_seconds(job, job.problem.blocks.front());
  return job;
}

inline Job as_fit(Job job, int iterations) {
  job.kind = JobKind::fit;
  job.fit = {.unknowns = {{"sigma_l", {"sigma_l"}, {0.1, 2}}}, .iterations = iterations};
  for (model::Parameter& parameter : job.problem.parameters) {
    if (parameter.differentiate) parameter.uniform.reset();
  }
  job.inputs[fit::guess_name("sigma_l")].resize(job.problem.blocks.size());
  return job;
}

/// Four machines' share of the Larchmont run.
inline Job larchmont_gradient(Index shape = {512, 256, 128}, Index counts = {4, 2, 2}) {
  Job job{.kind = JobKind::gradient,
          .problem = model::larchmont_problem(shape, model::larchmont_steps, 1),
          .larchmont_seed = 1};
  job.problem.block_counts = counts;
  job.problem.round_steps = 4;
  job.problem.sleeps = true;
  std::vector<model::BlockInfo> blocks;
  for (BlockId id = 0; id < job.problem.partition().blocks().size(); ++id) {
    const Box owned = job.problem.partition().box(id);
    const Box padded = job.problem.grid.pad(owned, job.problem.round_steps);
    const std::uint64_t in_whole_lines = padded.size() / padded.extent(2) * (padded.extent(2) + 4);
    blocks.push_back({id, owned.size(), padded.size(), in_whole_lines});
  }
  job.problem.blocks = blocks;
  return job;
}

}  // namespace adhex::placement
