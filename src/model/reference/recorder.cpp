#include "model/reference/recorder.hpp"

#include "model/readout.hpp"

namespace adhex::model::reference {

Recorder::Recorder(const Problem& problem, const Beat& beat, const Cells& cells, std::size_t states)
    : steps_(problem.steps), traces_(beat.receivers.size() * steps_) {
  for (const auto& [element, fraction] : beat.receivers) {
    Terms& terms = receivers_.emplace_back();
    for (const auto& [cell, share] : shares_of(problem.grid, element, fraction)) {
      terms.emplace_back(cells.owned_index(problem.grid.wrap(cell)) * states, share);
    }
  }
}

void Recorder::read(int step, const State& state) {
  for (std::size_t r = 0; r < receivers_.size(); ++r) {
    for (const auto& [at, share] : receivers_[r]) traces_[r * steps_ + step] += share * state[at];
  }
}

void Recorder::seed(int step, const Values& by_trace, State& adjoint) const {
  for (std::size_t r = 0; r < receivers_.size(); ++r) {
    for (const auto& [at, share] : receivers_[r])
      adjoint[at] += share * by_trace[r * steps_ + step];
  }
}

}  // namespace adhex::model::reference
