#include "model/observables/observable.hpp"

#include "base/error.hpp"

namespace adhex::model {

double gain_of(const Term& term, const LossSums& sums) {
  const double square = sums.simulated_square.value();
  return term.fit_gain && std::isnormal(square) ? sums.product.value() / square : term.gain;
}

double misfit_of(const Term& term, const LossSums& sums) {
  if (term.observation == Observation::cotangent) return sums.residual.value();
  const double total = sums.weight.value();
  return total > 0 ? sums.square.value() / total / 2 : 0;
}

const Observable& observable(Output kind) {
  static const ByOutput<const Observable*> all{&activation_observable(), &traces_observable(),
                                               &signals_observable(), &repolarisation_observable(),
                                               &states_observable()};
  return *all[kind];
}

std::vector<std::reference_wrapper<const Observable>> observables_of(const Beat& beat) {
  std::vector<std::reference_wrapper<const Observable>> found;
  for (const Output kind : all_outputs) {
    if (observable(kind).is_in(beat)) found.emplace_back(observable(kind));
  }
  return found;
}

bool is_observed(const Beat& beat) {
  return std::ranges::any_of(observables_of(beat), [&](const Observable& yielded) {
    return yielded.term(beat).observation != Observation::none;
  });
}

const Values& input_named(const Fields& inputs, const std::string& name) {
  const auto found = inputs.find(name);
  if (found == inputs.end()) bad_input("the job lacks the input {}", name);
  return found->second;
}

}  // namespace adhex::model
