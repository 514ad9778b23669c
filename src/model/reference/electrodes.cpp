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

Electrodes::Electrodes(const Problem& problem, const Cells& cells, const ReferenceInputs& inputs)
    : problem_(problem) {
  if (!problem.signals) return;
  stride_ = problem.signals->stride;
  samples_ = (problem.steps - 1) / stride_ + 1;
  for (const PointElectrode& point : point_electrodes(problem))
    fields_.push_back(field_of_point(point, cells));
  for (int given = 0; given < problem.signals->lead_fields; ++given)
    fields_.push_back(input_field(inputs, lead_field_name(given), cells));
  sums_.resize(fields_.size() * samples_);
}

void Electrodes::read(int step, const Values& product) {
  for (std::size_t field = 0; field < fields_.size() && step % stride_ == 0; ++field) {
    ExactSum sum;
    for (std::size_t i = 0; i < product.size(); ++i)
      sum.add_product(-fields_[field][i], product[i]);
    sums_[field * samples_ + step / stride_] = sum.value();
  }
}

Values Electrodes::signals() const {
  return problem_.signals ? signals_observable().from_totals(problem_, sums_) : Values();
}

Values Electrodes::by_sums(const Values& by_signal) const {
  return problem_.signals ? signals_observable().to_totals(problem_, by_signal) : Values();
}

Values Electrodes::by_product(int step, const Values& by_sums) const {
  if (fields_.empty() || step % stride_ != 0) return {};
  Values slopes(fields_.front().size());
  Values rests(slopes.size());
  for (std::size_t field = 0; field < fields_.size(); ++field) {
    const double factor = -by_sums[field * samples_ + step / stride_];
    for (std::size_t i = 0; i < slopes.size(); ++i)
      add_product(slopes[i], rests[i], fields_[field][i], factor);
  }
  std::ranges::transform(slopes, rests, slopes.begin(), std::plus());
  return slopes;
}

}  // namespace adhex::model::reference
