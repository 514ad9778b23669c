// How a simulated map would change with its tissue, to first order and with no further simulation.
#pragma once

#include "kriging/covariance.hpp"
#include "kriging/lattice.hpp"

namespace adhex::kriging {

/// A row for each node.
using NodeTable = Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

/// The delay of each node if the fit had kept its first guess, times one factor for each field. A
/// map without that detail has seen little of the recording, so its errors there are honest.
Vector delays_without_detail(const Lattice& lattice);

/// The delays of uniform changes of the slowness, and of how it depends on the direction.
inline constexpr int uniform_delays = 6;

/// Those, and then for each of `lengths`, in mm, `count` columns whose random mixture has the
/// delays of a random change of slowness, of that length and with a variance of 1.
NodeTable random_delays(const Lattice& lattice, std::span<const double> lengths, int count);

}  // namespace adhex::kriging
