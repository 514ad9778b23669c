#include "fit/signatures.hpp"

#include <cmath>

#include "fit/fibre.hpp"
#include "fit/marginal.hpp"
#include "fit/registers.hpp"
#include "grid/places.hpp"

namespace adhex::fit {
namespace {

/// A parameter's value in each owned cell.
class Lookup {
 public:
  Lookup(const AddSignatures& op, const Registers& registers, const std::string& name)
      : field_(op.uniform.contains(name) ? nullptr : &registers.read(name)),
        uniform_(field_ == nullptr ? op.uniform.at(name) : 0) {}

  double operator[](std::size_t cell) const {
    return field_ == nullptr ? uniform_ : (*field_)[cell];
  }

 private:
  const Values* field_;
  double uniform_;
};

/// The derivatives of the logarithm of the conductivity in the front's direction. It is empty where
/// there is no front.
void find_signature(const std::vector<Unknown>& unknowns, double sigma_l, double sigma_t,
                    const Point& fibre, const Point& slowness, Values& signature) {
  signature.clear();
  const double cosine = dot(fibre, slowness);
  const double along = sigma_l * cosine * cosine;
  const double whole = along + sigma_t * (dot(slowness, slowness) - cosine * cosine);
  if (!(whole > 0)) return;
  for (const Unknown& unknown : unknowns) {
    if (unknown.is_fibre()) {
      for (const double part : cross(fibre, slowness))
        signature.push_back(2 * (sigma_l - sigma_t) * cosine * part / whole);
    } else if (unknown.name == "sigma_l") {
      signature.push_back(along / whole);
    } else {
      signature.push_back(unknown.name == "sigma_t" ? 1 - along / whole : 1);
    }
  }
}

}  // namespace

Values slopes_along(int axis, const Box& box, const Values& padded, const Cells& cells) {
  const Places own = places_seen(cells, box, 0, 0);
  Values slopes(own.size());
  if (cells.grid().thin(axis)) return slopes;
  const std::array beside{places_seen(cells, box, axis, -1), places_seen(cells, box, axis, 1)};
  const double spacing = cells.grid().spacing[axis];
  for (std::size_t i = 0; i < own.size(); ++i) {
    int sides = 0;
    for (const int side : {-1, 1}) {
      const std::uint32_t next = beside[side > 0 ? 1 : 0][i];
      const double rise = next == beyond_the_tissue ? NAN : side * (padded[next] - padded[own[i]]);
      if (std::isnan(rise)) continue;
      slopes[i] += rise / spacing;
      ++sides;
    }
    if (sides == 2) slopes[i] /= 2;
  }
  return slopes;
}

void for_each_slope(const Values& padded, const Cells& cells, const SlopeVisitor& visit) {
  std::size_t i = 0;
  for (Box plane = cells.owned(); plane.lo[0] < cells.owned().hi[0]; ++plane.lo[0]) {
    plane.hi[0] = plane.lo[0] + 1;
    const auto along = [&](int axis) { return slopes_along(axis, plane, padded, cells); };
    const std::array slopes{along(0), along(1), along(2)};
    cells.for_each(plane, [&](Index cell, std::size_t j) {
      visit(cell, i++, {slopes[0][j], slopes[1][j], slopes[2][j]});
    });
  }
}

bool only_conducts(const Unknown& unknown) {
  return unknown.is_factor() || unknown.is_fibre() || unknown.name == "sigma_l" ||
         unknown.name == "sigma_t" || unknown.name == "chi" || unknown.name == "cm";
}

void add_signatures(const AddSignatures& op, const Values& times, const Cells& cells,
                    Registers& registers) {
  const auto lookup = [&](const char* name) { return Lookup(op, registers, name); };
  const Lookup sigma_l = lookup("sigma_l");
  const Lookup sigma_t = lookup("sigma_t");
  const std::array fibre{lookup("fibre_x"), lookup("fibre_y"), lookup("fibre_z")};
  const Values& weights = registers.read(op.weights);
  std::vector<Values*> products;
  for (const std::string& name : op.products) products.push_back(&registers.at(name));
  std::vector<bool> shows_alone;  // For each part: whether traces tell it from all others.
  for (const Unknown& unknown : op.unknowns) {
    shows_alone.insert(shows_alone.end(), unknown.components().size(),
                       op.has_traces && !only_conducts(unknown));
  }
  Values signature;
  for_each_slope(times, cells, [&](Index /*cell*/, std::size_t i, const Point& slowness) {
    find_signature(op.unknowns, sigma_l[i], sigma_t[i], {fibre[0][i], fibre[1][i], fibre[2][i]},
                   slowness, signature);
    for (std::size_t axis = 0; op.of_directions && axis < signature.size(); ++axis)
      signature[axis] = slowness.at(axis) / std::sqrt(dot(slowness, slowness));
    const double weight = std::max(weights[i], 0.0);
    for (std::size_t row = 0; row < signature.size(); ++row) {
      for (std::size_t column = 0; column <= row; ++column)
        (*products[triangle_place(row, column)])[i] += weight * signature[row] * signature[column];
      if (shows_alone[row]) (*products[triangle_place(row, row)])[i] += weight;
    }
  });
}

}  // namespace adhex::fit
