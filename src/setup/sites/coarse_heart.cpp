#include "setup/sites/coarse_heart.hpp"

#include "fit/fibre.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/doubts/tissue.hpp"

namespace adhex::setup {
namespace {

// The figures behind these are in journal/sites-from-an-ecg.md.

/// The tissue would fill so many whole boxes. That makes them 3 mm wide in human ventricles.
constexpr double whole_boxes = 5400;
/// Of a box's side. A narrower Gaussian would feel the single points.
constexpr double width_of_region = 0.7;

using Tensor = CoarseHeart::Tensor;
using ByLead = std::array<double, CoarseHeart::most_leads>;

constexpr Box around{{-1, -1, -1}, {2, 2, 2}};

template <std::size_t size>
void add_multiple(std::array<double, size>& to, double factor, const std::array<double, size>& of) {
  for (std::size_t i = 0; i < size; ++i) to[i] += factor * of[i];
}

/// A node as sums, to which several blocks add.
struct NodeSums : CoarseHeart::Node {
  std::uint32_t links = 0;  ///< A bit for each box of `around`.

  void add(const NodeSums& other) {
    mass += other.mass;
    add_multiple(place, 1, other.place);
    add_multiple(diffusivity, 1, other.diffusivity);
    add_multiple(weights, 1, other.weights);
    site_cells += other.site_cells;
    add_multiple(site, 1, other.site);
    links |= other.links;
  }
};

Index cells_of_a_box(const model::Problem& problem) {
  const Grid& grid = problem.grid;
  double cells = 0;
  for (const model::BlockInfo& block : problem.blocks) cells += static_cast<double>(block.cells);
  Index stride{1, 1, 1};
  for (;;) {
    std::pair<double, int> shortest{INFINITY, 0};
    for (int axis = 0; axis < 3; ++axis) {
      if (stride[axis] < grid.shape[axis])
        shortest = std::min(shortest, std::pair(stride[axis] * grid.spacing[axis], axis));
    }
    if (cells <= whole_boxes * stride[0] * stride[1] * stride[2]) return stride;
    ++stride[shortest.second];
  }
}

/// One block's share of the nodes. Its cells' sums count from the grid's origin.
class BlockNodes {
 public:
  BlockNodes(const model::Problem& problem, const Cells& cells, Index stride, Fields padded)
      : problem_(problem),
        cells_(cells),
        stride_(stride),
        padded_(std::move(padded)),
        boxes_{box_of(cells.padded().lo), box_of(cells.padded().hi) + Index{1, 1, 1}},
        sums_(boxes_.size()) {
    for (const model::Parameter& parameter : problem.parameters)
      fields_.push_back(parameter.uniform ? nullptr : &padded_.at(parameter.name));
  }

  Values parameters_at(Index cell) const {
    Values values(fields_.size());
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = value(i, cells_.padded_index(cell));
    return values;
  }

  /// `allowed` is empty if a site may lie anywhere.
  void add_cells(const Values& allowed) {
    const Point& spacing = problem_.grid.spacing;
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
      NodeSums& sums = sums_[boxes_.index(box_of(cell))];
      const Point place{cell[0] * spacing[0], cell[1] * spacing[1], cell[2] * spacing[2]};
      const double mass = cells_.corners(cell);
      sums.mass += mass;
      add_multiple(sums.place, mass, place);
      add_multiple(sums.diffusivity, mass, diffusivity_at(cell));
      if (!allowed.empty() && !is_set(allowed[i])) return;
      ++sums.site_cells;
      add_multiple(sums.site, 1, place);
    });
  }

  /// A weight is -z' K v, for the v that is 1 in the node's cells. Each element is integrated at
  /// its centre, and a block adds the terms of the cells at which it has the `lead_fields` z.
  void add_elements(const std::vector<Values>& lead_fields) {
    const Grid& grid = problem_.grid;
    const Box lowest{cells_.owned().lo - Index{1, 1, 1}, cells_.owned().hi};
    cells_.for_each(lowest, [&](Index element, std::size_t) {
      if (!cells_.element_active(element)) return;
      const Index across{!grid.thin(0), !grid.thin(1), !grid.thin(2)};
      if (box_of(element) == box_of(element + across)) return;
      Tensor mean{};
      std::array<ByLead, 3> lead_slopes{};
      std::array<Point, 8> box_slopes{};
      const Box corners{{0, 0, 0}, across + Index{1, 1, 1}};
      corners.for_each([&](Index corner) {
        const Index cell = element + corner;
        add_multiple(mean, 1, diffusivity_at(cell));
        Point slope{};
        for (int axis = 0; axis < 3; ++axis)
          slope[axis] = (2 * corner[axis] - across[axis]) / grid.spacing[axis];
        add_multiple(box_slopes[element_corners.index(box_of(cell) - box_of(element))], 1, slope);
        if (!cells_.owned().contains(cell)) return;
        ByLead fields{};
        const std::size_t place = cells_.owned_index(cell);
        for (std::size_t lead = 0; lead < lead_fields.size(); ++lead)
          fields[lead] = lead_fields[lead][place];
        for (int axis = 0; axis < 3; ++axis) add_multiple(lead_slopes[axis], slope[axis], fields);
      });
      const Box met{box_of(element), box_of(element + across) + Index{1, 1, 1}};
      met.for_each([&](Index box) {
        NodeSums& sums = sums_[boxes_.index(box)];
        const Point& slope = box_slopes[element_corners.index(box - met.lo)];
        const auto [xx, yy, zz, xy, xz, yz] = mean;
        add_multiple(sums.weights, -fit::dot({xx, xy, xz}, slope), lead_slopes[0]);
        add_multiple(sums.weights, -fit::dot({xy, yy, yz}, slope), lead_slopes[1]);
        add_multiple(sums.weights, -fit::dot({xz, yz, zz}, slope), lead_slopes[2]);
        met.for_each([&](Index other) { sums.links |= 1U << around.index(other - box); });
      });
    });
  }

