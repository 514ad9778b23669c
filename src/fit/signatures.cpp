#include "fit/signatures.hpp"

#include <cmath>

#include "fit/fibre.hpp"
#include "fit/marginal.hpp"
#include "fit/registers.hpp"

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

Point slope_at(Index cell, const Values& padded, const Cells& cells) {
  const double here = padded[cells.padded_index(cell)];
  Point slope{};
  for (int axis = 0; axis < 3; ++axis) {
    int sides = 0;
    for (const int side : {-1, 1}) {
      Index next = cell;
      next[axis] += side;
      if (cells.grid().thin(axis) || !cells.simulated(next)) continue;
      const double rise = side * (padded[cells.padded_index(next)] - here);
      if (std::isnan(rise)) continue;
      slope[axis] += rise / cells.grid().spacing[axis];
      ++sides;
    }
    if (sides > 0) slope[axis] /= sides;
  }
  return slope;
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
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    const Point slowness = slope_at(cell, times, cells);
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
