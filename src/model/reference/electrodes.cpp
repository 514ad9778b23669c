#include "model/reference/electrodes.hpp"

#include "model/observables/signals.hpp"

namespace adhex::model::reference {
namespace {

Values field_of_point(const PointElectrode& electrode, const Cells& cells) {
  const Index axes = kernel_axes(cells.grid());
  Values field;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    const Point at = cells.grid().position(cell);
    const double across = square_across(electrode, at[axes[0]], at[axes[1]]);
    field.push_back(lead_field<std::uint64_t>(electrode, across, at[axes[2]]));
  });
  return field;
}

}  // namespace

Electrodes::Electrodes(const Problem& problem, const Cells& cells, const ReferenceInputs& inputs) {
  if (!problem.signals) return;
  stride_ = problem.signals->stride;
  samples_ = (problem.steps - 1) / stride_ + 1;
  const std::vector<PointElectrode> points = point_electrodes(problem);
  for (const Lead& lead : problem.signals->leads) {
    Values& sum = leads_.emplace_back(cells.owned_count());
    for (const auto [electrode, weight] : lead.parts) {
      const int given = electrode - static_cast<int>(points.size());
      const Values field = given < 0 ? field_of_point(points[electrode], cells)
                                     : input_field(inputs, lead_field_name(given), cells);
      const double factor = -weight * millivolts_per_unit(problem, electrode);
      for (std::size_t i = 0; i < sum.size(); ++i) sum[i] += factor * field[i];
    }
  }
  signals_.resize(leads_.size() * samples_);
}

void Electrodes::read(int step, const Values& product) {
  for (std::size_t lead = 0; lead < leads_.size() && step % stride_ == 0; ++lead) {
    ExactSum sum;
    for (std::size_t i = 0; i < product.size(); ++i) sum.add(leads_[lead][i] * product[i]);
    signals_[lead * samples_ + step / stride_] = sum.value();
  }
}

Values Electrodes::by_product(int step, const Values& by_signal) const {
  Values slopes;
  for (std::size_t lead = 0; lead < leads_.size() && step % stride_ == 0; ++lead) {
    slopes.resize(leads_[lead].size());
    const double factor = by_signal[lead * samples_ + step / stride_];
    for (std::size_t i = 0; i < slopes.size(); ++i) slopes[i] += factor * leads_[lead][i];
  }
  return slopes;
}

}  // namespace adhex::model::reference
