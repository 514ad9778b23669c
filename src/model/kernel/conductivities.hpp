// A block's tissue as its kernels read it: each cell's Conduction (see tissue.hpp), from which a
// round builds its elements' coefficients in the cache. The way back takes the cells' sums to the
// gradient by each parameter.
#pragma once

#include <array>

#include "base/pages.hpp"
#include "model/kernel/parameters.hpp"
#include "model/kernel/tile_set.hpp"
#include "model/tissue.hpp"

namespace adhex::model {

/// In the equation's order. A gradient is null unless it is wanted.
using TissueGradients = std::array<double*, tissue_parameters>;

class Conductivities {
 public:
  /// Both must outlive it.
  Conductivities(const Problem& problem, const Rows& rows);

  /// What the problem tells without its arrays. A block of a solid one may still be planar.
  static Form widest_form(const Problem& problem);
  Form form_of(const Fields& padded) const;
  /// The most doubles that it holds.
  static std::size_t most_size(const Problem& problem, const BlockInfo& block);
  /// The fields of TissueArrays::sums.
  static int sum_fields(const Problem& problem, Form form);

  void set(const Fields& padded, Form form);
  /// They have no changes and no sums.
  TissueArrays arrays() const;
  /// A padded vector or one value, within rounding. Fibres may have another length and sign.
  Values values(int parameter) const;

  /// Writes a field of TissueArrays::changes for each member of the form.
  void write_changes(const Fields& padded_direction, double* changes) const;

  /// How a fold has changed the parities of its arrays.
  struct Folded {
    Parity sums = 0;
    Parity gradients = 0;
  };
  /// Adds to the padded gradients. It leaves the `sums` zero, which they must be already outside
  /// the tiles.
  Folded fold(const TileSet& tiles, double* sums, const TissueGradients& gradients) const;

  /// Its constants.
  void add_to(Guarded& guarded) const;
  Guarded guarded(std::string_view name) const;

 private:
  using Cell = std::array<double, tissue_parameters>;  ///< The arguments of diffusivity().
  /// Of a simulated cell.
  struct Place {
    std::size_t index;  ///< In a padded vector.
    std::size_t offset;
    int z;
  };

  void for_each_cell(int x, const TileSet* tiles, const auto& visit) const;
  bool has_layers(const std::array<PaddedValues, tissue_parameters>& given) const;
  std::size_t fibre_size() const { return layered_ ? rows_.width() : rows_.size(); }
  Conduction<double> conduction(const Place& place) const;
  Cell cell(const Place& place) const;
  Folded fold_conductivities(int x, const TileSet& tiles, double* sums,
                             const TissueGradients& gradients) const;
  Folded fold_tensors(int x, const TileSet& tiles, double* sums,
                      const TissueGradients& gradients) const;

  const Problem& problem_;
  const Rows& rows_;
  std::array<int, tissue_parameters> order_;  ///< The parameter for each of diffusivity()'s.
  Form form_ = Form::solid;
  bool layered_ = false;
  /// Each cell's `along` and `across`, the fibres, and the padded vectors of kept_.
  Pages numbers_;
  /// In diffusivity()'s order. A field is null if the Conductions tell enough of it.
  std::array<PaddedValues, tissue_parameters> kept_{};
  Parity parity_ = 0;
};

}  // namespace adhex::model
