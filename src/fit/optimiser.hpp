// The optimiser, as ask and tell. It holds only scalars. Its vectors are registers: named owned
// vectors that stay with the blocks, which it changes by asking for FieldOps.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "fit/field_op.hpp"
#include "fit/front.hpp"
#include "fit/reason.hpp"
#include "fit/settings.hpp"
#include "fit/unreached.hpp"

namespace adhex::fit {

/// Of the recorded repolarisation times and durations of all beats.
struct RepolarisationMisfit {
  double rms = 0;  ///< ms
  std::optional<double> held_out_rms;
  /// The deviation of the misfit's derivative by a delay of all of them, for each ms of noise.
  double pull = 0;
  double usual = 0;  ///< How long they are, in ms.
  ADHEX_FIELDS(rms, held_out_rms, pull, usual)
};

/// How a beat's signals were taken to have been recorded. Its members are as in a BeatOutcome.
struct Recorder {
  int beat = 0;
  double signal_offset = 0;
  model::Filter signal_filter;
  std::optional<double> chest_gain;
  ADHEX_FIELDS(beat, signal_offset, signal_filter, chest_gain)
};

/// What a gradient evaluation found.
struct Evaluated {
  double misfit = 0;
  /// Weighted, over the recorded times in the loss, in ms. With no activation times, it is
  /// that of the repolarisation, or else the traces', or else the signals'.
  double rms = 0;
  std::optional<double> held_out_rms;
  double unreached = 0;             ///< The share of observations that no front reached.
  std::optional<double> trace_rms;  ///< Relative.
  std::optional<double> held_out_trace_rms;
  /// Set if other points were set aside than at the last accepted iteration: the misfit without
  /// that iteration's, which alone can be compared with its misfit. See also OffsetGap.
  std::optional<double> misfit_as_before;
  double count = 0;   ///< How many recorded points of equal weight the fitted ones are worth.
  double spread = 0;  ///< The deviation of their times, in ms.
  /// The greatest of any beat between its residuals and their neighbours', beyond chance.
  double correlation = 0;
  /// The deviation of the misfit's derivative by a number, if the traces' residuals were pure
  /// noise: by the logarithm of their size, and by that of their speed.
  double pull_on_size = 0;
  double pull_on_speed = 0;
  std::vector<Front> fronts;         ///< By beat. In a history, only the last row has them.
  std::optional<double> signal_rms;  ///< Relative.
  std::optional<double> held_out_signal_rms;
  std::optional<RepolarisationMisfit> repolarisation;
  UnreachedPart of_unreached;
  bool has_unexplained_patch = false;  ///< In any beat: see patches.hpp.
  std::vector<Recorder> recorders;  ///< Of the beats with recorded signals. They go as `fronts` do.
  /// How many of the smoothed signals' residuals are independent. It is never written.
  double independent_signal_values = 0;
  ADHEX_FIELDS(misfit, rms, held_out_rms, unreached, trace_rms, held_out_trace_rms,
               misfit_as_before, count, spread, correlation, pull_on_size, pull_on_speed, fronts,
               signal_rms, held_out_signal_rms, repolarisation, of_unreached, has_unexplained_patch,
               recorders)
  std::uint32_t unwritten_fields() const {
    if (!recorders.empty()) return 0;
    if (has_unexplained_patch) return 1;
    if (of_unreached.misfit != 0) return 2;
    if (repolarisation) return 3;
    if (signal_rms) return 4;
    return !fronts.empty() ? 6 : (pull_on_size > 0 ? 7 : 9);
  }

  /// The part of a loss with this misfit that has a slope, by which steps and gains are measured.
  double movable(double loss) const {
    return loss > of_unreached.misfit ? loss - of_unreached.misfit : loss;
  }
};

/// What a descent moves, in a fit that makes several. See recovery_searches.hpp.
enum class Subject : std::uint8_t { everything, sketch, conduction, recovery, contrast, result };

/// One line of a fit's history. Iteration 0 is the first guess.
struct Iteration {
  int number = 0;
  int evaluations = 0;  ///< So far.
  double loss = 0;      ///< With the regulariser.
  Evaluated evaluated;
  double gradient_norm = 0;
  double step = 0;
  double weight = 0;    ///< The regulariser's, on the first unknown that is no fibre, if any.
  double on_bound = 0;  ///< The share of cells, for the unknown that has most.
  int coarse_evaluations = 0;  ///< So far. They are not among `evaluations`.
  bool has_gradient = true;    ///< If not, only a forward run judged it.
  /// Their numbers: see model/sources.hpp. In a history, only the last row has them.
  Values sources;
  std::set<int>
      inside;  ///< The InsideBeats of its search (see starts.hpp), also only in the last row.
  double smoothing = 0;  ///< Its Request::least_smoothing.
  Subject subject = Subject::everything;
  ADHEX_FIELDS(number, evaluations, loss, evaluated, gradient_norm, step, weight, on_bound,
               coarse_evaluations, has_gradient, sources, inside, smoothing, subject)
  std::uint32_t unwritten_fields() const {
    if (subject != Subject::everything) return 0;
    return smoothing > 0 ? 1 : inside.empty() ? 3 : 2;
  }

