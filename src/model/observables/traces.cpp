// Traces: the first state at each receiver, before each step. A stepper reads and seeds them
// through model/receivers.hpp.
#include "model/observables/by_sample.hpp"
#include "model/observables/waveform_loss.hpp"
#include "model/readout.hpp"
#include "model/receivers.hpp"

namespace adhex::model {
namespace {

class Traces final : public Observable {
 public:
  Traces() : Observable({.kind = Output::traces}) {}

  bool is_in(const Beat& beat) const override { return beat.traced(); }
  Term term(const Beat& beat) const override {
    return {beat.of_traces(), beat.trace_weight, beat.gain, beat.fit_gain};
  }
  std::string output_name(int beat) const override { return traces_name(beat); }
  std::vector<std::string> input_names(const Beat& beat, int number) const override {
    return {observed_traces_name(beat, number)};
  }

  std::optional<Table> table(const Problem& problem, const Beat& beat) const override {
    return Table{static_cast<int>(beat.receivers.size()), problem.steps};
  }
  std::vector<int> rows_in(const Problem& /*problem*/, const Beat& beat,
                           const Box& owned) const override {
    return receivers_in(beat, owned);
  }

  std::unique_ptr<Sampler> sampler(const Problem& problem, int number,
                                   const Cells& cells) const override {
    const Beat& beat = problem.beats[number];
    const Table own{static_cast<int>(receivers_in(beat, cells.owned()).size()), problem.steps};
    return std::make_unique<TableSampler>(first_receiver_sample(beat, cells), own);
  }
  std::unique_ptr<Loss> loss(const Problem& problem, int beat, const Cells& cells,
                             const Fields& inputs) const override {
    return std::make_unique<WaveformLoss>(*this, problem, beat, cells, inputs);
  }
};

}  // namespace

const Observable& traces_observable() {
  static const Traces kind;
  return kind;
}

}  // namespace adhex::model
