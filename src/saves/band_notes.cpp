#include "saves/band_notes.hpp"

#include <algorithm>

namespace adhex::saves {
namespace {

/// By these factors the slack grows with an overrun, if the plan had not known the tiles, and else.
constexpr double slack_after_news = 1.05;
constexpr double slack_without_news = 1.3;

const sweep::Forward* pass_to_reverse(const sweep::Ops& ops) {
  for (const sweep::Op& op : ops) {
    const auto* pass = std::get_if<sweep::Forward>(&op);
    if (pass != nullptr && pass->reversed && !pass->coarse) return pass;
  }
  return nullptr;
}

}  // namespace

void BandNotes::begin_stage(std::span<const sweep::Ops> teams) {
  if (pass_to_reverse(teams.front()) == nullptr) return;
  is_dense_ = std::ranges::any_of(teams, [](const sweep::Ops& ops) {
    const sweep::Forward* pass = pass_to_reverse(ops);
    return pass != nullptr && pass->dense;
  });
  has_dense_beat_ = has_dense_beat_ || is_dense_;
}

void BandNotes::end_stage(std::span<const sweep::Ops> teams,
                          std::span<const sweep::BandTotals> bands) {
  for (std::size_t team = 0; team < std::min(teams.size(), bands.size()); ++team) {
    const sweep::Forward* pass = pass_to_reverse(teams[team]);
    if (pass != nullptr && pass->phases > 0 && !pass->dense) see(pass->beat, bands[team]);
  }
}

/// The other beats keep their guess until they have run.
void BandNotes::see(int beat, const sweep::BandTotals& band) {
  const model::Problem& problem = job_.problem;
  const std::size_t beats = problem.beats.size();
  Awake& awake = seen_.awake;
  if (awake.shares.empty() && beats > 1) awake = guess_awake(job_);
  awake.phases = phases_of(problem);
  awake.shares.resize(problem.blocks.size() * beats * awake.phases, UINT8_MAX);
  for (std::size_t block = 0; block < problem.blocks.size(); ++block) {
    std::ranges::copy(band.shares.at(problem.blocks[block].id),
                      &awake.shares[(block * beats + beat) * awake.phases]);
  }
}

void BandNotes::end_evaluation() {
  runs_densely_ = std::exchange(has_dense_beat_, false);
  planned_ = seen_.awake;
}

void BandNotes::note_overrun() {
  runs_densely_ = runs_densely_ || is_dense_;
  if (!is_dense_) seen_.slack *= seen_.awake == planned_ ? slack_without_news : slack_after_news;
}

}  // namespace adhex::saves
