// What is too thin for the grid. An element needs two cells along each axis: so tissue one cell
// thick is not simulated, and a scar one cell thick is averaged with the tissue beside it.
#pragma once

#include <optional>

#include "formats/inputs/field.hpp"
#include "model/problem.hpp"
#include "protocol/doubt.hpp"
#include "setup/doubts/islands.hpp"

namespace adhex::setup {

struct Anatomy {
  Islands elements;  ///< The active ones, by their lowest corners.
  Islands dropped;   ///< Tissue that is not simulated.
};

Anatomy find_anatomy(const model::Problem& problem, const Field& mask, int threads);

/// Doubts a mask of which much is dropped, or a wall, or a bridge. A rough surface is none of them.
std::optional<Doubt> doubt_thin_tissue(const Anatomy& anatomy, const Grid& grid,
                                       std::uint64_t simulated, const std::string& mask);

/// A cell that conducts far less than each element that it is a corner of.
struct LostScar {
  Index cell;
  int scar_around;  ///< How many cells of its neighbourhood are scar, itself included.
};

/// Those among a block's own cells. `conductivity` is a padded vector.
std::vector<LostScar> find_lost_scar(const Cells& cells, const Values& conductivity);

/// Whether a cell with these parameters is healthy in that conductivity, and so is no scar however
/// much better its neighbours conduct.
bool conducts_as_muscle(const Values& parameters, const std::string& conductivity);

/// Doubts lost scar that is more than the edge of a thick one.
std::optional<Doubt> doubt_thin_scar(std::vector<LostScar> lost, const Grid& grid,
                                     std::uint64_t simulated, const std::string& parameter);

}  // namespace adhex::setup
