#include "model/reference/simulation.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/two_sum.hpp"
#include "model/grain.hpp"
#include "model/kernel/rates.hpp"

namespace adhex::model::reference {
namespace {

/// One plain sum over a long run would be further from the true gradient than the engine is.
constexpr int steps_in_a_plain_sum = 64;

auto diffusivity_of(const auto& parameter) {
  return diffusivity(parameter(Constant<0>{}), parameter(Constant<1>{}), parameter(Constant<2>{}),
                     parameter(Constant<3>{}), parameter(Constant<4>{}), parameter(Constant<5>{}),
                     parameter(Constant<6>{}));
}

}  // namespace

Values input_field(const ReferenceInputs& inputs, const std::string& name, const Cells& cells) {
  const auto found = inputs.find(name);
  if (found == inputs.end()) bad_input("the job lacks the input \"{}\"", name);
  Values values = found->second.to_vector<double>();
  if (values.size() != cells.owned_count()) {
    bad_input("the input \"{}\" has {} values for {} cells", name, values.size(),
              cells.owned_count());
  }
  return values;
}

Values parameters_by_cell(const Problem& problem, const Cells& cells,
                          const ReferenceInputs& inputs) {
  const std::size_t width = problem.parameters.size();
  Values table(cells.owned_count() * width);
  for (std::size_t p = 0; p < width; ++p) {
    const Parameter& parameter = problem.parameters[p];
    const Values field = parameter.uniform ? Values(cells.owned_count(), *parameter.uniform)
                                           : input_field(inputs, parameter.name, cells);
    for (std::size_t i = 0; i < field.size(); ++i) table[i * width + p] = field[i];
  }
  return table;
}

Fields gradient_fields(const Problem& problem, const Values& table) {
  const std::size_t width = problem.parameters.size();
  Fields fields;
  for (std::size_t p = 0; p < width; ++p) {
    if (!problem.parameters[p].differentiate) continue;
    Values& field = fields[gradient_name(problem.parameters[p].name)];
    for (std::size_t i = p; i < table.size(); i += width) field.push_back(table[i]);
  }
  return fields;
}

State initial_state(const EquationInfo& info, const Cells& cells) {
  State state;
  for (std::size_t i = 0; i < cells.owned_count(); ++i) {
    for (const StateInfo& field : info.states) state.push_back(field.initial);
  }
  return state;
}

std::vector<Source> sources_of(const Beat& beat, const Cells& cells,
                               const ReferenceInputs& inputs) {
  std::vector<Source> sources;
  for (const Stimulus& stimulus : beat.stimuli) {
    const bool by_region = stimulus.shape == Stimulus::Shape::region;
    const Values region = by_region ? input_field(inputs, stimulus.region, cells) : Values{};
    Source& source = sources.emplace_back(Source{stimulus, {}});
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      const Point position = cells.grid().position(cell);
      if (stimulus.smooth) {
        const Paced paced = paced_at(stimulus, position);
        if (paced.weight == 0) return;
        source.cells.emplace_back(i, source.paced.emplace_back(paced).weight);
      } else if (by_region ? region[i] != 0 : stimulus.covers(position)) {
        source.cells.emplace_back(i, 1);
      }
    });
  }
  return sources;
}

Values amplitudes(const std::vector<Source>& sources, std::size_t cells, int step, double dt) {
  Values sums(cells);
  for (const auto& [stimulus, covered, paced] : sources) {
    double amplitude = stimulus.amplitude_at(step);
    for (std::size_t k = 0; k < covered.size(); ++k) {
      if (stimulus.smooth) amplitude = course_at(stimulus, paced[k].delay, step, dt).amplitude;
      sums[covered[k].first] += covered[k].second * amplitude;
    }
  }
  return sums;
}

