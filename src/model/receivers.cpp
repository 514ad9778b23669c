#include "model/receivers.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/error.hpp"
#include "base/two_sum.hpp"
#include "model/interpolation.hpp"
#include "model/readout.hpp"

namespace adhex::model {

Receivers::Receivers(const Beat& beat, const Cells& cells, int radius,
                     const std::function<Place(Index)>& locate)
    : first_sample_(first_receiver_sample(beat, cells)) {
  for (const int number : receivers_in(beat, cells.owned())) {
    const Receiver& receiver = beat.receivers[number];
    if (!cells.element_active(receiver.element)) {
      bad_input("receiver {} lies in no active element", number + 1);
    }
    Reading reading;
    for (const auto& [cell, share] : shares_of(receiver, radius)) {
      if (!cells.simulated(cell)) {
        reading.at_rest += share;
        continue;
      }
      corners_.push_back({locate(cell), share, static_cast<std::uint32_t>(corners_.size()),
                          static_cast<std::uint32_t>(count())});
      ++reading.corners;
    }
    readings_.push_back(reading);
  }
  std::ranges::stable_sort(corners_, {}, &Corner::rank);
  parity_ = guarded().actual_parity();
}

Guarded Receivers::guarded() const {
  Guarded tables{"receivers", parity_};
  tables.add(readings_);
  tables.add(corners_);
  return tables;
}

std::uint64_t Receivers::bytes(const Receiver& receiver, int radius, int round_steps) {
  return count_shares(receiver, radius) * (sizeof(Corner) + 2 * sizeof(double) * round_steps);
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

void Receivers::read(Round round, const Values& noted, std::vector<Sample>& samples,
                     double rest) const {
  const double* terms = noted.data();
  for (int step = round.first_step; step < round.first_step + round.steps; ++step) {
    for (std::uint32_t place = 0; place < count(); ++place) {
      const auto& [corners, at_rest] = readings_[place];
      const double value = std::accumulate(terms, terms + corners, 0.0) + at_rest * rest;
      samples.push_back({first_sample_ + place, step, value, 0});
      terms += corners;
    }
  }
}

Parity Receivers::add(int stage, std::span<const Sample> seeds, Ranks ranks, double* adjoint,
                      double* errors) const {
  Parity changes = 0;
  for (const auto& [place, share, number, receiver] : corners_in(ranks)) {
    const double seed = seeds[stage * count() + receiver].before;
    const double term = share * seed * place.adjoint_scale;
    double& sum = adjoint[place.offset];
    errors != nullptr ? add_keeping_error(sum, errors[place.offset], term, changes)
                      : replace(sum, sum + term, changes);
  }
  return changes;
}

}  // namespace adhex::model
