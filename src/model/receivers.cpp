#include "model/receivers.hpp"

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "model/readout.hpp"

namespace adhex::model {

Receivers::Receivers(const Beat& beat, const Cells& cells,
                     const std::function<Place(Index)>& locate)
    : first_sample_(first_receiver_sample(beat, cells)) {
  for (const int number : receivers_in(beat, cells.owned())) {
    const Receiver& receiver = beat.receivers[number];
    if (!cells.element_active(receiver.element)) {
      bad_input("receiver {} lies in no active element", number + 1);
    }
    for (const auto& [cell, share] : shares_of(cells.grid(), receiver.element, receiver.fraction)) {
      corners_.push_back({locate(cell), share, corners_.size()});
    }
  }
  std::ranges::stable_sort(corners_, {}, &Corner::rank);
}

std::span<const Receivers::Corner> Receivers::corners_in(Ranks ranks) const {
  return {std::ranges::lower_bound(corners_, ranks.begin, {}, &Corner::rank),
          std::ranges::lower_bound(corners_, ranks.end, {}, &Corner::rank)};
}

void Receivers::note(int stage, const double* field, Ranks ranks, Values& noted) const {
  noted.resize(std::max(noted.size(), (stage + 1) * corners_.size()));
  for (const Corner& corner : corners_in(ranks)) {
    noted[stage * corners_.size() + corner.number] = corner.share * field[corner.place.offset];
  }
}

void Receivers::read(Round round, const Values& noted, std::vector<Sample>& samples) const {
  const double* terms = noted.data();
  for (int step = round.first_step; step < round.first_step + round.steps; ++step) {
    for (std::uint32_t place = 0; place < count(); ++place, terms += 8) {
      samples.push_back({first_sample_ + place, step, std::accumulate(terms, terms + 8, 0.0), 0});
    }
  }
}

void Receivers::add(int stage, std::span<const Sample> seeds, Ranks ranks, double* adjoint) const {
  for (const auto& [place, share, number] : corners_in(ranks)) {
    const double seed = seeds[stage * count() + number / 8].before;
    adjoint[place.offset] += share * seed * place.adjoint_scale;
  }
}

}  // namespace adhex::model
