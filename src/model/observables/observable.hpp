// A kind of output, such as activation times: how a block samples it, its term of the loss, and the
// transposes of both. The sweep and the driver treat all kinds alike.
//
//   the stepper's samples --Sampler--> values --Loss--> sums --> the term
//   the stepper's seeds  <--Sampler--  pull  <--Loss--
//
// A pull is the loss's derivative by the values. A new kind needs its name in sums.hpp, an
// Observable in this folder, and a stepper that gives its samples.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "model/equation.hpp"
#include "model/observables/sums.hpp"
#include "model/residual.hpp"

namespace adhex::model {

/// Turns one block's samples of one beat into a vector of values.
class Sampler {
 public:
  virtual ~Sampler() = default;

  virtual std::size_t size() const = 0;
  /// `samples` are those of all kinds, here and below.
  virtual Values values(std::span<const Sample> samples) const = 0;
  /// Writes the change of the values, if the samples change by `tangents`. It is 0 before.
  virtual void tangent(std::span<const Sample> samples, std::span<const Sample> tangents,
                       std::span<double> change) const = 0;
  /// The transpose of tangent(). It writes the seed in the place of each of its samples.
  virtual void seed(std::span<const Sample> samples, std::span<const double> pull,
                    std::span<Sample> seeds) const = 0;
  /// Adds to the sums that count cells.
  virtual void count(std::span<const Sample> /*samples*/, LossSums& /*sums*/) const {}
};

/// One block's share of one term of a beat's loss. It is zero if nothing was recorded.
class Loss {
 public:
  virtual ~Loss() = default;

  /// If so, values and pulls are padded vectors.
  virtual bool reads_ghosts() const { return false; }
  /// They lack Term::weight.
  virtual LossSums sums(const Values& values, const Alignment& alignment) const = 0;
  /// `total_weight` is the LossSums::weight of all blocks.
  virtual Values pull(const Values& values, const Alignment& alignment,
                      double total_weight) const = 0;
  /// Visits the recorded values of waveforms.
  virtual void for_each_value(const Values& /*values*/, const Alignment& /*alignment*/,
                              const std::function<void(const TraceValue&)>& /*visit*/) const {}
};

/// The term's own gain, or the one that it fits. `sums` are those of all blocks, with any gain.
double gain_of(const Term& term, const LossSums& sums);
/// Without its weight.
double misfit_of(const Term& term, const LossSums& sums);

/// The shape of an output that does not lie on the grid, and of its recording.
struct Table {
  int rows = 0;
  int columns = 0;
  int stride = 1;    ///< The steps from one column to the next.
  int thinning = 1;  ///< As in Signals.

  /// As a result has it.
  Table thinned() const { return {rows, (columns + thinning - 1) / thinning, stride * thinning}; }
  std::size_t size() const { return static_cast<std::size_t>(rows) * columns; }
};

class Observable {
 public:
  struct Traits {
    Output kind;
    bool has_gaps = false;  ///< Whether NaN is a sound value.
    /// Whether a Sampler's values are only the block's share of totals over all blocks. The output
    /// is then a table that one block holds. Such kinds come last.
    bool is_summed = false;
    bool is_sampled = true;  ///< If not, the pass itself writes its outputs.
  };

  explicit Observable(Traits traits) : traits_(traits) {}
  virtual ~Observable() = default;

  Output kind() const { return traits_.kind; }
  const Traits& traits() const { return traits_; }

  virtual bool is_in(const Beat& beat) const = 0;
  virtual Term term(const Beat& beat) const = 0;
  /// Of its only output. It is empty for a kind that has several.
  virtual std::string output_name(int beat) const = 0;
  virtual std::vector<std::string> output_names(const Beat& /*beat*/, int number) const {
    return {output_name(number)};
  }
  /// The outputs that its loss reads, one after another in one vector.
  virtual std::vector<std::string> compared_names(const Beat& beat, int number) const {
    return output_names(beat, number);
  }
  /// The earlier kind from whose values its loss counts its own, if any. That kind's values then
  /// get the opposite of its pull.
  virtual std::optional<Output> origin(const Beat& /*beat*/) const { return std::nullopt; }
  /// The inputs that its loss may read. The first has the recorded values, or the cotangent.
  virtual std::vector<std::string> input_names(const Beat& beat, int number) const = 0;

  /// Nothing if it has a value for each cell.
  virtual std::optional<Table> table(const Problem& /*problem*/, const Beat& /*beat*/) const {
    return std::nullopt;
  }
  /// The rows of that table which a block holds, in order.
  virtual std::vector<int> rows_in(const Problem& /*problem*/, const Beat& /*beat*/,
                                   const Box& /*owned*/) const {
    return {};
  }

  /// All arguments must outlive the result.
  virtual std::unique_ptr<Sampler> sampler(const Problem& problem, int beat,
                                           const Cells& cells) const = 0;
  /// Of a kind that is summed: its output from the totals, and the transpose of that.
  virtual Values from_totals(const Problem& /*problem*/, const Values& totals) const {
    return totals;
  }
  virtual Values to_totals(const Problem& /*problem*/, const Values& pull) const { return pull; }
  /// Throws a bad-input Failure if the inputs do not fit the block.
  virtual std::unique_ptr<Loss> loss(const Problem& problem, int beat, const Cells& cells,
                                     const Fields& inputs) const = 0;

 private:
  Traits traits_;
};

const Observable& activation_observable();
const Observable& traces_observable();
const Observable& signals_observable();
const Observable& repolarisation_observable();
const Observable& states_observable();

const Observable& observable(Output kind);
/// Those that the beat yields, in the order of all_outputs.
std::vector<std::reference_wrapper<const Observable>> observables_of(const Beat& beat);

/// Whether the beat has any term of the loss.
bool is_observed(const Beat& beat);

/// Throws a bad-input Failure if there is none of this name.
const Values& input_named(const Fields& inputs, const std::string& name);

}  // namespace adhex::model
