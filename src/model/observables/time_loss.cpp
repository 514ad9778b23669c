#include "model/observables/time_loss.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "model/guarded.hpp"
#include "model/readout.hpp"

namespace adhex::model {
namespace {

/// Those that lie in `piece`, which is not copied for that.
template <class Listed>
std::vector<Listed> points_in(const Values& piece) {
  return Bytes(nullptr, piece.data(), piece.size() * sizeof(double)).to_vector<Listed>();
}

std::vector<Centre> checked_electrodes(const Values& piece, const Cells& cells) {
  const auto electrodes = points_in<Electrode>(piece);
  std::vector<Centre> listed;
  listed.reserve(electrodes.size());
  for (const Electrode& electrode : electrodes) {
    if (!cells.owned().contains(electrode.element) || !cells.element_active(electrode.element)) {
      bad_input("electrode {} lies in no active element of its block", electrode.number + 1);
    }
    listed.push_back({electrode, static_cast<std::uint64_t>(electrode.number)});
  }
  return listed;
}

std::vector<Centre> checked_centres(const Values& piece, const Cells& cells) {
  auto centres = points_in<Centre>(piece);
  const auto is_read = [&](const auto& corner) {
    return corner.second == 0 || cells.simulated(corner.first);
  };
  for (const auto& [at, pixel] : centres) {
    if (pixel >= cells.grid().box().size() || !cells.owned().contains(at.element) ||
        !cells.simulated(at.element) ||
        !std::ranges::all_of(shares_of(cells.grid(), at.element, at.fraction), is_read)) {
      bad_input("a pixel's centre lies outside the tissue of its block");
    }
  }
  return centres;
}

/// The others get their shares, if any is left.
void leave_out_unreached_corners(const Beat& beat, const Centre& centre,
                                 const std::array<std::size_t, 8>& places, const double* times,
                                 std::array<double, 8>& shares) {
  std::array<double, 8> kept = shares;
  double sum = 0;
  for (std::size_t i = 0; i < kept.size(); ++i) {
    if ((beat.skips_dead_cells() || centre.is_blank(i)) && std::isnan(times[places[i]]))
      kept[i] = 0;
    sum += kept[i];
  }
  if (kept == shares || sum == 0) return;
  for (std::size_t i = 0; i < kept.size(); ++i) shares[i] = kept[i] / sum;
}

}  // namespace

/// One observation: a weighted mean of the times at one place, or at eight.
struct TimeLoss::Reading {
  std::span<const std::size_t> places;
  std::span<double> shares;  ///< In the end, the derivatives of `time` by their times.
  double observed;
  double weight;
  bool held_out;
  std::uint64_t point = 0;         ///< As in a Residual.
  const Centre* listed = nullptr;  ///< Null for a map's cell.
  std::uint64_t cell = 0;          ///< That one's global index.
  double time = 0;
  bool reached = true;

  /// The mean jumps when a corner comes within the run, and so gets its share. This spreads each
  /// such jump over the run's last millisecond. All corners with a share must have a time.
  void spread_jumps(const Values& times, double end) {
    constexpr double width = 1;  // ms
    const auto time_of = [&](std::size_t i) { return times[places[i]]; };
    const auto is_late = [&](std::size_t place) { return times[place] > end - width; };
    if (std::ranges::none_of(places, is_late)) return;
    std::vector<std::size_t> order;
    for (std::size_t i = 0; i < shares.size(); ++i) {
      if (shares[i] > 0) order.push_back(i);
    }
    std::ranges::stable_sort(order, {}, time_of);

    // The mean of the earliest corners, as each next one joins them.
    std::array<double, 8> in_mean{};
    in_mean[order.front()] = 1;
    std::array<double, 8> slopes = in_mean;
    double joined = shares[order.front()];
    double mean = time = time_of(order.front());
    for (const std::size_t next : std::span(order).subspan(1)) {
      joined += shares[next];
      const double share = shares[next] / joined;
      const double jump = share * (time_of(next) - mean);
      const double x = std::min((end - time_of(next)) / width, 1.0);
      const double taken = x * x * (3 - 2 * x);
      mean += jump;
      time += taken * jump;
      slopes[next] -= 6 * x * (1 - x) / width * jump;
      for (const std::size_t i : order) {
        const double change = share * ((i == next ? 1 : 0) - in_mean[i]);
        in_mean[i] += change;
        slopes[i] += taken * change;
      }
    }
    std::copy_n(slopes.begin(), shares.size(), shares.begin());
  }
};

TimeLoss::TimeLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs,
                   Output kind)
    : beat_(problem.beats[beat]),
      cells_(cells),
      problem_(problem),
      kind_(kind),
      observation_(observable(kind).term(beat_).observation) {
  if (observation_ == Observation::none) return;
  const std::vector<std::string> names = observable(kind).input_names(beat_, beat);
  const Values& observed = input_named(inputs, names[0]);
  if (reads_ghosts()) {
    listed_ = is_centred() ? checked_centres(observed, cells) : checked_electrodes(observed, cells);
    listed_parity_ = parity_of(std::as_bytes(std::span(listed_)));
    return;
  }
  observed_ = &observed;
  if (kind == Output::times ? beat_.weighted : beat_.repolarisation.value().weighted)
    weights_ = &input_named(inputs, names[1]);
  if (kind == Output::times && beat_.recording && beat_.recording->pixelated)
    pixels_ = &input_named(inputs, pixels_name(beat));
  const auto outside = [&](double pixel) {
    return !(pixel >= 0 && pixel < static_cast<double>(cells.grid().box().size()));
  };
  if (pixels_ != nullptr && std::ranges::any_of(*pixels_, outside)) {
    bad_input("a pixel lies outside the grid");
  }
}

