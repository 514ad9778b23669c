#include "model/kernel/parameters.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

std::span<const Parameter> of_cell(const Problem& problem) {
  return std::span(problem.parameters).subspan(first_cell_parameter);
}

PaddedValues field(const std::string& name, const Cells& cells, const Fields& padded) {
  const auto found = padded.find(name);
  ADHEX_CHECK(found != padded.end() && found->second.size() == cells.padded_count());
  return {found->second.data(), true};
}

BlockInfo sizes(const Rows& rows) {
  return {.padded = rows.cells().padded_count(), .stored = rows.size()};
}

}  // namespace

PaddedValues padded_values(const Parameter& parameter, const Cells& cells, const Fields& padded) {
  return parameter.uniform ? PaddedValues{&*parameter.uniform}
                           : field(parameter.name, cells, padded);
}

PaddedValues padded_change(const Parameter& parameter, const Cells& cells,
                           const Fields& direction) {
  static constexpr double none = 0;
  return parameter.differentiate ? field(parameter.name, cells, direction) : PaddedValues{&none};
}

Parameters::Parameters(const Problem& problem, const Rows& rows)
    : problem_(problem),
      rows_(rows),
      values_(values_size(problem, sizes(rows))),
      cell_(of_cell(problem).size()) {}

std::size_t Parameters::values_size(const Problem& problem, const BlockInfo& block) {
  std::size_t size = 0;
  for (const Parameter& p : of_cell(problem)) size += p.uniform ? line_width : block.stored;
  return size;
}

std::size_t Parameters::direction_size(const Problem& problem, const BlockInfo& block) {
  std::size_t size = 0;
  for (const Parameter& p : of_cell(problem)) size += p.differentiate ? block.stored : line_width;
  return size;
}

std::size_t Parameters::differentiated_in_cell(const Problem& problem) {
  return std::ranges::count_if(of_cell(problem), &Parameter::differentiate);
}

void Parameters::set(const Fields& padded) {
  const Cells& cells = rows_.cells();
  double* room = values_.data();
  for (std::size_t i = 0; i < cell_.size(); ++i) {
    cell_[i].value = lay_out(padded_values(of_cell(problem_)[i], cells, padded), room);
  }
  cell_parity_ = guarded().actual_parity();
}

Guarded Parameters::guarded() const {
  Guarded values{"parameters", cell_parity_};
  values.add(values_.span());
  return values;
}

Guarded Parameters::guarded_direction() const {
  Guarded values{"direction", direction_parity_};
  values.add(direction_.span());
  return values;
}

void Parameters::set_direction(const Fields& padded_direction) {
  direction_ = Pages(direction_size(problem_, sizes(rows_)));
  double* room = direction_.data();
  for (std::size_t i = 0; i < cell_.size(); ++i) {
    cell_[i].change =
        lay_out(padded_change(of_cell(problem_)[i], rows_.cells(), padded_direction), room);
  }
  direction_parity_ = guarded_direction().actual_parity();
}

void Parameters::set_sensitivities(double* arrays) {
  for (std::size_t i = 0; i < cell_.size(); ++i) {
    if (!of_cell(problem_)[i].differentiate) continue;
    cell_[i].sensitivity = std::exchange(arrays, arrays + rows_.size());
  }
}

// Empty lanes get a real cell's value, so that the cell model stays finite there.
CellValues Parameters::lay_out(PaddedValues values, double*& room) const {
  const std::size_t size = values.field ? rows_.size() : line_width;
  double* array = std::exchange(room, room + size);
  if (!values.field || rows_.cells().padded_count() > 0) std::fill_n(array, size, values[0]);
  if (!values.field) return {array, line_width - 1};
  rows_.for_each_segment([&](const Segment& segment) {
    std::copy_n(values.values + segment.index, segment.count, array + segment.offset);
  });
  return {array, ~std::size_t{0}};
}

}  // namespace adhex::model