Simulation::Simulation(const Problem& problem, const Equation& equation, const Cells& cells,
                       const ReferenceInputs& inputs)
    : problem_(problem),
      info_(equation.info()),
      cell_model_(*equation.scalar_cell()),
      cells_(cells),
      inputs_(inputs),
      width_(problem.parameters.size()),
      parameters_(parameters_by_cell(problem, cells, inputs)),
      recent_(parameters_.size()),
      total_(recent_.size()),
      total_error_(recent_.size()),
      mesh_(cells, problem.quadrature, diffusivities()) {
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    rates_.push_back(diffusion_rate(problem.dt, cells.corners(cell)));
  });
}

/// The parameter that is each argument of diffusivity(), which takes fibres in the kernel's axes.
std::array<int, tissue_parameters> Simulation::tissue_order() const {
  const Index axes = kernel_axes(problem_.grid);
  return {0, 1, 2 + axes[0], 2 + axes[1], 2 + axes[2], 5, 6};
}

std::vector<Components> Simulation::diffusivities() const {
  const auto order = tissue_order();
  std::vector<Components> all(cells_.owned_count());
  for (std::size_t i = 0; i < all.size(); ++i) {
    std::array<double, tissue_parameters> cell{};
    std::ranges::transform(order, cell.begin(), [&](int p) { return parameters(i)[p]; });
    all[i] = plain_tensor_of(cell);
  }
  return all;
}

State Simulation::start(const Beat& beat, const BandRule* rule) {
  beat_ = &beat;
  rule_ = rule;
  entered_.reset();
  sources_ = sources_of(beat, cells_, inputs_);
  const auto is_smooth = [](const Stimulus& stimulus) { return stimulus.smooth.has_value(); };
  by_numbers_.assign(std::ranges::count_if(beat.stimuli, is_smooth) * source_numbers, {});
  return initial_state(info_, cells_);
}

Values Simulation::voltages(const State& state) const {
  Values v(rates_.size());
  for (std::size_t i = 0; i < v.size(); ++i) v[i] = state[voltage(i)];
  return v;
}

void Simulation::enter(const band::Mask* mask, int period) {
  const std::pair wanted(mask, mask != nullptr ? period : 0);
  if (std::exchange(entered_, wanted) == wanted) return;
  awake_.resize(rates_.size());
  cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
    awake_[i] = mask == nullptr || (*mask)[band::tile_of(cell)].awake(period);
  });
  awake_cells_ = std::ranges::count(awake_, true);
  mesh_.set_awake(awake_);
}

void Simulation::wake(State& state, int period) const {
  cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
    if (rule_->mask()[band::tile_of(cell)].wakes != period) return;
    std::ranges::copy(rule_->rest(period), &state[voltage(i)]);
  });
}

void Simulation::advance(State& state, int step) {
  enter(rule_ != nullptr ? &rule_->mask() : nullptr, band::period_of(step));
  const Values& kv = mesh_.multiply(voltages(state));
  const Values amplitude = amplitudes(sources_, rates_.size(), step, problem_.dt);
  const VoltageGrain grain =
      grain_at(voltage_grain(problem_, rule_ != nullptr ? rule_->width().grain : 1), *beat_, step);
  const bool rounds = grain.shift != 0 && rounds_voltage_after(step);
  for (std::size_t i = 0; i < rates_.size(); ++i) {
    if (!awake_[i]) continue;
    double* cell = &state[voltage(i)];
    cell_model_.step(cell, parameters(i) + first_cell_parameter, problem_.dt);
    cell[0] += inflow(problem_.dt * amplitude[i], rates_[i], kv[i]);
    if (rounds) cell[0] = grain.rounded(cell[0]);
  }
  if (rule_ != nullptr && (step + 1) % band::period_steps == 0)
    wake(state, band::period_of(step + 1));
}