std::uint64_t TimeLoss::pixel_at(const Index& cell, std::size_t place) const {
  return pixels_ == nullptr ? cells_.grid().box().index(cell)
                            : static_cast<std::uint64_t>((*pixels_)[place]);
}

bool TimeLoss::is_set_aside(const Reading& term) const {
  return !term.held_out && std::ranges::binary_search(set_aside_, term.point);
}

double TimeLoss::shifted(const Reading& term, double offset) const {
  const bool has_own = !term.reached && is_shifted() && beat_.parts_offsets();
  return term.time + (has_own ? beat_.recording.value().unreached_offset : offset);
}

template <class Visit>
void TimeLoss::for_each_term(const Values& times, const Box& box, Visit visit) const {
  const double end = problem_.dt * problem_.steps;
  const auto or_end = [end](double time) { return std::isnan(time) ? end : time; };
  const double* const starts = is_of_durations() ? times.data() + times.size() / 2 : nullptr;
  const double clock = this->clock();
  const bool is_continuous = beat_.skips_dead_cells() && !beat_.parts_unreached();
  // A cell that has activated is not dead, so its duration is only cut short.
  const double* const signs_of_life = is_continuous && starts != nullptr ? starts : times.data();
  const auto interpolate = [&](Reading term) {
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      const double time = times[term.places[i]];
      const double start = starts == nullptr ? 0 : or_end(starts[term.places[i]]);
      term.time += term.shares[i] * (or_end(time) - start);
      if (std::isnan(time) && term.shares[i] > 0) term.reached = false;
    }
    if (is_continuous && starts == nullptr && term.reached) term.spread_jumps(times, end);
    visit(term);
  };
  for (const Centre& listed : listed_) {
    const Electrode& electrode = listed.electrode;
    if (!box.contains(electrode.element)) continue;
    std::array<std::size_t, 8> places{};
    std::array<double, 8> shares{};
    const auto corners = shares_of(cells_.grid(), electrode.element, electrode.fraction);
    for (std::size_t i = 0; i < corners.size(); ++i) {
      shares[i] = corners[i].second;
      places[i] = cells_.padded_index(shares[i] == 0 ? electrode.element : corners[i].first);
    }
    if (beat_.skips_dead_cells() || is_centred())
      leave_out_unreached_corners(beat_, listed, places, signs_of_life, shares);
    const bool held_out = is_centred() ? is_held_out(beat_, cells_.grid(), listed.pixel)
                                       : is_held_out(beat_, cells_.grid(), electrode);
    interpolate({places, shares, electrode.observed - clock, electrode.weight, held_out,
                 listed.pixel, &listed});
  }
  check_parity("electrodes", listed_parity_ ^ parity_of(std::as_bytes(std::span(listed_))));
  if (observed_ == nullptr) return;
  double whole = 1;
  cells_.for_each(box, [&](Index cell, auto) {
    const std::size_t i = cells_.owned_index(cell);
    const double observed = (*observed_)[i];
    if (std::isnan(observed)) return;
    if (observation_ == Observation::cotangent) {
      return interpolate({{&i, 1}, {&whole, 1}, 0, observed, false});
    }
    const std::uint64_t pixel = pixel_at(cell, i);
    interpolate({{&i, 1},
                 {&whole, 1},
                 observed - clock,
                 weights_ == nullptr ? 1 : (*weights_)[i],
                 is_held_out(beat_, cells_.grid(), pixel),
                 pixel,
                 nullptr,
                 cells_.grid().box().index(cell)});
  });
}