  std::vector<std::pair<Index, NodeSums>> sums() const {
    std::vector<std::pair<Index, NodeSums>> found;
    for (std::size_t i = 0; i < sums_.size(); ++i) {
      if (sums_[i].mass > 0 || sums_[i].links != 0) found.emplace_back(boxes_.cell(i), sums_[i]);
    }
    return found;
  }

 private:
  Index box_of(Index cell) const {
    return {cell[0] / stride_[0], cell[1] / stride_[1], cell[2] / stride_[2]};
  }

  double value(std::size_t parameter, std::size_t place) const {
    const Values* field = fields_[parameter];
    return field != nullptr ? (*field)[place] : problem_.parameters[parameter].uniform.value();
  }

  Tensor diffusivity_at(Index cell) const {
    const std::size_t i = cells_.padded_index(cell);
    const double capacity = value(at_chi, i) * value(at_cm, i);
    const double across = value(at_sigma_t, i) / capacity;
    const Point fibre{value(at_fibre, i), value(at_fibre + 1, i), value(at_fibre + 2, i)};
    const double more = (value(at_sigma_l, i) / capacity - across) / fit::dot(fibre, fibre);
    const auto [x, y, z] = fibre;
    return {across + more * x * x, across + more * y * y, across + more * z * z,
            more * x * y,          more * x * z,          more * y * z};
  }

  const model::Problem& problem_;
  const Cells& cells_;
  Index stride_;
  Fields padded_;
  std::vector<const Values*> fields_;  ///< For each parameter. Null if it is uniform.
  Box boxes_;
  std::vector<NodeSums> sums_;
};

std::vector<CoarseHeart::Node> nodes_of(const std::map<Index, NodeSums>& sums, const Grid& grid) {
  std::map<Index, int> numbers;
  for (const auto& entry : sums) numbers.emplace(entry.first, numbers.size());
  std::vector<CoarseHeart::Node> nodes;
  for (const auto& [box, own] : sums) {
    CoarseHeart::Node& node = nodes.emplace_back(own);
    for (double& part : node.diffusivity) part /= node.mass;
    for (int axis = 0; axis < 3; ++axis) {
      node.place[axis] = grid.origin[axis] + node.place[axis] / node.mass;
      node.site[axis] = grid.origin[axis] + node.site[axis] / std::max(node.site_cells, 1.0);
    }
    for (std::size_t link = 0; link < around.size(); ++link) {
      if ((own.links >> link & 1) != 0 && around.cell(link) != Index{})
        node.neighbours.push_back(numbers.at(box + around.cell(link)));
    }
  }
  return nodes;
}

}  // namespace

fit::SiteRegion CoarseHeart::site_region() const {
  fit::SiteRegion region{.width = width_of_region * side};
  for (const Node& node : nodes) {
    if (node.site_cells == 0) continue;
    region.points.push_back(node.site);
    region.cells.push_back(node.site_cells);
  }
  return region;
}

CoarseHeart coarsen_heart(const model::Problem& problem, ParameterCutter& parameters,
                          const LeadCutter& electrodes, const std::vector<int>& leads,
                          const std::optional<Field>& region, const ForEachBlock& blocks) {
  const Grid& grid = problem.grid;
  const Index stride = cells_of_a_box(problem);
  std::mutex mutex;
  std::map<BlockId, std::vector<std::pair<Index, NodeSums>>> by_block;
  Sketch<Values, 1024> sample;
  blocks([&](const Block& block) {
    const Cells& cells = block.cells;
    const Block unsent{block.id, cells, [](const std::string&, const Bytes&) {}};
    BlockNodes own(problem, cells, stride, parameters.cut(unsent));
    own.add_cells(region ? region->read(cells, cells.owned()) : Values());
    own.add_elements(electrodes.fields_of(leads, cells));
    decltype(sample) own_sample;
    cells.for_each(cells.owned(), [&](Index cell, std::size_t) {
      own_sample.add(grid.box().index(cell), [&] { return own.parameters_at(cell); });
    });
    const std::lock_guard lock(mutex);
    by_block[block.id] = own.sums();
    sample.add(own_sample);
  });
  std::map<Index, NodeSums> sums;
  for (const auto& [id, own] : by_block) {
    for (const auto& [box, part] : own) sums[box].add(part);
  }
  CoarseHeart heart{.nodes = nodes_of(sums, grid), .sample = sample.items()};
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) heart.side = std::max(heart.side, stride[axis] * grid.spacing[axis]);
  }
  return heart;
}

}  // namespace adhex::setup
