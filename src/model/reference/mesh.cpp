#include "model/reference/mesh.hpp"

#include <algorithm>
#include <bit>

namespace adhex::model::reference {
namespace {

/// The place of the cell at `offset` from `cell`, or the number of cells if it is not simulated.
std::size_t neighbour(const Cells& cells, Index cell, Index offset) {
  const Index axes = kernel_axes(cells.grid());
  for (int axis = 0; axis < 3; ++axis) cell[axes[axis]] += offset[axis];
  const Index other = cells.grid().wrap(cell);
  return cells.simulated(other) ? cells.owned_index(other) : cells.owned_count();
}

ADHEX_INLINE Modes<double> modes_at(const std::array<std::size_t, 8>& corner, const Values& v) {
  return modes(face(edge(v[corner[0]], v[corner[4]]), edge(v[corner[2]], v[corner[6]])),
               face(edge(v[corner[1]], v[corner[5]]), edge(v[corner[3]], v[corner[7]])));
}

}  // namespace

Mesh::Mesh(const Cells& cells, Quadrature quadrature, const std::vector<Components>& diffusivities)
    : q_(mean_square(quadrature)),
      scales_(coefficient_scales(cells.grid())),
      fluxes_(cells.owned_count() + 1),
      sides_(fluxes_.size()),
      edges_(fluxes_.size()),
      product_(cells.owned_count()) {
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    before_.push_back({neighbour(cells, cell, {-1, 0, 0}), neighbour(cells, cell, {0, -1, 0}),
                       neighbour(cells, cell, {0, 0, -1})});
    if (cells.element_active(cell)) add_element(cells, cell, diffusivities);
  });
}

void Mesh::add_element(const Cells& cells, Index lowest,
                       const std::vector<Components>& diffusivities) {
  Element element{};
  element_corners.for_each([&](Index corner) {
    element.corners[element_corners.index(corner)] = neighbour(cells, lowest, corner);
  });
  Components sum{};
  for (int m = 0; m < 6; ++m) {
    const auto d = [&](int corner) { return diffusivities[element.corners[corner]][m]; };
    sum[m] = (((d(0) + d(4)) + (d(2) + d(6))) + ((d(1) + d(5)) + (d(3) + d(7)))) * scales_[m];
  }
  element.coefficients = std::bit_cast<Tensor<double>>(sum);
  elements_.push_back(element);
}

void Mesh::set_awake(const std::vector<bool>& awake) {
  for (Element& e : elements_) {
    e.conducts = std::ranges::all_of(e.corners, [&](std::size_t cell) { return awake[cell]; });
    fluxes_[e.corners[0]] = {};
  }
}

const Values& Mesh::multiply(const Values& v) {
  for (const Element& e : elements_) {
    if (e.conducts) fluxes_[e.corners[0]] = fluxes(e.coefficients, modes_at(e.corners, v));
  }
  for (std::size_t i = 0; i < v.size(); ++i) {
    sides_[i] = lower_side(upper_side(fluxes_[before_[i][1]], q_), fluxes_[i], q_);
  }
  for (std::size_t i = 0; i < v.size(); ++i) {
    edges_[i] = lower_edge(upper_edge(sides_[before_[i][2]], q_), sides_[i], q_);
  }
  for (std::size_t i = 0; i < v.size(); ++i) {
    product_[i] = lower_cell(upper_cell(edges_[before_[i][0]]), edges_[i]);
  }
  return product_;
}

void Mesh::subtract_sensitivities(const Values& p, const Values& v) {
  for (Element& e : elements_) {
    if (!e.conducts) continue;
    e.sensitivity =
        subtract_sensitivity(e.sensitivity, modes_at(e.corners, p), modes_at(e.corners, v), q_);
  }
}

std::vector<Components> Mesh::by_diffusivity() const {
  std::vector<Components> sums(before_.size());
  for (const Element& element : elements_) {
    const auto sensitivity = std::bit_cast<Components>(element.sensitivity);
    for (const std::size_t corner : element.corners) {
      for (int m = 0; m < 6; ++m) sums[corner][m] += scales_[m] * sensitivity[m];
    }
  }
  return sums;
}

void Mesh::clear_sensitivities() {
  for (Element& element : elements_) element.sensitivity = {};
}

}  // namespace adhex::model::reference
