// Each state after a beat's last step. They come from no samples: sweep/beat_ends.hpp reads them
// from the block's state, and starts the adjoint from their pull.
#include "model/observables/names.hpp"
#include "model/observables/observable.hpp"

namespace adhex::model {
namespace {

std::vector<std::string> weighed_states(const Beat& beat) {
  return beat.states ? beat.states->weighed : std::vector<std::string>();
}

/// It only keeps room in a readout for the states that have a cotangent.
class StateRoom final : public Sampler {
 public:
  explicit StateRoom(std::size_t size) : size_(size) {}

  std::size_t size() const override { return size_; }
  Values values(std::span<const Sample> /*samples*/) const override { return {}; }
  void tangent(std::span<const Sample> /*samples*/, std::span<const Sample> /*tangents*/,
               std::span<double> /*change*/) const override {}
  void seed(std::span<const Sample> /*samples*/, std::span<const double> /*pull*/,
            std::span<Sample> /*seeds*/) const override {}

 private:
  std::size_t size_;
};

class StateLoss final : public Loss {
 public:
  StateLoss(const std::vector<std::string>& names, const Fields& inputs) {
    for (const std::string& name : names) cotangents_.push_back(&input_named(inputs, name));
  }

  LossSums sums(const Values& values, const Alignment& /*alignment*/) const override {
    LossSums sums;
    auto value = values.begin();
    for (const Values* cotangent : cotangents_) {
      for (const double factor : *cotangent) sums.residual.add(factor * *value++);
    }
    return sums;
  }

  Values pull(const Values& values, const Alignment& /*alignment*/,
              double /*total_weight*/) const override {
    Values pull;
    pull.reserve(values.size());
    for (const Values* cotangent : cotangents_)
      pull.insert(pull.end(), cotangent->begin(), cotangent->end());
    return pull;
  }

 private:
  std::vector<const Values*> cotangents_;
};

class FinalStates final : public Observable {
 public:
  FinalStates() : Observable({.kind = Output::states, .is_sampled = false}) {}

  bool is_in(const Beat& beat) const override {
    return beat.states && !beat.states->written.empty();
  }

  Term term(const Beat& beat) const override {
    return {weighed_states(beat).empty() ? Observation::none : Observation::cotangent};
  }

  std::string output_name(int /*beat*/) const override { return {}; }

  std::vector<std::string> output_names(const Beat& beat, int number) const override {
    return names_of_states(final_name, beat.states.value().written, number);
  }

  std::vector<std::string> compared_names(const Beat& beat, int number) const override {
    return names_of_states(final_name, weighed_states(beat), number);
  }

  std::vector<std::string> input_names(const Beat& beat, int number) const override {
    return names_of_states(final_cotangent_name, weighed_states(beat), number);
  }

  std::unique_ptr<Sampler> sampler(const Problem& problem, int beat,
                                   const Cells& cells) const override {
    return std::make_unique<StateRoom>(weighed_states(problem.beats[beat]).size() *
                                       cells.owned_count());
  }

  std::unique_ptr<Loss> loss(const Problem& problem, int beat, const Cells& /*cells*/,
                             const Fields& inputs) const override {
    return std::make_unique<StateLoss>(input_names(problem.beats[beat], beat), inputs);
  }
};

}  // namespace

const Observable& states_observable() {
  static const FinalStates kind;
  return kind;
}

}  // namespace adhex::model
