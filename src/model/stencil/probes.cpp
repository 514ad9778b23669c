#include "model/stencil/probes.hpp"

#include "model/stencil/source_shares.hpp"

namespace adhex::model::stencil {

Sources::Sources(const Problem& problem, const Cells& cells, const Layout& layout, int radius)
    : problem_(problem),
      cells_(cells),
      layout_(layout),
      radius_(radius),
      stages_(problem.round_steps) {
  for (Stage& stage : stages_) stage.sums = Pages(layout.size());
}

Sources::Cover Sources::cover(const Stimulus& stimulus, const Fields& padded) const {
  Cover cover;
  if (stimulus.shape == Stimulus::Shape::region) {
    const Values& region = padded.at(stimulus.region);
    layout_.for_each(cells_, [&](std::ptrdiff_t offset, std::size_t i) {
      if (region[i] != 0) cover.emplace_back(offset, 1);
    });
    return cover;
  }
  for (const auto& [cell, share] :
       source_shares(stimulus, problem_.grid, radius_, cells_.padded())) {
    if (cells_.simulated(cell)) cover.emplace_back(layout_.offset(cell), share);
  }
  return cover;
}

void Sources::locate(const Fields& padded) {
  if (!covers_.empty()) return;
  for (const Beat& beat : problem_.beats) {
    for (const Stimulus& stimulus : beat.stimuli) covers_[&stimulus] = cover(stimulus, padded);
  }
}

void Sources::set_round(int beat, Round round) {
  for (int i = 0; i < round.steps; ++i) set_step(beat, round.first_step + i, stages_[i]);
}

void Sources::set_step(int beat, int step, Stage& stage) const {
  for (const Cover* cover : std::exchange(stage.applied, {})) {
    for (const auto& [offset, share] : *cover) stage.sums.data()[offset] = 0;
  }
  stage.is_on.assign(layout_.planes(), false);
  for (const Stimulus& stimulus : problem_.beats[beat].stimuli) {
    const double amplitude = stimulus.amplitude_at(step);
    if (amplitude == 0) continue;
    for (const auto& [offset, share] : *stage.applied.emplace_back(&covers_.at(&stimulus))) {
      stage.sums.data()[offset] += share * amplitude;
      stage.is_on[layout_.plane_of(offset)] = true;
    }
  }
}

}  // namespace adhex::model::stencil
