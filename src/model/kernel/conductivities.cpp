#include "model/kernel/conductivities.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/cell_model.hpp"
#include "model/kernel/planes.hpp"

namespace adhex::model {
namespace {

constexpr int first_fibre = 2;
constexpr int fibre_z = 4;
constexpr int chi = 5;
constexpr int cm = 6;

bool is_fibre(int parameter) { return parameter >= first_fibre && parameter <= fibre_z; }

/// Whether more than the two conductivities is differentiated.
bool sums_tensors(const Problem& problem) {
  return std::any_of(problem.parameters.begin() + first_fibre,
                     problem.parameters.begin() + tissue_parameters,
                     [](const Parameter& parameter) { return parameter.differentiate; });
}

bool needs_copy(const Problem& problem, int parameter) {
  return !problem.parameters[parameter].uniform && (parameter >= chi || sums_tensors(problem));
}

std::size_t copies(const Problem& problem) {
  std::size_t count = 0;
  for (int p = 0; p < tissue_parameters; ++p) count += needs_copy(problem, p) ? 1 : 0;
  return count;
}

bool has_uniform_fibres(const Problem& problem) {
  return std::all_of(problem.parameters.begin() + first_fibre, problem.parameters.begin() + chi,
                     [](const Parameter& parameter) { return parameter.uniform.has_value(); });
}

/// diffusivity() of number(0) ... number(6).
[[gnu::flatten]] auto diffusivity_of(const auto& number) {
  return std::apply([](auto... all) { return diffusivity(all...); },
                    tuple_of<tissue_parameters>(number));
}

double take(double& sum, Parity& changes) {
  const double value = sum;
  replace(sum, 0, changes);
  return value;
}

void add_if_wanted(double* gradient, std::size_t index, double part, Parity& changes) {
  if (gradient != nullptr) replace(gradient[index], gradient[index] + part, changes);
}

}  // namespace

Conductivities::Conductivities(const Problem& problem, const Rows& rows)
    : problem_(problem), rows_(rows), order_{0, 1, 2, 3, 4, chi, cm} {
  for (int axis = 0; axis < 3; ++axis)
    order_[first_fibre + axis] = first_fibre + kernel_axes(problem.grid)[axis];
}

Form Conductivities::widest_form(const Problem& problem) {
  if (problem.grid.thin(kernel_axes(problem.grid)[0])) return Form::sheet;
  const Parameter& across = problem.parameters[fibre_z];
  return across.uniform == 0.0 && !across.differentiate ? Form::planar : Form::solid;
}

Form Conductivities::form_of(const Fields& padded) const {
  const Form widest = widest_form(problem_);
  const Parameter& across = problem_.parameters[fibre_z];
  if (widest != Form::solid || across.uniform || across.differentiate) return widest;
  const auto is_zero = [](double part) { return part == 0; };
  return std::ranges::all_of(padded.at(across.name), is_zero) ? Form::planar : widest;
}

std::size_t Conductivities::most_size(const Problem& problem, const BlockInfo& block) {
  const std::size_t row =
      problem.grid.shape[kernel_axes(problem.grid)[2]] + 2 * (problem.round_steps + line_width);
  const std::size_t fibre = has_uniform_fibres(problem) ? row : std::max(row, block.stored);
  return 2 * block.stored + fibre_fields(widest_form(problem)) * fibre +
         copies(problem) * block.padded;
}

int Conductivities::sum_fields(const Problem& problem, Form form) {
  return sums_tensors(problem) ? record_lines(form) : 2;
}

/// Calls visit(Place) for the cells of a plane, or only for those of the lines that reach `tiles`.
void Conductivities::for_each_cell(int x, const TileSet* tiles, const auto& visit) const {
  for (int y = 0; y < rows_.rows(); ++y) {
    const Range span = tiles == nullptr ? Range{0, rows_.width()} : tiles->span_of_row(x, y);
    if (span.size() <= 0 || rows_.row(x, y).empty()) continue;
    rows_.for_each_segment({{x, y, span.begin}, {x + 1, y + 1, span.end}}, [&](const Segment& s) {
      const Index first = rows_.local(s.first);
      if (tiles != nullptr && !tiles->reaches(first)) return;
      for (int i = 0; i < s.count; ++i) visit(Place{s.index + i, s.offset + i, first[2] + i});
    });
  }
}

/// Whether the fibres change only along z.
bool Conductivities::has_layers(const std::array<PaddedValues, tissue_parameters>& given) const {
  std::vector<std::size_t> first_at(rows_.width(), SIZE_MAX);
  bool same = true;
  for (int x = 0; same && x < rows_.planes() && !has_uniform_fibres(problem_); ++x) {
    for_each_cell(x, nullptr, [&](const Place& place) {
      std::size_t& first = first_at[place.z];
      first = std::min(first, place.index);
      for (int p = first_fibre; p <= fibre_z; ++p) same &= given[p][first] == given[p][place.index];
    });
  }
  return same;
}

void Conductivities::set(const Fields& padded, Form form) {
  const Cells& cells = rows_.cells();
  std::array<PaddedValues, tissue_parameters> given;
  for (int p = 0; p < tissue_parameters; ++p)
    given[p] = padded_values(problem_.parameters[order_[p]], cells, padded);
  form_ = form;
  layered_ = has_layers(given);
  const std::size_t of_cells = 2 * rows_.size() + fibre_fields(form) * fibre_size();
  const std::size_t size = of_cells + copies(problem_) * cells.padded_count();
  if (numbers_.size() != size) {
    numbers_ = Pages();
    numbers_ = Pages(size);
  }
  double* const along = numbers_.data();
  double* const fibres = along + 2 * rows_.size();
  for (int x = 0; x < rows_.planes(); ++x) {
    for_each_cell(x, nullptr, [&](const Place& place) {
      const auto cell = std::apply(
          conduction_of, tuple_of<tissue_parameters>([&](int p) { return given[p][place.index]; }));
      along[place.offset] = cell.along;
      along[place.offset + rows_.size()] = cell.across;
      double* const fibre = fibres + (layered_ ? place.z : place.offset);
      fibre[0] = cell.fibre_x;
      if (form != Form::planar) fibre[fibre_size()] = cell.fibre_z;
    });
  }
  double* room = along + of_cells;
  for (int p = 0; p < tissue_parameters; ++p) {
    kept_[p] = given[p].field ? PaddedValues{nullptr, true} : given[p];
    if (!needs_copy(problem_, order_[p])) continue;
    kept_[p].values = room;
    room = std::copy_n(given[p].values, cells.padded_count(), room);
  }
  parity_ = guarded({}).actual_parity();
}

TissueArrays Conductivities::arrays() const {
  TissueArrays arrays{.along = numbers_.data(),
                      .fibres = numbers_.data() + 2 * rows_.size(),
                      .fibre_stride = static_cast<std::ptrdiff_t>(fibre_size()),
                      .layered = layered_,
                      .sums_tensors = sums_tensors(problem_),
                      .rows_in_element = rows_.thin(1) ? 1 : 2};
  std::ranges::copy(coefficient_scales(problem_.grid), arrays.scales);
  return arrays;
}

Conduction<double> Conductivities::conduction(const Place& place) const {
  const double* const along = numbers_.data();
  const double* const fibre = along + 2 * rows_.size() + (layered_ ? place.z : place.offset);
  return {along[place.offset], along[place.offset + rows_.size()], fibre[0],
          form_ == Form::planar ? 0 : fibre[fibre_size()]};
}

Conductivities::Cell Conductivities::cell(const Place& place) const {
  const auto [along, across, short_x, short_z] = conduction(place);
  const auto [x, y, z] = plain_whole_fibre(short_x, short_z);
  const double capacity = kept_[chi][place.index] * kept_[cm][place.index];
  const double square = square_of_short_fibre(short_x, short_z);
  Cell values{(across + along * square) * capacity, across * capacity, x, y, z};
  const bool has_fibres = std::all_of(kept_.begin() + first_fibre, kept_.begin() + chi,
                                      [](PaddedValues part) { return part.values != nullptr; });
  for (int p = 0; p < tissue_parameters; ++p) {
    if (is_fibre(p) ? has_fibres : kept_[p].values != nullptr) values[p] = kept_[p][place.index];
  }
  return values;
}

Values Conductivities::values(int parameter) const {
  const auto p = static_cast<int>(std::ranges::find(order_, parameter) - order_.begin());
  if (is_fibre(p) ? has_uniform_fibres(problem_) : !kept_[p].field) return {kept_[p][0]};
  if (p == fibre_z && form_ == Form::planar) return {0};
  Values values(rows_.cells().padded_count());
  share_planes({0, rows_.planes()}, rows_.size() / line_width, [&](int x) {
    for_each_cell(x, nullptr, [&](const Place& place) { values[place.index] = cell(place)[p]; });
  });
  return values;
}

void Conductivities::write_changes(const Fields& padded_direction, double* changes) const {
  std::array<PaddedValues, tissue_parameters> direction;
  for (int p = 0; p < tissue_parameters; ++p)
    direction[p] = padded_change(problem_.parameters[order_[p]], rows_.cells(), padded_direction);
  for (int x = 0; x < rows_.planes(); ++x) {
    for_each_cell(x, nullptr, [&](const Place& place) {
      const Cell values = cell(place);
      const auto tensor = diffusivity_of([&](int p) {
        return Tangent<double>{values[p], {{direction[p][place.index]}}};
      });
      unroll<tensor_members>([&](auto m) {
        if (!has_member(form_, m)) return;
        changes[line_of(form_, m) * rows_.size() + place.offset] =
            derivative<0, double>(std::get<m>(tensor));
      });
    });
  }
}

Conductivities::Folded Conductivities::fold(const TileSet& tiles, double* sums,
                                            const TissueGradients& gradients) const {
  const bool tensors = sums_tensors(problem_);
  for (int p = first_fibre; p < tissue_parameters; ++p) ADHEX_CHECK(tensors || !gradients[p]);
  const std::ptrdiff_t lines = std::ranges::count(tiles.flags(), 1) * line_width * line_width;
  Folded all;
  share_planes({0, rows_.planes()}, lines, [&](int x) {
    const Folded plane = tensors ? fold_tensors(x, tiles, sums, gradients)
                                 : fold_conductivities(x, tiles, sums, gradients);
    merge_into(all.sums, plane.sums);
    merge_into(all.gradients, plane.gradients);
  });
  return all;
}

[[gnu::flatten]] Conductivities::Folded Conductivities::fold_conductivities(
    int x, const TileSet& tiles, double* sums, const TissueGradients& gradients) const {
  Folded folded;
  for_each_cell(x, &tiles, [&](const Place& place) {
    const Conduction<double> cell = conduction(place);
    const double factor = 1 / (kept_[chi][place.index] * kept_[cm][place.index] *
                               square_of_short_fibre(cell.fibre_x, cell.fibre_z));
    unroll<first_fibre>([&](int p) {
      const double sum = take(sums[p * rows_.size() + place.offset], folded.sums);
      add_if_wanted(gradients[p], place.index, sum * factor, folded.gradients);
    });
  });
  return folded;
}

[[gnu::flatten]] Conductivities::Folded Conductivities::fold_tensors(
    int x, const TileSet& tiles, double* sums, const TissueGradients& gradients) const {
  Folded folded;
  for_each_cell(x, &tiles, [&](const Place& place) {
    double by_member[tensor_members]{};
    unroll<tensor_members>([&](int m) {
      if (has_member(form_, m))
        by_member[m] = take(sums[line_of(form_, m) * rows_.size() + place.offset], folded.sums);
    });
    const auto tensor = diffusivity_of([&](auto p) { return input<p>(kept_[p][place.index]); });
    unroll<tissue_parameters>([&](auto p) {
      double sum = 0;
      unroll<tensor_members>(
          [&](auto m) { sum += by_member[m] * derivative<p, double>(std::get<m>(tensor)); });
      add_if_wanted(gradients[order_[p]], place.index, sum, folded.gradients);
    });
  });
  return folded;
}

void Conductivities::add_to(Guarded& guarded) const {
  guarded.add(order_);
  guarded.add(kept_);
  guarded.add(std::span(&form_, 1));
  guarded.add(std::span(&layered_, 1));
}

Guarded Conductivities::guarded(std::string_view name) const {
  Guarded numbers{name, parity_};
  numbers.add(numbers_.span());
  return numbers;
}

}  // namespace adhex::model
