#include "model/stencil/probes.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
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
  const auto add = [&](std::ptrdiff_t offset, double share) {
    ADHEX_CHECK(std::in_range<std::uint32_t>(offset));
    if (cover.empty() || cover.back().offset + cover.back().count != offset ||
        cover.back().share != share ||
        layout_.plane_of(cover.back().offset) != layout_.plane_of(offset)) {
      cover.push_back({static_cast<std::uint32_t>(offset), 0, share});
    }
    ++cover.back().count;
  };
  if (stimulus.shape == Stimulus::Shape::region) {
    const Values& region = padded.at(stimulus.region);
    layout_.for_each(cells_, [&](std::ptrdiff_t offset, std::size_t i) {
      if (region[i] != 0) add(offset, 1);
    });
  } else {
    for (const auto& [cell, share] :
         source_shares(stimulus, problem_.grid, radius_, cells_.padded())) {
      if (cells_.simulated(cell)) add(layout_.offset(cell), share);
    }
  }
  cover.shrink_to_fit();
  return cover;
}

void Sources::locate(const Fields& padded) {
  if (std::exchange(located_, true)) return;
  std::map<std::string, std::shared_ptr<const Cover>> regions;
  for (const Beat& beat : problem_.beats) {
    for (const Stimulus& stimulus : beat.stimuli) {
      const bool is_region = stimulus.shape == Stimulus::Shape::region;
      std::shared_ptr<const Cover> cells = is_region ? regions[stimulus.region] : nullptr;
      if (!cells) cells = std::make_shared<const Cover>(cover(stimulus, padded));
      if (is_region) regions[stimulus.region] = cells;
      if (!cells->empty()) covers_[&stimulus] = std::move(cells);
    }
  }
  for (const auto& [stimulus, cells] : covers_) {
    if (!distinct_covers_.insert(cells.get()).second) continue;
    for (const Run& run : *cells) covered_planes_.insert(layout_.plane_of(run.offset));
  }
  parity_ = guarded().actual_parity();
}

Guarded Sources::guarded() const {
  Guarded all{"stimuli", parity_};
  for (const Cover* cells : distinct_covers_) all.add(*cells);
  for (const Stage& stage : stages_) {
    for (const std::ptrdiff_t plane : covered_planes_)
      all.add(stage.sums.span().subspan(layout_.offset(plane, 0), layout_.offset(1, 0)));
  }
  return all;
}

void Sources::set_round(int beat, Round round) {
  for (int i = 0; i < round.steps; ++i) set_step(beat, round.first_step + i, stages_[i]);
}

void Sources::set_step(int beat, int step, Stage& stage) {
  Parity changes = 0;
  for (const Cover* cover : std::exchange(stage.applied, {})) {
    for (const Run& run : *cover) {
      for (double& sum : stage.sums.span().subspan(run.offset, run.count)) replace(sum, 0, changes);
    }
  }
  stage.is_on.assign(layout_.planes(), false);
  for (const Stimulus& stimulus : problem_.beats[beat].stimuli) {
    const double amplitude = stimulus.amplitude_at(step);
    const auto cover = amplitude == 0 ? covers_.end() : covers_.find(&stimulus);
    if (cover == covers_.end()) continue;
    for (const auto& [offset, count, share] : *stage.applied.emplace_back(cover->second.get())) {
      for (double& sum : stage.sums.span().subspan(offset, count))
        replace(sum, sum + share * amplitude, changes);
      stage.is_on[layout_.plane_of(offset)] = true;
    }
  }
  parity_ ^= changes;
}

}  // namespace adhex::model::stencil
