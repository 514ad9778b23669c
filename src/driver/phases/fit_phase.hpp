// A phase of a fit. Its saved state is a struct in saves/fit_state.hpp, and FitLoop runs it.
//
// A phase works in steps. A step may begin just after the last one or in a new epoch, and can't
// tell which. So it may rely only on its saved state, its kept_registers() and its stand_ins(). It
// must not change that state before an evaluation, whose own saves have it too.
#pragma once

#include <memory>

#include "driver/phases/fit.hpp"

namespace adhex::driver {

class Search;

/// The parts of a fit, as its progress shows them.
enum class Part : std::uint8_t {
  search,
  signals,
  sites,
  probes,
  rating,
  checks,
  window,
  error_bars,
  frames,
  result
};

enum class Saving : std::uint8_t {
  never,
  if_idle,  ///< For a step that is too short to wait for the save before it.
  if_due,   ///< The same, and only once Fit::is_save_due.
  always,   ///< A step with an evaluation needs this.
};

class FitPhase {
 public:
  explicit FitPhase(Fit& fit) : fit_(fit) {}
  FitPhase(const FitPhase&) = delete;
  FitPhase& operator=(const FitPhase&) = delete;
  virtual ~FitPhase() = default;

  /// One step. The last calls Fit::become().
  virtual Routine run() = 0;
  /// Of the next step, beside those of the fit's Ending and of the phase's search.
  virtual sweep::Names kept_registers() const { return {}; }
  virtual Part part() const = 0;
  /// How much of that part is done. `run` is the finished share of the last evaluation.
  virtual double fraction(double /*run*/) const { return 0; }

  /// The search that it runs, if any. That decides which of its steps are saved.
  virtual const Search* search() const { return nullptr; }
  /// Whether the fit is saved before the next step.
  virtual Saving saving() const;
  /// Whether the next evaluation has a reverse pass.
  virtual bool reverses() const;
  /// Unless it says otherwise, those of its search's start, or else of the Ending's.
  virtual StandIns stand_ins() const;
  /// Makes the grid of the coarse registers that it has kept, in a new epoch.
  virtual Routine make_coarse_blocks() { return fit_.coarse.make(); }

  /// What users are shown of the fit so far: the best history, and the register with each field.
  struct Preview {
    std::vector<fit::Iteration> history;
    std::function<std::string(const std::string&)> register_of;
  };
  virtual Preview preview() const;

 protected:
  /// For a save that the fit can do without, and that might take the room of its result.
  Saving if_room(Saving wanted) const { return fit_.lacks_room ? Saving::never : wanted; }

  Fit& fit_;
};

/// Each keeps the reference to its state.
using PhasePointer = std::unique_ptr<FitPhase>;
PhasePointer make_phase(Fit& fit, saves::Starting& saved);
PhasePointer make_phase(Fit& fit, saves::Searching& saved);
PhasePointer make_phase(Fit& fit, saves::TryingSignals& saved);
PhasePointer make_phase(Fit& fit, saves::SuspectingSites& saved);
PhasePointer make_phase(Fit& fit, saves::HalvingSites& saved);
PhasePointer make_phase(Fit& fit, saves::DoublingSites& saved);
PhasePointer make_phase(Fit& fit, saves::Probing& saved);
PhasePointer make_phase(Fit& fit, saves::Rating& saved);
PhasePointer make_phase(Fit& fit, saves::Checking& saved);
PhasePointer make_phase(Fit& fit, saves::DoubtingWalls& saved);
PhasePointer make_phase(Fit& fit, saves::TryingWindow& saved);
PhasePointer make_phase(Fit& fit, saves::PlantingMember& saved);
PhasePointer make_phase(Fit& fit, saves::FittingMember& saved);
PhasePointer make_phase(Fit& fit, saves::Filming& saved);
PhasePointer make_phase(Fit& fit, saves::Finishing& saved);

// These choose the phase that follows the searches from all starts, the rating, the checks, the
// trial of a window, and the error bars.
Routine begin_signal_trial(Fit& fit);
void begin_checks(Fit& fit);
Routine end_checks(Fit& fit);
Routine begin_error_bars(Fit& fit);
void begin_result(Fit& fit, bool has_error_bars);

}  // namespace adhex::driver
