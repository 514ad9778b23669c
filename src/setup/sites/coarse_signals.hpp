// How far the signals of an activation of a CoarseHeart are from a recording.
//
// A node is taken to be excited at once, and to stay so. A lead then shows the sum of the weights
// of the nodes that are excited, so all that matters of an activation is that sum for each tick.
#pragma once

#include "model/observables/delay.hpp"
#include "model/observables/filter.hpp"
#include "setup/sites/travel_times.hpp"

namespace adhex::setup {

/// A number for each lead. Each has its own sums, so their bits are the same for any vector width.
struct LeadValues {
  using Four = float __attribute__((vector_size(16)));
  Four first{}, second{}, third{};

  static LeadValues of(const auto& value_of_lead) {
    std::array<float, CoarseHeart::most_leads> all{};
    for (std::size_t i = 0; i < all.size(); ++i) all[i] = static_cast<float>(value_of_lead(i));
    return std::bit_cast<LeadValues>(all);
  }
  std::array<float, CoarseHeart::most_leads> list() const {
    return std::bit_cast<std::array<float, CoarseHeart::most_leads>>(*this);
  }

  void operator+=(const LeadValues& other) { *this = *this + other; }
  void operator-=(const LeadValues& other) { *this = *this - other; }
  LeadValues operator+(const LeadValues& other) const {
    return {first + other.first, second + other.second, third + other.third};
  }
  LeadValues operator-(const LeadValues& other) const {
    return {first - other.first, second - other.second, third - other.third};
  }
  LeadValues operator*(const LeadValues& other) const {
    return {first * other.first, second * other.second, third * other.third};
  }
  LeadValues operator*(float factor) const {
    return {first * factor, second * factor, third * factor};
  }
};

/// For each tick, the weights of the nodes that are excited then. A site starts within the longest
/// travel time.
using Excitation = std::array<LeadValues, 2 * TravelTimes::longest + 2>;

/// The recording's time at a tick.
struct TickClock {
  double zero = 0;  ///< ms
  double tick = 0;  ///< ms

  double at(double ticks) const { return zero + tick * ticks; }
};

class CoarseSignals {
 public:
  /// `recording` has the heart's leads, and is not simulated. An upstroke is spread over `upstroke`
  /// ms, and a beat is over within `longest` ms of the recording's steepest part.
  CoarseSignals(const model::Waves& recording, const model::Filter& filter, double upstroke,
                double longest);

  /// The recording's time in the middle of its steep parts.
  double middle() const { return middle_; }
  /// Whether the recording changes at all.
  bool shows_anything() const { return std::isfinite(middle_) && size_ > 0; }

  /// The share of the recording's weighted sum of squares that the best positive gains leave. It is
  /// over 1 for signals that are upside down. `summed` is what sum_up() has made of an Excitation.
  double misfit(const Excitation& summed, const TickClock& clock) const;
  /// Sums it twice over the ticks. A lead's mean over a time is then a difference.
  static void sum_up(Excitation& excitation);

 private:
  /// The mean of a few of the recording's samples. Both are 0 where a lead has none.
  struct Column {
    LeadValues weighted;
    LeadValues weights;
  };

  void find_middle(const model::Waves& recording, std::size_t lag);
  void weigh_columns();
  void find_taps(const model::Filter& filter, double interval, std::size_t samples);

  std::vector<bool> is_chest_;
  double upstroke_;
  double middle_ = 0;
  double first_time_ = 0;
  double interval_ = 0;
  std::vector<Column> columns_;
  double size_ = 0;
  /// The filter's: the columns by which each delays, and its factor.
  std::vector<std::pair<int, float>> taps_;
};

}  // namespace adhex::setup
