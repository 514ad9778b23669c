#include "model/stencil/probes.hpp"

#include "model/readout.hpp"

namespace adhex::model::stencil {

Sources::Sources(const Problem& problem, const Cells& cells, const Layout& layout)
    : problem_(problem), cells_(cells), layout_(layout), sums_(layout.size()) {}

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

void Sources::set_step(int beat, int step) {
  for (const Cover* cover : std::exchange(applied_, {})) {
    for (const std::ptrdiff_t offset : *cover) sums_.data()[offset] = 0;
  }
  is_on_.assign(layout_.planes(), false);
  for (const Stimulus& stimulus : problem_.beats[beat].stimuli) {
    const double amplitude = stimulus.amplitude_at(step);
    if (amplitude == 0) continue;
    for (const std::ptrdiff_t offset : *applied_.emplace_back(&covers_.at(&stimulus))) {
      sums_.data()[offset] += amplitude;
      is_on_[layout_.plane_of(offset)] = true;
    }
  }
}

Receivers::Receivers(const Beat& beat, const Cells& cells, const Layout& layout) {
  for (const int number : receivers_in(beat, cells.owned())) {
    const Receiver& receiver = beat.receivers[number];
    if (!cells.element_active(receiver.element)) {
      bad_input("receiver {} lies in no active element", number + 1);
    }
    auto* corner = receivers_.emplace_back().data();
    for (const auto& [cell, share] : shares_of(cells.grid(), receiver.element, receiver.fraction)) {
      *corner++ = {layout.offset(cell), share};
    }
  }
}

void Receivers::read(const double* field, int step, std::vector<Sample>& samples) const {
  for (std::uint32_t place = 0; place < receivers_.size(); ++place) {
    double value = 0;
    for (const Corner& corner : receivers_[place]) value += corner.share * field[corner.offset];
    samples.push_back({place, step, value, 0});
  }
}

void Receivers::add(std::span<const Sample> seeds, int step, double* adjoint) const {
  for (const Sample& seed : std::ranges::equal_range(seeds, step, {}, &Sample::step)) {
    for (const Corner& corner : receivers_[seed.cell]) {
      adjoint[corner.offset] += corner.share * seed.before;
    }
  }
}

}  // namespace adhex::model::stencil
