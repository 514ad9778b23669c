#include "protocol/lasting_bytes.hpp"

#include <algorithm>
#include <set>

#include "fit/curvature.hpp"

namespace adhex {
namespace {

/// Those of the optimiser's memory. A fit on a coarse grid may have few exact iterations.
std::uint64_t iterates_of(const fit::Settings& settings) {
  std::uint64_t components = 0;
  for (const fit::Unknown& unknown : settings.unknowns) components += unknown.components().size();
  return settings.coarse ? 0
                         : components * std::min(settings.iterations, fit::Curvature::most_pairs);
}

std::uint64_t output_bytes(const Job& job) {
  if (job.kind == JobKind::verify) return 0;
  const model::Problem& problem = job.problem;
  std::uint64_t field = 0;
  for (const model::BlockInfo& block : problem.blocks) field += block.cells * sizeof(double);
  std::uint64_t readouts = 0;
  for (const model::Beat& beat : problem.beats) {
    readouts += (beat.timed() ? field : 0) + beat.receivers.size() * problem.steps * sizeof(double);
  }
  if (job.kind == JobKind::forward) return readouts;
  const std::uint64_t wanted =
      std::ranges::count(problem.parameters, true, &model::Parameter::differentiate);
  const std::uint64_t iterates = job.kind == JobKind::fit ? iterates_of(job.fit) : 0;
  return wanted * field + std::max(readouts, iterates * field);
}

}  // namespace

std::uint64_t input_bytes(const Job& job, const std::function<bool(const Hash&)>& counts) {
  const model::Problem& problem = job.problem;
  std::set<std::string> not_fields{model::mask_name};
  for (int number = 0; const model::Beat& beat : problem.beats) {
    if (beat.listed()) not_fields.insert(model::recorded_name(beat, number));
    if (beat.traced()) not_fields.insert(model::observed_traces_name(beat, number));
    ++number;
  }
  std::uint64_t bytes = 0;
  for (const auto& [name, pieces] : job.inputs) {
    if (not_fields.contains(name)) continue;
    for (std::size_t block = 0; block < pieces.size(); ++block) {
      if (counts(pieces[block])) bytes += problem.blocks[block].cells * sizeof(double);
    }
  }
  return bytes;
}

LastingBytes lasting_bytes(const Job& job) {
  std::set<Hash> seen;
  const auto is_new = [&](const Hash& content) { return seen.insert(content).second; };
  return {input_bytes(job, is_new), output_bytes(job)};
}

}  // namespace adhex
