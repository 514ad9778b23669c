#include "model/stencil/probes.hpp"

#include <numeric>

#include "model/readout.hpp"

namespace adhex::model::stencil {

Sources::Sources(const Problem& problem, const Cells& cells, const Layout& layout)
    : problem_(problem), cells_(cells), layout_(layout), stages_(problem.round_steps) {
  for (Stage& stage : stages_) stage.sums = Pages(layout.size());
}

Sources::Cover Sources::cover(const Stimulus& stimulus, const Fields& padded) const {
  Cover cover;
  if (stimulus.shape == Stimulus::Shape::region) {
    const Values& region = padded.at(stimulus.region);
    layout_.for_each(cells_, [&](std::ptrdiff_t offset, std::size_t i) {
      if (region[i] != 0) cover.push_back(offset);
    });
    return cover;
  }
  cells_.for_each(stimulus.bounds(problem_.grid, cells_.padded()), [&](Index cell, std::size_t) {
    if (stimulus.covers(problem_.grid.position(cell))) cover.push_back(layout_.offset(cell));
  });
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
    for (const std::ptrdiff_t offset : *cover) stage.sums.data()[offset] = 0;
  }
  stage.is_on.assign(layout_.planes(), false);
  for (const Stimulus& stimulus : problem_.beats[beat].stimuli) {
    const double amplitude = stimulus.amplitude_at(step);
    if (amplitude == 0) continue;
    for (const std::ptrdiff_t offset : *stage.applied.emplace_back(&covers_.at(&stimulus))) {
      stage.sums.data()[offset] += amplitude;
      stage.is_on[layout_.plane_of(offset)] = true;
    }
  }
}

Receivers::Receivers(const Beat& beat, const Cells& cells, const Layout& layout) {
  for (const int number : receivers_in(beat, cells.owned())) {
    const Receiver& receiver = beat.receivers[number];
    if (!cells.element_active(receiver.element)) {
      bad_input("receiver {} lies in no active element", number + 1);
    }
    const auto place = static_cast<std::uint32_t>(corners_.size() / 8);
    for (const auto& [cell, share] : shares_of(cells.grid(), receiver.element, receiver.fraction)) {
      corners_.push_back({layout.offset(cell), place, share, corners_.size()});
    }
  }
  std::ranges::stable_sort(corners_, {}, &Corner::offset);
}

std::span<const Receivers::Corner> Receivers::corners_in(Interval offsets) const {
  return {std::ranges::lower_bound(corners_, offsets.begin, {}, &Corner::offset),
          std::ranges::lower_bound(corners_, offsets.end, {}, &Corner::offset)};
}

void Receivers::note(int stage, const double* field, Interval offsets, Values& noted) const {
  noted.resize(std::max(noted.size(), (stage + 1) * corners_.size()));
  for (const Corner& corner : corners_in(offsets)) {
    noted[stage * corners_.size() + corner.number] = corner.share * field[corner.offset];
  }
}

void Receivers::read(Round round, const Values& noted, std::vector<Sample>& samples) const {
  const double* terms = noted.data();
  for (int step = round.first_step; step < round.first_step + round.steps; ++step) {
    for (std::uint32_t place = 0; place < corners_.size() / 8; ++place, terms += 8) {
      samples.push_back({place, step, std::accumulate(terms, terms + 8, 0.0), 0});
    }
  }
}

void Receivers::add(int stage, std::span<const Sample> seeds, Interval offsets,
                    double* adjoint) const {
  for (const Corner& corner : corners_in(offsets)) {
    adjoint[corner.offset] +=
        corner.share * seeds[stage * corners_.size() / 8 + corner.receiver].before;
  }
}

}  // namespace adhex::model::stencil
