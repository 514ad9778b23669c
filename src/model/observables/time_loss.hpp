// One block's share of the loss on a beat's activation times, or on its repolarisation times. All
// offsets and recorded times here count from Beat::clock.
//
// If durations were recorded, `times` are the repolarisation times and then the activation times.
// The pull is on the first of those, and neither the offset nor the clock applies.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/parity.hpp"
#include "model/band/arrivals.hpp"
#include "model/observables/observable.hpp"

namespace adhex::model {

class TimeLoss final : public Loss {
 public:
  /// `inputs` must outlive it. Throws a bad-input Failure if they do not fit the block.
  TimeLoss(const Problem& problem, int beat, const Cells& cells, const Fields& inputs,
           Output kind = Output::times);

  bool reads_ghosts() const override {
    return is_centred() || observation_ == Observation::electrodes;
  }
  const Beat& beat() const { return beat_; }
  Output kind() const { return kind_; }
  bool has_a_point_for_each_cell() const { return !reads_ghosts() && pixels_ == nullptr; }
  /// What it adds to the simulated times.
  double offset_in(const Alignment& alignment) const { return is_shifted() ? alignment.offset : 0; }
  LossSums sums(const Values& times, const Alignment& alignment) const override;
  Values pull(const Values& times, const Alignment& alignment, double total_weight) const override;

  /// The sums and the pull leave these out from now on, unless they are held out. They are sorted
  /// values of Residual::point.
  void set_aside(std::vector<std::uint64_t> points) { set_aside_ = std::move(points); }

  /// Of the recorded points in `box`, those set aside included. Each pixel has its cells in it.
  std::vector<Residual> residuals(const Values& times, double offset, const Box& box) const;

  /// The weight of the fitted points that reads each place, laid out as a pull is. With an
  /// `offset`, each point's is multiplied by its residual.
  Values weights_by_place(const Values& times, std::optional<double> offset) const;

  /// The Residual::point of each one with a weight, sorted.
  std::vector<std::uint64_t> weighed_points(const Values& times) const;

  /// Adds the points that the sums count.
  void add_points(const Values& times, double offset, Arrivals& arrivals) const;

  /// A recorded time: an electrode's, a Centre's, or that of one cell of a map.
  struct Recorded {
    std::uint64_t point;  ///< As in a Residual.
    std::uint64_t place;  ///< The same, but each cell of a pixel has its own.
    double weight;
    double observed;
    double simulated;
  };
  /// The input that has the recording, with record() in place of each recorded time, in a fixed
  /// order.
  Values rerecorded(const Values& times,
                    const std::function<double(const Recorded&)>& record) const;

 private:
  struct Reading;
  template <class Visit>
  void for_each_term(const Values& times, const Box& box, Visit visit) const;
  bool is_centred() const { return kind_ == Output::times && beat_.centred(); }
  bool is_of_durations() const { return kind_ != Output::times && beat_.has_recorded_durations(); }
  bool is_shifted() const { return observation_ != Observation::cotangent && !is_of_durations(); }
  double clock() const { return is_shifted() ? beat_.clock : 0; }
  double shifted(const Reading& term, double offset) const;
  bool is_set_aside(const Reading& term) const;
  std::uint64_t pixel_at(const Index& cell, std::size_t place) const;

  const Beat& beat_;
  const Cells& cells_;
  const Problem& problem_;
  Output kind_;
  Observation observation_;
  const Values* observed_ = nullptr;
  const Values* weights_ = nullptr;
  const Values* pixels_ = nullptr;
  std::vector<Centre> listed_;  ///< An electrode's `pixel` is its number.
  Parity listed_parity_ = 0;
  std::vector<std::uint64_t> set_aside_;
};

}  // namespace adhex::model
