// Checks and cuts one beat's stimuli and observations.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "model/problem.hpp"
#include "setup/cutters/cutting.hpp"
#include "setup/cutters/electrodes.hpp"
#include "setup/cutters/end_states.hpp"
#include "setup/cutters/recorded_signals.hpp"
#include "setup/cutters/recorded_times.hpp"
#include "setup/cutters/repolarisation.hpp"
#include "setup/cutters/time_numbers.hpp"
#include "setup/cutters/traces.hpp"

namespace adhex::setup {

class BeatCutter {
 public:
  /// Opens the beat's arrays, and places its electrodes. `problem` has its grid and partition.
  /// `mask` must outlive it.
  BeatCutter(const JobFile& file, int number, ArrayShelf& shelf, const model::Problem& problem,
             const std::optional<Field>& mask, const std::optional<LeadCutter>& leads, int threads);

  /// Before any block is cut: a sample of the times that would count in the loss.
  std::vector<TimedPoint> sample_times(const ForEachBlock& blocks) const;
  /// Likewise, the recorded signals that would.
  model::Waves fitted_signals(const TimeSpec& time) const;
  /// In a fit, counts the weights that are next to nothing as 0. It comes before all cutting.
  void drop_idle_weights(const ForEachBlock& blocks);
  /// Takes the stimuli of its BeatSpec and its signals' offset, also once they have been placed
  /// anew.
  void take_stimuli(ArrayShelf& shelf, const Grid& grid);

  void cut(const Block& block);
  /// The recorded times alone, as they would be with these spheres for its stimuli.
  void cut_times_paced_by(const std::vector<StimulusSpec>& spheres, const Block& block) const;

  /// Once all blocks are cut and the time step is known: the beat, if it is sound as a whole.
  model::Beat finish(const model::Problem& problem, Notes& notes) const;

  /// Recorded traces and signals are cut after all else, since their layout depends on the time
  /// step.
  bool has_traces() const { return traces_ || signals_; }
  void lay_traces(const model::Problem& problem, const TimeSpec& time, Notes& notes);
  void cut_traces(const Block& block) const;
  Spread traces() const { return traces_ ? traces_->recorded() : Spread(); }

  /// The recorded times that count in the loss.
  Spread times() const { return times_.fitted(); }

  /// Their number, with those that are held out or paced.
  std::uint64_t recorded_times() const {
    return times().count + times_.held_out() + times_.paced();
  }

  std::vector<TimedPoint> some_paced() const { return times_.some_paced(); }

  /// The usual distance between a fit's recorded points, in mm.
  double points_apart() const { return times_.apart(); }

  const PlacedElectrodes& electrodes() const { return electrodes_.placed; }
  const EndStateCutter& states() const { return states_; }
  const std::optional<RepolarisationCutter>& repolarisation() const { return repolarisation_; }
  const Moves& receiver_moves() const { return receiver_moves_; }
  std::uint64_t covered_cells(std::size_t stimulus) const {
    return sources_[stimulus].covered.total().count;
  }
  const std::string& observed_name() const { return observed_name_; }
  const TimeNumbers& time_numbers() const { return time_numbers_; }

 private:
  struct Source {
    model::Stimulus stimulus;
    std::optional<Field> region;
    ArrayPtr wavelet;
    bool is_fitted = false;  ///< Whether a fit has put it there.
    bool may_enter = false;
    Tally covered;
    Tally without_slack;
    std::array<Tally, 3> extent;  ///< Of a region's cells, in mm along each axis.
  };

  void take_receivers(ArrayShelf& shelf, const Grid& grid, const std::optional<Field>& mask);
  void take_electrodes(const FieldSpec& spec, ArrayShelf& shelf, const Partition& partition,
                       const std::optional<Field>& mask, int threads);
  /// For `verify`, which needs some loss to test.
  void take_own_cotangent(ArrayShelf& shelf, const Grid& grid);
  void cut_times(const Block& block, RecordedTimes& into) const;
  void cut_times(const Block& block, const PacedCells& paced, RecordedTimes& into) const;
  model::Stimulus settled(const StimulusSpec& spec, const Source& source,
                          const model::Problem& problem) const;
  void finish_times(model::Beat& beat, Notes& notes) const;

  const BeatSpec& spec_;
  const std::optional<Field>& mask_;
  int number_;
  model::Beat beat_;
  std::deque<Source> sources_;
  std::optional<Field> observed_;
  std::optional<Field> weights_;
  ElectrodesByBlock electrodes_;
  Moves receiver_moves_;
  std::optional<TraceCutter> traces_;
  std::optional<SignalCutter> signals_;
  std::optional<RepolarisationCutter> repolarisation_;
  EndStateCutter states_;
  std::string observed_name_;
  TimeNumbers time_numbers_;
  Notes notes_;
  RecordedTimes times_{beat_, number_, false};
};

}  // namespace adhex::setup
