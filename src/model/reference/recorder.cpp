#include "model/reference/recorder.hpp"

#include "model/interpolation.hpp"

namespace adhex::model::reference {

Recorder::Recorder(const Problem& problem, const Beat& beat, const Cells& cells,
                   const EquationInfo& info)
    : steps_(problem.steps), traces_(beat.receivers.size() * steps_) {
  for (const Receiver& receiver : beat.receivers) {
    Terms& terms = receivers_.emplace_back();
    for (const auto& [unwrapped, share] : shares_of(receiver, info.radius)) {
      const Index cell = problem.grid.wrap(unwrapped);
      if (cells.simulated(cell))
        terms.emplace_back(cells.owned_index(cell) * info.states.size(), share);
    }
  }
}

void Recorder::read(int step, const State& state) {
  for (std::size_t r = 0; r < receivers_.size(); ++r) {
    for (const auto& [at, share] : receivers_[r]) traces_[r * steps_ + step] += share * state[at];
  }
}

template <class Number>
void Recorder::seed(int step, const Values& by_trace, std::vector<Number>& adjoint) const {
  for (std::size_t r = 0; r < receivers_.size(); ++r) {
    for (const auto& [at, share] : receivers_[r])
      adjoint[at] += share * by_trace[r * steps_ + step];
  }
}

template void Recorder::seed(int, const Values&, Values&) const;
template void Recorder::seed(int, const Values&, std::vector<Quad>&) const;

}  // namespace adhex::model::reference
