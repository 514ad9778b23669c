#include "app/reference_run.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>

#include "app/result_output.hpp"
#include "formats/job/record.hpp"
#include "model/readout.hpp"
#include "model/reference.hpp"
#include "sweep/item.hpp"

namespace adhex::app {
namespace {

Digest digest_of(const model::ReferenceResult& found, const setup::PreparedWhole& whole) {
  const model::Problem& problem = whole.job.problem;
  const Grid& grid = problem.grid;
  const int depth = equation_of(problem).info().radius * problem.round_steps;
  const auto mask = whole.pieces.find(model::mask_name);
  const Cells cells(grid, grid.box(), depth, mask == whole.pieces.end() ? Bytes() : mask->second);
  Digest digest;
  for (const auto& [name, values] : found.outputs) {
    digest.add(model::digest_of(problem, name, cells, values));
  }
  return digest;
}

Outcome outcome_of(const model::ReferenceResult& found, const setup::PreparedWhole& whole) {
  Outcome outcome{.loss = found.loss,
                  .misfit = found.loss,
                  .digest = digest_of(found, whole),
                  .nodes = 1,
                  .threads = 1,
                  .source_gradient = found.source_gradient};
  outcome.digest.add(outcome.digest_of_numbers());
  for (const model::ReferenceBeat& beat : found.beats) {
    outcome.beats.push_back({beat.misfit, beat.offset, beat.rms, beat.held_out_rms,
                             beat.unactivated, beat.late, beat.trace_rms, beat.held_out_trace_rms,
                             beat.gain, beat.unreached, std::nullopt, beat.computed_share,
                             beat.ran_densely, std::nullopt, beat.signal_rms,
                             beat.held_out_signal_rms, beat.signal_gain});
    outcome.beats.back().signal_offset = beat.signal_offset;
    outcome.beats.back().signal_filter = beat.signal_filter;
    outcome.beats.back().chest_gain = beat.chest_gain;
    if (beat.unrepolarised) {
      outcome.beats.back().repolarisation = {*beat.unrepolarised, beat.repolarisation_rms,
                                             beat.held_out_repolarisation_rms,
                                             beat.unreached_repolarisation};
    }
    outcome.dense_reruns += beat.ran_densely ? 1 : 0;
  }
  for (const auto& [name, values] : found.outputs) outcome.outputs.push_back({name, name});
  return outcome;
}

void require_finite(const model::ReferenceResult& found) {
  const auto finite = [](double value) { return std::isfinite(value); };
  if (!finite(found.loss)) refuse("the computation overflowed: the loss is {}", found.loss);
  for (const auto& [name, values] : found.outputs) {
    using Kind = sweep::Item::Kind;
    const Kind kind = sweep::Item::named(name).kind;
    const bool may_be_nan = kind == Kind::times || kind == Kind::repolarisation;
    if (may_be_nan || std::ranges::all_of(values, finite)) continue;
    refuse("the computation overflowed: {} is not finite", name);
  }
}

formats::FetchPiece fetch_from(std::map<std::string, Bytes> pieces) {
  return [pieces = std::move(pieces)](const std::string& name, std::uint32_t /*block*/) {
    return pieces.at(name);
  };
}

}  // namespace

formats::Result reference_result(const formats::JobFile& file) {
  if (file.kind == JobKind::fit) bad_input("--reference runs forward and gradient jobs, not fits");
  const auto pass = file.kind == JobKind::forward ? model::ReferencePass::forward
                                                  : model::ReferencePass::gradient;
  setup::PreparedWhole whole = setup::prepare_whole(file);
  formats::record(file, whole);
  print_notes(whole);
  const auto start = std::chrono::steady_clock::now();
  model::ReferenceResult found = model::run_reference(whole.job.problem, whole.pieces, pass);
  const std::chrono::duration<double> spent = std::chrono::steady_clock::now() - start;
  require_finite(found);

  Outcome outcome = outcome_of(found, whole);
  outcome.seconds = spent.count();
  std::map<std::string, Bytes> outputs;
  for (auto& [name, values] : found.outputs) outputs[name] = Bytes::adopt(std::move(values));
  return {.id = "reference",
          .job = whole.job,
          .outcome = std::move(outcome),
          .input = fetch_from(whole.pieces),
          .output = fetch_from(std::move(outputs)),
          .notes = whole.notes};
}

}  // namespace adhex::app
