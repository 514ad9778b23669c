#include "model/reference/stencil_reference.hpp"

#include <cmath>

#include "model/interpolation.hpp"
#include "model/reference/misfit.hpp"
#include "model/reference/recorder.hpp"
#include "model/stencil/source_shares.hpp"
#include "model/stencil_equation.hpp"
#include "model/tissue.hpp"

namespace adhex::model::reference {
namespace {

/// A gradient's terms may cancel, so the adjoint has more bits than the state.
using Adjoint = std::vector<Quad>;

class StencilRun {
 public:
  StencilRun(const Problem& problem, const Equation& equation, const Cells& cells,
             const ReferenceInputs& inputs)
      : problem_(problem),
        info_(equation.info()),
        model_(*equation.scalar_stencil()),
        cells_(cells),
        inputs_(inputs),
        taps_(taps_of(model_, info_.radius, problem.grid)),
        width_(problem.parameters.size()),
        parameters_(parameters_by_cell(problem, cells, inputs)),
        gradient_(parameters_.size()),
        segment_(static_cast<int>(std::sqrt(problem.steps)) + 1) {}

  /// Returns the traces, and keeps the state at the start of each segment.
  Values forward(const Beat& beat) {
    sources_ = place_sources(beat);
    recorder_.emplace(problem_, beat, cells_, info_);
    checkpoints_.clear();
    State state = initial_state(info_, cells_);
    Values traces(beat.receivers.size() * problem_.steps);
    for (int step = 0; step < problem_.steps; ++step) {
      if (step % segment_ == 0) checkpoints_.push_back(state);
      for (std::size_t r = 0; r < beat.receivers.size(); ++r)
        traces[r * problem_.steps + step] = read(beat.receivers[r], state);
      state = advanced(state, step);
    }
    return traces;
  }

  void reverse(const Values& by_trace) {
    Adjoint adjoint(checkpoints_[0].size());
    for (; !checkpoints_.empty(); checkpoints_.pop_back()) {
      const int first = static_cast<int>(checkpoints_.size() - 1) * segment_;
      const int last = std::min(first + segment_, problem_.steps) - 1;
      std::vector<State> states{checkpoints_.back()};
      for (int step = first; step < last; ++step) states.push_back(advanced(states.back(), step));
      for (int step = last; step >= first; --step) {
        reverse(states[step - first], step, adjoint);
        recorder_->seed(step, by_trace, adjoint);
      }
    }
  }

  Fields gradients() const {
    return gradient_fields(problem_, {gradient_.begin(), gradient_.end()});
  }

 private:
  std::size_t first_state(Index cell) const {
    return cells_.owned_index(cell) * info_.states.size();
  }

  /// Interpolates along one axis after another. Near a fit, the residual magnifies a trace's last
  /// bit, so the order is the kernel's.
  double read(const Receiver& receiver, const State& state) const {
    const Index axes = kernel_axes(problem_.grid);
    const auto sum_along = [&](int axis, auto term) {
      return [axis, term, along = shares_along(axis, receiver, info_.radius)](Index cell) {
        double sum = 0;
        cell[axis] = along.first;
        for (const double share : along.shares) {
          sum += share * term(cell);
          ++cell[axis];
        }
        return sum;
      };
    };
    const auto value = [&](Index unwrapped) {
      const Index cell = problem_.grid.wrap(unwrapped);
      return cells_.simulated(cell) ? state[first_state(cell)] : info_.states[0].initial;
    };
    return sum_along(axes[0], sum_along(axes[2], sum_along(axes[1], value)))({});
  }

  std::vector<Source> place_sources(const Beat& beat) const {
    std::vector<Source> sources = sources_of(beat, cells_, inputs_);
    for (auto& [stimulus, covered, paced] : sources) {
      if (stimulus.shape == Stimulus::Shape::region) continue;
      covered.clear();
      for (const auto& [cell, share] :
           stencil::source_shares(stimulus, problem_.grid, info_.radius, cells_.owned())) {
        if (cells_.simulated(cell)) covered.emplace_back(cells_.owned_index(cell), share);
      }
    }
    return sources;
  }

