// The tissue as a few thousand nodes, on which a front's travel times and its signals are quick to
// find. A node is the simulated cells of a box, and the boxes are as many however fine the grid is.
// So its memory does not grow with the job's.
#pragma once

#include <optional>

#include "fit/site_region.hpp"
#include "model/problem.hpp"
#include "setup/cutters/leads.hpp"
#include "setup/cutters/parameters.hpp"

namespace adhex::setup {

struct CoarseHeart {
  /// The most leads that it has weights for.
  static constexpr std::size_t most_leads = 12;
  /// xx, yy, zz, xy, xz and yz.
  using Tensor = std::array<double, 6>;

  struct Node {
    double mass = 0;
    Point place{};
    Tensor diffusivity{};  ///< mm^2/ms. Its mean.
    /// What each lead shows once these cells alone are excited, but for a positive factor.
    std::array<double, most_leads> weights{};
    double site_cells = 0;  ///< Those in which a site may lie, and their mean position.
    Point site{};
    std::vector<int> neighbours;  ///< Those that share an element with it.
  };

  std::vector<Node> nodes;
  double side = 0;             ///< mm: the widest of a box.
  std::vector<Values> sample;  ///< Some cells' values of all parameters.

  /// Without its sources.
  fit::SiteRegion site_region() const;
};

/// `leads` are the numbers of those that it gets weights for. Without a `region`, a site may lie in
/// any cell.
CoarseHeart coarsen_heart(const model::Problem& problem, ParameterCutter& parameters,
                          const LeadCutter& electrodes, const std::vector<int>& leads,
                          const std::optional<Field>& region, const ForEachBlock& blocks);

}  // namespace adhex::setup