std::vector<Residual> TimeLoss::residuals(const Values& times, double offset,
                                          const Box& box) const {
  std::vector<Residual> found;
  if (observation_ == Observation::cotangent) return found;
  const Grid& grid = cells_.grid();
  for_each_term(times, box, [&](const Reading& term) {
    if (term.listed == nullptr && term.weight == 0) return;
    const Point position = term.listed == nullptr ? grid.position(grid.box().cell(term.point))
                                                  : position_of(grid, term.listed->electrode);
    found.push_back({term.point, position, term.weight, term.observed, shifted(term, offset),
                     term.held_out, term.reached});
  });
  return found;
}

std::vector<std::uint64_t> TimeLoss::weighed_points(const Values& times) const {
  std::vector<std::uint64_t> points;
  for_each_term(times, cells_.owned(), [&](const Reading& term) {
    if (term.weight > 0) points.push_back(term.point);
  });
  std::ranges::sort(points);
  points.erase(std::ranges::unique(points).begin(), points.end());
  return points;
}

LossSums TimeLoss::sums(const Values& times, const Alignment& alignment) const {
  const double offset = offset_in(alignment);
  LossSums sums;
  for_each_term(times, cells_.owned(), [&](const Reading& term) {
    if (is_set_aside(term)) return;
    const double residual = shifted(term, offset) - term.observed;
    (term.held_out ? sums.held_out_weight : sums.weight).add(term.weight);
    (term.held_out ? sums.held_out_square : sums.square).add(term.weight * residual * residual);
    if (term.held_out) return;
    const bool is_apart = !term.reached && beat_.parts_unreached();
    (is_apart ? sums.unreached_residual : sums.residual).add(term.weight * residual);
    if (is_apart) sums.unreached_square.add(term.weight * residual * residual);
    if (kind_ != Output::times) sums.simulated_square.add(term.weight * term.time * term.time);
    if (!term.reached) return sums.unreached_weight.add(term.weight);
    const double pull = term.weight * residual;
    sums.pull_weight.add(term.weight * term.weight);
    sums.pull_residual.add(term.weight * pull);
    sums.pull_square.add(pull * pull);
  });
  return sums;
}

void TimeLoss::add_points(const Values& times, double offset, Arrivals& arrivals) const {
  for_each_term(times, cells_.owned(), [&](const Reading& term) {
    if (term.held_out || is_set_aside(term)) return;
    arrivals.add_point(
        term.time, term.weight, term.time + offset - term.observed,
        term.listed != nullptr ? std::optional(term.listed->electrode.element) : std::nullopt);
  });
}

Values TimeLoss::pull(const Values& times, const Alignment& alignment, double total_weight) const {
  const double offset = offset_in(alignment);
  const double term_weight = observable(kind_).term(beat_).weight;
  Values pull(times.size() / (is_of_durations() ? 2 : 1));
  for_each_term(times, cells_.owned(), [&](const Reading& term) {
    if (term.held_out || is_set_aside(term)) return;
    const double slope = observation_ == Observation::cotangent
                             ? term.weight
                             : term.weight * (term.time + offset - term.observed) / total_weight;
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      pull[term.places[i]] += term_weight * slope * term.shares[i];
    }
  });
  return pull;
}

Values TimeLoss::weights_by_place(const Values& times, std::optional<double> offset) const {
  Values weights(times.size() / (is_of_durations() ? 2 : 1));
  for_each_term(times, cells_.owned(), [&](const Reading& term) {
    if (term.held_out || is_set_aside(term)) return;
    const double factor = offset ? term.time + *offset - term.observed : 1;
    for (std::size_t i = 0; i < term.places.size(); ++i) {
      const std::size_t place = term.places[i];
      if (!std::isnan(times[place])) weights[place] += factor * term.weight * term.shares[i];
    }
  });
  return weights;
}

Values TimeLoss::rerecorded(const Values& times,
                            const std::function<double(const Recorded&)>& record) const {
  Values map = observed_ == nullptr ? Values() : *observed_;
  std::vector<Centre> centres = listed_;
  for_each_term(times, cells_.owned(), [&](const Reading& term) {
    const bool listed = term.listed != nullptr;
    (listed ? centres[term.listed - listed_.data()].electrode.observed : map[term.places[0]]) =
        clock() + record({term.point, listed ? term.point : term.cell, term.weight, term.observed,
                          term.time});
  });
  if (!reads_ghosts()) return map;
  if (is_centred()) return Bytes::adopt(std::move(centres)).to_vector<double>();
  std::vector<Electrode> electrodes(centres.size());
  std::ranges::transform(centres, electrodes.begin(), &Centre::electrode);
  return Bytes::adopt(std::move(electrodes)).to_vector<double>();
}

}  // namespace adhex::model
