// What computing, messages, saves and moves are taken to cost, and what a change must gain. All
// estimates draw on these figures: a client's, placement's, and a driver's. No bit depends on them.
#pragma once

#include <algorithm>
#include <cmath>

namespace adhex::cost {

// Whatever is `per` something is in seconds, and these are one core's.
inline constexpr double per_state_and_step = 1.5e-9;  ///< Of a cell, forwards.
inline constexpr double per_round = 2e-5;             ///< Of a block.
/// To load a cell, to make its coefficients and its loss, and to hand over its results.
inline constexpr double per_cell_and_pass = 1.5e-7;

/// A gradient's: forward, recomputation and reverse. They take as long as so many forward ones.
inline constexpr double passes = 3;
inline constexpr double gradient_in_forward_passes = 4;
/// The least factor that recomputing more than once is taken to cost.
inline constexpr double short_of_memory = 1.2;
/// A thread without a block helps with another's. Four make a block about twice as quick.
inline constexpr double helper_worth = 1.0 / 3;
/// The part of a core that etcd and its messages take from a keeper. Leading takes as much again.
inline constexpr double keeper_threads = 0.3;

/// Small virtual machines, and a busy host, take 2 ms. A quiet network takes far less.
inline constexpr double per_exchange = 5e-4;
/// At each end: packing, coding and the network's processing.
inline constexpr double per_message = 3e-5;
inline constexpr double per_ghost_value = 1.5e-8;
/// The factor that these come to before blocks are placed. 16 machines and 28 both lost about two
/// thirds.
inline double of_spreading(std::size_t nodes) { return std::min(1 + std::log2(nodes) / 2, 3.0); }

inline constexpr double per_saved_byte = 2e-8;
/// With 4 million cells on each node, a move stops a job for about 2 s.
inline constexpr double per_cell_moved = 5e-7;
/// From the order of a save until the blocks have reached it.
inline constexpr double per_save = 1.5;
/// The parts of an evaluation that a move computes again. In reverse it records one tape.
inline constexpr double moving_forward = 0.005;
inline constexpr double moving_in_reverse = 0.015;

// The factors by which an alternative must be quicker. They grow with what it costs to be wrong.
/// More nodes, or a less compact plan, for an epoch that begins anyway.
inline constexpr double worth_another_plan = 1.03;
/// A node may lag this much before its blocks are moved, or compactness is given up.
inline constexpr double tolerated_lag = 1.1;
/// The ends of running jobs are rough guesses.
inline constexpr double worth_waiting = 1.2;
/// A job whose survivors would compute this much more waits a while for the node that it has lost.
inline constexpr double worth_waiting_for_a_node = 2;
/// More teams cost memory, and fewer give up the saved steps of the others.
inline constexpr double worth_other_teams = 1.25;
/// As a part of a running job's time. Less is within the error of the estimates.
inline constexpr double least_gain_of_a_move = 0.1;

}  // namespace adhex::cost