  double movable_loss() const { return evaluated.movable(loss); }
};

/// A history is in every save's record, which has no room for the sources and the fronts of
/// every row.
void forget_earlier_sources(std::vector<Iteration>& history);

/// How an evaluation takes the recorded repolarisation.
enum class RepolarisationUse : std::uint8_t {
  as_recorded,
  left_out,
  to_be_sharpened,  ///< As recorded. What the run leaves of each point is then added to a copy.
  sharpened,        ///< That copy.
};

struct Request {
  enum class Then : std::uint8_t {
    tell_sums,  ///< Call tell() with the ops' sums, added over the blocks, in order.
    /// The ops have written each target's register. Evaluate, which writes the registers
    /// "grad_<target>", and call tell() with what it found.
    evaluate,
    /// The ops have written each target's register, and that is the result.
    finish,
    run,   ///< As `evaluate`, but with no gradient.
    done,  ///< The last run is the result.
    /// As `evaluate`, on the coarse grid. Tell only its misfit, its fronts, and as the count the
    /// share of the recordings' weight that it has.
    evaluate_coarse,
  };
  std::vector<FieldOp> ops;
  Then then = Then::tell_sums;
  /// Before the ops: these on the coarse grid, and then the interpolation of its registers of these
  /// names to the job's.
  std::vector<FieldOp> coarse_ops;
  std::vector<std::string> prolonged;
  /// For `evaluate_coarse`: whose recordings it uses, and whether it first makes them from the last
  /// run. Nothing can be restored to a request that does.
  int pass = 0;
  bool anchors = false;
  double least_smoothing = 0;  ///< ms. For `evaluate`: signals are smoothed by at least so much.
  bool may_be_last = false;    ///< For `run`. Only such a one is followed by `done`.
  RepolarisationUse repolarisation = RepolarisationUse::as_recorded;

  bool evaluates() const {
    return then == Then::evaluate || then == Then::run || then == Then::evaluate_coarse;
  }
};

/// What the history of several descents does not tell.
struct Course {
  bool ended_early = false;       ///< As in error_bars.hpp, of any descent.
  int conducting_iterations = 0;  ///< Those up to the last that could change a front.
  bool shows_level = false;       ///< See level_scan.hpp.
};

/// Deterministic: equal answers give equal requests.
///
/// Whenever ask() evaluates or says `finish`, state() and the registers in kept() are all that is
/// needed to go on, beside the job's inputs: a restored optimiser asks the same request again. A
/// kept register is never written again, so each has a name of its own, such as "point.sigma_l.17".
class Optimiser {
 public:
  virtual ~Optimiser() = default;
  virtual Request ask() const = 0;
  virtual void tell(const std::vector<double>& sums) = 0;
  virtual void tell(const Evaluated& evaluated) = 0;

  virtual Bytes state() const = 0;
  virtual std::vector<std::string> kept() const = 0;
  /// The kept register with a target's value at the last accepted iteration, or its guess.
  virtual std::string accepted(const std::string& target) const = 0;

  /// Makes the next request `finish`, at the last accepted iteration. Call it only where state()
  /// may be called.
  virtual void stop() = 0;
  virtual const std::vector<Iteration>& history() const = 0;
  /// So far, with those of an iteration that is still under way.
  virtual int coarse_evaluations() const { return 0; }
  virtual Reason reason() const = 0;
  /// Whether it finished at a minimum.
  virtual bool converged() const = 0;
  /// Whether it has had to reject several steps because they lost a front.
  virtual bool was_held_back() const = 0;
  /// Nothing if it made only one search.
  virtual std::optional<Course> course() const { return std::nullopt; }
  /// Whether no bit has flipped in its copy of the settings.
  virtual bool has_its_settings() const = 0;
};

/// A new optimiser, or with `state` a restored one. `settings` are those of a valid job.
std::unique_ptr<Optimiser> make_optimiser(const Settings& settings, const Bytes& state = {});

/// The most registers that a fit holds at once, for planning memory.
int most_registers(const Settings& settings);

}  // namespace adhex::fit
