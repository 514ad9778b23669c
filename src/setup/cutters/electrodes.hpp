// Puts each electrode in an active element: the one that holds it, or else the nearest.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "formats/inputs/field.hpp"
#include "formats/inputs/trace_rows.hpp"
#include "model/problem.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Whether it has the form of a list of x, y, z, time and perhaps weight.
bool may_be_electrodes(const Array& array);

/// A table's rows of x, y, z and time, which is NaN where there is none.
std::vector<std::array<double, 4>> timed_points(const ArrayPtr& listed);

/// Where the user put some points, and how far each was moved onto the tissue.
struct Moves {
  std::vector<Point> given;
  Values distances;
};

struct PlacedElectrodes {
  std::vector<model::Electrode> electrodes;  ///< Those with a time, in the user's order.
  std::string note;                          ///< How many were moved, and how far.
  Moves moves;
};

/// An electrode that is farther than `reach` from the tissue is bad input.
PlacedElectrodes place_electrodes(const ArrayPtr& table, const Grid& grid,
                                  const std::optional<Field>& mask, double reach, int threads);

/// A table that could be either is a map if it has the grid's shape and no header says otherwise.
bool holds_electrodes(const ArrayPtr& array, const Grid& grid);

struct ElectrodesByBlock {
  PlacedElectrodes placed;
  std::map<BlockId, std::vector<model::Electrode>> lists;
  std::vector<std::uint64_t> pixels;  ///< If they are a map's: each one's, as in a model::Centre.

  std::vector<model::Electrode> of(BlockId block) const {
    return lists.contains(block) ? lists.at(block) : std::vector<model::Electrode>();
  }
};

/// Reads and places those of a job's key.
ElectrodesByBlock read_electrodes(const FieldSpec& spec, ArrayShelf& shelf,
                                  const Partition& partition, const std::optional<Field>& mask,
                                  double reach, int threads);

/// One for each pixel of a map that has_own_centres(), in the order of the pixels' cells.
ElectrodesByBlock pixels_as_electrodes(const Field& map, const std::optional<Field>& weights,
                                       const Partition& partition, const std::optional<Field>& mask,
                                       int threads);

/// Positions do not wrap, as stimuli don't. One beyond a periodic seam raises "moved-electrodes".
void weigh_seams(const std::vector<Point>& given, const Grid& grid, const Reporter& reporter);

struct PlacedReceivers {
  std::vector<model::Receiver> receivers;
  std::string note;
  Moves moves;
  ListedReceivers listed;
};

/// The same for receivers.
PlacedReceivers place_receivers(const std::vector<Point>& positions, const Grid& grid,
                                const std::optional<Field>& mask, double reach);

}  // namespace adhex::setup