  /// Calls visit(i, terms, inputs) for each cell, with its stencil and its Pointwise's inputs.
  void for_each_cell(const State& state, int step, const auto& visit) const {
    const Values sources = amplitudes(sources_, cells_.owned_count(), step, problem_.dt);
    Terms terms;
    Values inputs(stencil_inputs + width_);
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
      terms.clear();
      double sum = 0;
      for (const Tap& tap : taps_) {
        const Index other = problem_.grid.wrap(cell + tap.offset);
        const double value = cells_.simulated(other)
                                 ? state[terms.emplace_back(first_state(other), tap.weight).first]
                                 : info_.states[0].initial;
        sum = fma(tap.weight, value, sum);
      }
      inputs[stencil_input] = sum;
      inputs[source_input] = sources[i];
      std::copy_n(&parameters_[i * width_], width_, &inputs[stencil_inputs]);
      visit(i, terms, inputs.data());
    });
  }

  State advanced(const State& state, int step) const {
    State next = state;
    for_each_cell(state, step, [&](std::size_t i, const Terms& /*terms*/, const double* inputs) {
      model_.step(&next[i * info_.states.size()], inputs, problem_.dt);
    });
    return next;
  }

  void reverse(const State& state, int step, Adjoint& adjoint) {
    const std::size_t states = info_.states.size();
    Adjoint earlier(adjoint.size());
    Values by_state;
    Values by_input;
    for_each_cell(state, step, [&](std::size_t i, const Terms& terms, const double* inputs) {
      const std::size_t own = i * states;
      Quad by_stencil = 0;
      // The slopes of each next state in turn.
      for (std::size_t next = 0; next < states; ++next) {
        by_state.assign(states, 0);
        by_state[next] = 1;
        by_input.assign(stencil_inputs + width_, 0);
        model_.reverse(&state[own], inputs, problem_.dt, by_state.data(), by_input.data());
        const Quad weight = adjoint[own + next];
        for (std::size_t s = 0; s < states; ++s) earlier[own + s] += weight * by_state[s];
        by_stencil += weight * by_input[stencil_input];
        for (std::size_t p = 0; p < width_; ++p) {
          gradient_[i * width_ + p] += weight * by_input[stencil_inputs + p];
        }
      }
      for (const auto& [at, weight] : terms) earlier[at] += weight * by_stencil;
    });
    adjoint = std::move(earlier);
  }

  const Problem& problem_;
  const EquationInfo& info_;
  const ScalarStencil& model_;
  const Cells& cells_;
  const ReferenceInputs& inputs_;
  std::vector<Tap> taps_;
  std::size_t width_;
  Values parameters_;
  std::vector<Quad> gradient_;
  int segment_;
  std::vector<Source> sources_;
  std::optional<Recorder> recorder_;
  std::vector<State> checkpoints_;
};

}  // namespace

ReferenceResult run_stencil(const Problem& problem, const Equation& equation, const Cells& cells,
                            const ReferenceInputs& inputs, ReferencePass pass) {
  StencilRun run(problem, equation, cells, inputs);
  ReferenceResult result;
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    const Values& traces = result.outputs[traces_name(beat)] = run.forward(problem.beats[beat]);
    if (!std::ranges::all_of(traces, [](double x) { return std::isfinite(x); })) {
      refuse("the simulation blew up: some traces are no longer finite");
    }
    const auto [summary, by_time, by_trace, by_signal, by_repolarisation] =
        beat_misfit(problem, beat, cells, inputs, {}, traces);
    if (pass == ReferencePass::gradient) run.reverse(by_trace);
    result.loss += summary.misfit;
    result.beats.push_back(summary);
  }
  if (pass == ReferencePass::gradient) result.outputs.merge(run.gradients());
  return result;
}

}  // namespace adhex::model::reference
