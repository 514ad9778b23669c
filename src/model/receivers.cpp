#include "model/receivers.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.hpp"
#include "model/interpolation.hpp"
#include "model/readout.hpp"

namespace adhex::model {

std::vector<Receiver> own_receivers(const Beat& beat, const Cells& cells) {
  std::vector<Receiver> own;
  for (const int number : receivers_in(beat, cells.owned())) {
    if (!cells.element_active(own.emplace_back(beat.receivers[number]).element))
      bad_input("receiver {} lies in no active element", number + 1);
  }
  return own;
}

Receivers::Receivers(const Beat& beat, const Cells& cells,
                     const std::function<Place(Index)>& locate)
    : first_sample_(first_receiver_sample(beat, cells)) {
  for (const Receiver& receiver : own_receivers(beat, cells)) {
    const std::vector<CellShare> shares = shares_of(receiver, 1);
    for (const auto& [cell, share] : shares) {
      corners_.push_back({locate(cell), share, static_cast<std::uint32_t>(corners_.size()),
                          static_cast<std::uint32_t>(count())});
    }
    corner_counts_.push_back(shares.size());
  }
  std::ranges::stable_sort(corners_, {}, &Corner::rank);
  parity_ = guarded().actual_parity();
}

Guarded Receivers::guarded() const {
  Guarded tables{"receivers", parity_};
  tables.add(corner_counts_);
  tables.add(corners_);
  return tables;
}

std::uint64_t Receivers::bytes(int round_steps) {
  return 8 * (sizeof(Corner) + 2 * sizeof(double) * round_steps);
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
    for (std::uint32_t place = 0; place < count(); ++place) {
      const std::size_t corners = corner_counts_[place];
      const double value = std::accumulate(terms, terms + corners, 0.0);
      samples.push_back({first_sample_ + place, step, value, 0});
      terms += corners;
    }
  }
}

Parity Receivers::add(int stage, std::span<const Sample> seeds, Ranks ranks,
                      double* adjoint) const {
  Parity changes = 0;
  for (const auto& [place, share, number, receiver] : corners_in(ranks)) {
    const double seed = seeds[stage * count() + receiver].before;
    const double term = share * seed * place.adjoint_scale;
    double& sum = adjoint[place.offset];
    replace(sum, sum + term, changes);
  }
  return changes;
}

}  // namespace adhex::model
