#include "protocol/lasting_bytes.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "fit/curvature.hpp"
#include "fit/starts.hpp"
#include "model/beat_memory.hpp"
#include "model/observables/names.hpp"
#include "model/readout.hpp"
#include "protocol/footprint.hpp"
#include "protocol/piece.hpp"

namespace adhex {
namespace {

/// Those of the optimiser's memory. A fit on a coarse grid may have few exact iterations.
std::uint64_t iterates_of(const fit::Settings& settings) {
  std::uint64_t components = 0;
  for (const fit::Unknown& unknown : settings.unknowns) components += unknown.components().size();
  return settings.coarse ? 0
                         : components * std::min(settings.iterations, fit::Curvature::most_pairs);
}

std::uint64_t field_bytes(const model::Problem& problem) {
  std::uint64_t field = 0;
  for (const model::BlockInfo& block : problem.blocks) field += block.cells * sizeof(double);
  return field;
}

std::uint64_t readout_bytes(const Job& job) {
  const model::Problem& problem = job.problem;
  const std::uint64_t field = field_bytes(problem);
  std::uint64_t readouts = model::further_fields(problem) * field + movie_bytes(job);
  for (const model::Beat& beat : problem.beats) {
    for (const model::Observable& output : observables_of(beat)) {
      const std::optional<model::Table> table = output.table(problem, beat);
      if (table) readouts += table->size() * sizeof(double);
    }
    if (beat.timed()) readouts += field;
  }
  return readouts;
}

std::uint64_t output_bytes(const Job& job) {
  if (job.kind == JobKind::verify) return 0;
  const std::uint64_t field = field_bytes(job.problem);
  const std::uint64_t readouts = readout_bytes(job);
  if (job.kind == JobKind::forward) return (job.samples.list.empty() ? 1 : 4) * readouts;
  const std::uint64_t wanted = gradient_fields(job);
  const std::uint64_t iterates = job.kind == JobKind::fit ? iterates_of(job.fit) : 0;
  return (wanted + fields_for_samples(job)) * field + std::max(readouts, iterates * field);
}

/// For each block that has receivers, the bytes of their traces.
std::map<BlockId, std::uint64_t> bytes_of_traces(const model::Problem& problem,
                                                 const model::Beat& beat) {
  const Partition partition = problem.partition();
  std::map<BlockId, std::uint64_t> bytes;
  for (const model::Receiver& receiver : beat.receivers)
    bytes[partition.block_at(partition.place_of(receiver.element))] +=
        problem.steps * sizeof(double);
  return bytes;
}

/// Only the sum of a block's lists is known, so each that does not count is taken for its longest.
std::uint64_t bytes_of_lists(const Job& job, const std::set<std::string>& names,
                             const std::function<bool(const Hash&)>& counts) {
  const Hash empty = content_hash(Bytes());
  std::vector<ListSizes> left = job.lists;
  std::vector<bool> is_counted(left.size());
  for (const auto& [name, pieces] : job.inputs) {
    if (!names.contains(name)) continue;
    for (std::size_t block = 0; block < std::min(pieces.size(), left.size()); ++block) {
      if (pieces[block] == empty) continue;
      if (counts(pieces[block])) {
        is_counted[block] = true;
      } else {
        left[block].all -= std::min(left[block].all, left[block].longest);
      }
    }
  }
  std::uint64_t bytes = 0;
  for (std::size_t block = 0; block < left.size(); ++block)
    bytes += is_counted[block] ? left[block].all : 0;
  return bytes;
}

}  // namespace

std::uint64_t input_bytes(const Job& job, const std::function<bool(const Hash&)>& counts) {
  const model::Problem& problem = job.problem;
  std::set<std::string> lists;
  std::map<std::string, const model::Beat*> traced;
  for (int number = 0; const model::Beat& beat : problem.beats) {
    const std::string recorded = model::recorded_name(beat, number);
    if (beat.listed()) lists.insert({recorded, fit::inside_name(recorded)});
    if (beat.of_repolarisation() == model::Observation::electrodes)
      lists.insert(model::observed_repolarisation_name(number));
    if (beat.traced()) traced[model::observed_traces_name(beat, number)] = &beat;
    ++number;
  }
  const Hash empty = content_hash(Bytes());
  std::uint64_t bytes = bytes_of_lists(job, lists, counts);
  const model::Receiver* receivers = nullptr;  // Beats often share them.
  std::map<BlockId, std::uint64_t> traces;
  for (const auto& [name, pieces] : job.inputs) {
    if (lists.contains(name)) continue;
    const model::Beat* beat = traced.contains(name) ? traced.at(name) : nullptr;
    const bool is_mask = name == model::mask_name;
    const std::optional<model::Table> table = model::table_of(problem, name);
    for (std::size_t place = 0; place < pieces.size(); ++place) {
      if (pieces[place] == empty || !counts(pieces[place])) continue;
      const model::BlockInfo& block = problem.blocks[place];
      if (beat == nullptr) {
        const std::uint64_t values = table ? table->size() : block.cells;
        bytes += is_mask ? block.padded / 8 : values * sizeof(double);
        continue;
      }
      if (std::exchange(receivers, beat->receivers.data()) != beat->receivers.data())
        traces = bytes_of_traces(problem, *beat);
      bytes += traces[block.id];
    }
  }
  return bytes;
}

std::uint64_t movie_bytes(const Job& job) {
  const std::uint64_t frames = job.problem.frame_count();
  if (frames == 0) return 0;
  const std::uint64_t beside_frames =
      job.resources.save_every == 0 ? 0 : 8 * equation_of(job.problem).info().states.size();
  return (frames + beside_frames) * field_bytes(job.problem);
}

std::uint64_t second_search_bytes(const Job& job) {
  if (job.kind != JobKind::fit) return 0;
  const std::uint64_t field = field_bytes(job.problem);
  if (!job.fit.coarse) return std::min(readout_bytes(job), iterates_of(job.fit) * field);
  // Each beat's times and weights on the coarse grid, and the optimiser's memory there.
  const Index& stride = job.fit.coarse->stride;
  const std::uint64_t vectors = job.problem.beats.size() + fit::Curvature::most_pairs;
  return field + 2 * vectors * field / (stride[0] * stride[1] * stride[2]);
}

LastingBytes lasting_bytes(const Job& job) {
  std::set<Hash> seen;
  const auto is_new = [&](const Hash& content) { return seen.insert(content).second; };
  return {input_bytes(job, is_new), output_bytes(job)};
}

}  // namespace adhex
