// What the sweep asks of an equation's kernel. See equation.hpp for how they share a round.
#pragma once

#include "model/band/grazes.hpp"
#include "model/block_state.hpp"
#include "model/equation.hpp"
#include "model/guarded.hpp"
#include "model/tape.hpp"

namespace adhex::model {

enum class Taped : bool { no, yes };

/// A frame while it is taken: the first state of the owned cells, before a step.
struct Exposure {
  int step = 0;
  Values voltage;     ///< An owned vector, which is zero at first.
  Parity parity = 0;  ///< A running one.
};

/// One block's time stepping. One thread calls it at a time, with subnormals flushed. It may hand
/// parts of a round to that thread's helpers: see base/pipeline.hpp.
class Stepper {
 public:
  virtual ~Stepper() = default;

  /// What it steps, and where it records. Both stay in place.
  virtual BlockState& state() = 0;
  virtual Tape& tape() = 0;

  /// Whether to hold less and compute more, which changes no bit. It is off at first, since on a
  /// few threads a lean gradient takes 1.4 times as long: see journal/lean-kernel.md. Turn it on
  /// where memory is short. A change is also a tape().reserve(0).
  virtual void set_lean(bool /*lean*/) {}

  /// `padded` has each parameter that is a field, and each stimulus's region.
  virtual void set_parameters(const Fields& padded) = 0;
  /// For a problem that sleeps: a parameter of the tissue, by its place and within rounding. It is
  /// a padded vector, or one value. Fibres may have any length and sign.
  virtual Values tissue(int /*parameter*/) const { return {}; }
  /// The owned vectors of the problem's lead fields, if it has any. They must stay in place.
  virtual void set_lead_fields(std::span<const std::span<const double>> fields) {
    ADHEX_CHECK(fields.empty());
  }

  /// From now on only the mask's awake cells take part, or all if it is null, as at first. It must
  /// stay in place. It is null unless the problem sleeps, and changes only between beats.
  ///
  /// Only the values of awake cells mean anything. The caller writes a tile's state when it wakes,
  /// and that of awake ghosts; any other may be left from anywhere, NaN too. A tile's tangent is
  /// zero when it wakes, and its adjoint when the reverse pass first meets it. fold() and the
  /// accumulators may leave out tiles that have not been awake since the last fold:
  virtual void set_mask(const band::Mask* mask) { ADHEX_CHECK(mask == nullptr); }
  /// For a problem that sleeps: see Departure in band/rule.hpp.
  virtual double departure(const Box& /*cells*/, double /*rest*/) const { return 0; }
  /// While there is a mask, the voltage is rounded to so many of its usual grains: see grain.hpp.
  virtual void scale_grain(double /*factor*/) {}
  /// Whether an owned cell has grazed the threshold, in a round with samples, since the last call
  /// of watch_for_grazes().
  virtual bool has_grazed() const { return false; }
  virtual void watch_for_grazes(NearThreshold /*near*/) {}

  /// With no mask, a stepper may still leave out cells that can change no bit of a beat's results.
  /// If it does, it tells how many simulated, owned cells a step of the chosen beat computes.
  virtual void choose_beat(int /*beat*/) {}
  virtual std::optional<std::uint64_t> awake_cells(int /*step*/) const { return std::nullopt; }

  /// Sets the initial state and the beat's stimuli. `sampled` are the samples that earlier steps
  /// gave, when a saved run goes on.
  virtual void start(int beat, std::span<const Sample> sampled) = 0;

  /// Takes the state, with filled ghosts, through one round. If it is taped, records what
  /// reverse() needs. Appends to `samples`, sorted by (step, cell), the owned cells that cross the
  /// threshold for the first time or repolarise, every receiver and every electrode. A
  /// recomputation passes no `samples`.
  virtual void advance(Round round, Taped taped, std::vector<Sample>* samples) = 0;
  /// Has the next advance() fill these, whose steps lie within its round or at its ends.
  virtual void expose(std::span<Exposure> frames) { ADHEX_CHECK(frames.empty()); }
  /// Electrodes' samples are computed a few steps' at a time, and are 0 until then. This computes
  /// all that are left, as the last round does. No bit depends on when it is called.
  virtual void complete_samples(std::span<Sample> /*samples*/) {}
  /// How that has changed the parity of samples that were listed before, since this was last asked.
  virtual Parity take_completions() { return 0; }

  /// Zeroes the tangent. `padded_direction` has the change of each differentiated parameter, and
  /// may have that of the sources' numbers.
  virtual void start_tangent(const Fields& padded_direction) = 0;

  /// advance() for the state and its tangent together. `tangents` grows in step with `samples`.
  virtual void advance_tangent(Round round, std::vector<Sample>& samples,
                               std::vector<Sample>& tangents) = 0;

  /// From the next start_adjoint() on, a wide adjoint keeps no rounding errors.
  virtual void set_plain_adjoint(bool plain) { ADHEX_CHECK(!plain); }

  /// Zeroes the adjoint and the gradient's accumulators.
  virtual void start_adjoint() = 0;
  /// An owned vector of what each cell's adjoint is scaled by. Beats with EndStates need it.
  virtual Values adjoint_factors() const { return {}; }
  /// After that: all of the beat's seeds, which stay in place. A stepper may work ahead on them.
  virtual void preview_seeds(std::span<const Sample> /*seeds*/) {}

  /// Takes the adjoint, with zero ghosts, from the end of a recorded round to its start, and adds
  /// to the accumulators. `seeds` are those of this round's steps, sorted by (step, cell). The
  /// state is left alone. The round leaves the tape. Throws halo::Corrupted if its record has
  /// changed there.
  virtual void reverse(Round round, std::span<const Sample> seeds) = 0;

  /// Adds the accumulators' part of each differentiated parameter's gradient to its padded vector,
  /// which is filed under the parameter's name, and zeroes them. With a wide adjoint they keep
  /// what the addition rounds away. Returns the change of those vectors' parity.
  virtual Parity fold(Fields& padded_gradient) = 0;

  /// The accumulators between two folds, in a layout that no vector width changes.
  virtual Values accumulators() const = 0;
  virtual void set_accumulators(const Values& values) = 0;

  /// The sums over the beat's reversed steps from which source_gradient() follows. No fold changes
  /// them, and no vector width their layout.
  virtual std::span<const double> source_sums() const { return {}; }
  virtual void set_source_sums(const Values& sums) { ADHEX_CHECK(sums.empty()); }
  /// After a beat's last reverse(): the block's part of the gradient by all sources' numbers.
  virtual Values source_gradient() const { return {}; }

  /// The cells whose update one step computes for the owned box, empty lanes of vectors included.
  virtual std::uint64_t computed_cells() const = 0;

  /// Between two rounds of a beat: the arrays on which a forward pass depends, and once
  /// start_tangent() or start_adjoint() has been called, the further ones of that pass. A start, or
  /// new parameters, hide a flip in the arrays that they overwrite.
  virtual std::vector<Guarded> guarded() const = 0;
  virtual std::vector<Guarded> guarded_in_tangent() const = 0;
  virtual std::vector<Guarded> guarded_in_reverse() const = 0;
};

}  // namespace adhex::model
