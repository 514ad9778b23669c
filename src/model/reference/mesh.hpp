// The reference's stiffness matrix, on a plain list of the simulated cells and their neighbours.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "grid/cells.hpp"
#include "model/problem.hpp"
#include "model/tissue.hpp"

namespace adhex::model::reference {

/// A Tensor's members.
using Components = std::array<double, 6>;

/// Each active element is filed under its lowest corner. Axes are the kernel's: see tissue.hpp.
class Mesh {
 public:
  /// `cells` own the whole grid. `diffusivities` has each simulated cell's D.
  Mesh(const Cells& cells, Quadrature quadrature, const std::vector<Components>& diffusivities);

  /// From now on an element conducts only if all its corners are awake, as all are at first.
  void set_awake(const std::vector<bool>& awake);

  /// K v
  const Values& multiply(const Values& v);
  const Values& last_product() const { return product_; }

  /// Subtracts from each element's sum the derivative of p . K v by its coefficients.
  void subtract_sensitivities(const Values& p, const Values& v);

  /// Those sums, as derivatives by each cell's D.
  std::vector<Components> by_diffusivity() const;
  void clear_sensitivities();

 private:
  struct Element {
    std::array<std::size_t, 8> corners;  ///< In C order.
    Tensor<double> coefficients;
    Tensor<double> sensitivity;
    bool conducts = true;
  };

  void add_element(const Cells& cells, Index lowest, const std::vector<Components>& diffusivities);

  double q_;
  Components scales_;
  std::vector<Element> elements_;
  /// The cell before each cell along each axis. Where there is none it is the number of cells,
  /// which is the place of a zero in the three lists below.
  std::vector<std::array<std::size_t, 3>> before_;
  std::vector<Modes<double>> fluxes_;
  std::vector<Side<double>> sides_;
  std::vector<Edge<double>> edges_;
  Values product_;
};

}  // namespace adhex::model::reference
