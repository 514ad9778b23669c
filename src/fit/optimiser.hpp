// The optimiser, as ask and tell. It holds only scalars. Its vectors are registers: named owned
// vectors that stay with the blocks, which it changes by asking for FieldOps.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "fit/field_op.hpp"

namespace adhex::fit {

/// One fitted field, in logarithms. It multiplies the first guess of each of its targets.
struct Unknown {
  std::string name;                  ///< A parameter's name, or "scale".
  std::vector<std::string> targets;  ///< The parameters that it moves.
  /// Of the parameter itself, or of the factor for "scale".
  std::array<double, 2> bounds{};
  ADHEX_FIELDS(name, targets, bounds)
};

enum class Regulariser : std::uint8_t { smoothness, total_variation };

struct Settings {
  std::vector<Unknown> unknowns;
  int iterations = 50;
  Regulariser regulariser = Regulariser::smoothness;
  std::optional<double> weight;
  /// If not 0, the fitted factors are constant on each label of the input "regions", whose labels
  /// are 0 .. regions - 1.
  int regions = 0;
  ADHEX_FIELDS(unknowns, iterations, regulariser, weight, regions)
};

/// A fit's inputs hold each target's first guess under this name, always as a field.
inline std::string guess_name(const std::string& parameter) { return "guess_" + parameter; }

/// What a gradient evaluation found.
struct Evaluated {
  double misfit = 0;
  double rms = 0;                      ///< ms, weighted, over the observations in the loss.
  std::optional<double> held_out_rms;  ///< ms
  double unreached = 0;                ///< The share of observations that no front reached.
  ADHEX_FIELDS(misfit, rms, held_out_rms, unreached)
};

/// One line of a fit's history. Iteration 0 is the first guess.
struct Iteration {
  int number = 0;
  int evaluations = 0;  ///< So far.
  double loss = 0;      ///< With the regulariser.
  Evaluated evaluated;
  double gradient_norm = 0;
  double step = 0;
  ADHEX_FIELDS(number, evaluations, loss, evaluated, gradient_norm, step)
};

struct Request {
  enum class Then : std::uint8_t {
    tell_sums,  ///< Call tell() with the ops' sums, added over the blocks, in order.
    /// The ops have written each target's register. Evaluate, which writes the registers
    /// "grad_<target>", and call tell() with what it found.
    evaluate,
    /// The ops have written each target's register, and that is the result.
    finish,
  };
  std::vector<FieldOp> ops;
  Then then = Then::tell_sums;
};

/// Deterministic: equal answers give equal requests.
///
/// Whenever ask() says `evaluate` or `finish`, state() and the registers in kept() are all that is
/// needed to go on, beside the job's inputs: a restored optimiser asks the same request again. A
/// kept register is never written again, so each has a name of its own, such as "s.17".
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
  /// Why it finished, in a sentence for the user.
  virtual std::string verdict() const = 0;
};

/// A new optimiser, or with `state` a restored one.
std::unique_ptr<Optimiser> make_optimiser(const Settings& settings, const Grid& grid,
                                          const Bytes& state = {});

/// The most registers that a fit holds at once, for planning memory.
int most_registers(const Settings& settings);

}  // namespace adhex::fit
