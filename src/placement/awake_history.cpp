#include "placement/awake_history.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::placement {
namespace {

constexpr std::size_t most_entries = 128;

/// Of what sets the fronts' course, but for the parameters, which a loop changes.
Hash likeness_of(const std::string& user, const Job& job) {
  const model::Problem& problem = job.problem;
  std::vector<std::vector<model::Stimulus>> stimuli;
  for (const model::Beat& beat : problem.beats) {
    // A model with wavelets has no fronts, and here each repeat would be encoded.
    for (model::Stimulus& stimulus : stimuli.emplace_back(beat.stimuli)) stimulus.wavelet = {};
  }
  return checksum(encode(std::tie(user, problem.model, problem.grid, problem.block_counts,
                                  problem.blocks, problem.steps, problem.sleeps, stimuli))
                      .view());
}

}  // namespace

void AwakeHistory::remember(const std::string& user, const Job& job, Awake awake) {
  const Hash likeness = likeness_of(user, job);
  std::erase_if(entries_, [&](const Entry& entry) { return entry.likeness == likeness; });
  entries_.push_front({likeness, std::move(awake)});
  if (entries_.size() > most_entries) entries_.pop_back();
}

std::optional<Awake> AwakeHistory::expect(const std::string& user, const Job& job) const {
  const auto entry = std::ranges::find(entries_, likeness_of(user, job), &Entry::likeness);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->awake);
}

}  // namespace adhex::placement