void Simulation::pull_sources(int step, const State& adjoint) {
  auto sums = by_numbers_.begin();
  for (const auto& [stimulus, covered, paced] : sources_) {
    if (!stimulus.smooth) continue;
    for (std::size_t k = 0; k < covered.size(); ++k) {
      const Course course = course_at(stimulus, paced[k].delay, step, problem_.dt);
      for (int n = 0; n < source_numbers; ++n) {
        const double change = paced[k].weight_slopes[n] * course.amplitude +
                              paced[k].weight * paced[k].onset_slopes[n] * course.slope;
        if (change != 0) sums[n].add(adjoint[voltage(covered[k].first)] * problem_.dt * change);
      }
    }
    sums += source_numbers;
  }
}

Values Simulation::source_gradient() const {
  Values gradient(by_numbers_.size());
  std::ranges::transform(by_numbers_, gradient.begin(), &ExactSum::value);
  return gradient;
}

void Simulation::reverse(const State& state, int step, const Values& by_product, State& adjoint) {
  enter(rule_ != nullptr ? &rule_->mask() : nullptr, band::period_of(step));
  pull_sources(step, adjoint);
  Values p = voltages(adjoint);
  for (std::size_t i = 0; i < p.size(); ++i) p[i] *= rates_[i];
  mesh_.subtract_sensitivities(p, voltages(state));
  const Values& kp = mesh_.multiply(p);  // K is its own transpose.
  for (std::size_t i = 0; i < p.size(); ++i) {
    if (!awake_[i]) continue;
    cell_model_.reverse(&state[voltage(i)], parameters(i) + first_cell_parameter, problem_.dt,
                        &adjoint[voltage(i)], &recent_[i * width_ + first_cell_parameter]);
    adjoint[voltage(i)] -= kp[i];
  }
  if (!by_product.empty()) {  // It is so much larger than p that a sum would lose p's digits.
    std::ranges::transform(by_product, p.begin(), std::negate());
    mesh_.subtract_sensitivities(p, voltages(state));
    const Values& seeds = mesh_.multiply(p);
    for (std::size_t i = 0; i < p.size(); ++i) adjoint[voltage(i)] -= seeds[i];
  }
  if (step % steps_in_a_plain_sum == 0) add_recent_to_total();
}

Leak Simulation::leak(int step, const State& adjoint) const {
  Leak leak;
  if (rule_ == nullptr || step % band::period_steps != 0) return leak;
  const int period = band::period_of(step);
  band::tiles_of(cells_.owned()).for_each([&](Index tile) {
    if (!rule_->leaks(tile, period)) return;
    Values p;
    cells_.for_each(band::cells_of(tile).intersect(cells_.owned()), [&](Index cell, std::size_t) {
      const std::size_t i = cells_.owned_index(cell);
      p.push_back(adjoint[voltage(i)] * rates_[i] * thin_factor(problem_.grid));
    });
    leak.add(rule_->leak(tile, period, p));
  });
  return leak;
}

void Simulation::add_recent_to_total() {
  const Values table = recent_gradient();
  for (std::size_t i = 0; i < table.size(); ++i)
    add_keeping_error(total_[i], total_error_[i], table[i]);
  std::ranges::fill(recent_, 0);
  mesh_.clear_sensitivities();
}

Fields Simulation::gradients() const {
  Values table = recent_gradient();
  for (std::size_t i = 0; i < table.size(); ++i) table[i] += total_[i] + total_error_[i];
  return gradient_fields(problem_, table);
}

Values Simulation::recent_gradient() const {
  Values table = recent_;
  const auto order = tissue_order();
  const std::vector<Components> by_d = mesh_.by_diffusivity();
  for (std::size_t i = 0; i < by_d.size(); ++i) {
    const auto d = diffusivity_of([&](auto p) { return input<p>(parameters(i)[order[p]]); });
    unroll<tissue_parameters>(
        [&](auto p) { table[i * width_ + order[p]] = pull_back<p>(d, by_d[i].data()); });
  }
  return table;
}

}  // namespace adhex::model::reference
