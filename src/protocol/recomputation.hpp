// What a gradient loses by having less than ample memory.
#pragma once

#include <span>

#include "protocol/awake.hpp"
#include "protocol/footprint.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex {

/// What a node with `memory` has for checkpoints and tape, if its blocks need `needs` together and
/// so many of them are encoded at once.
schedule::Budget budget_of(const Job& job, const Footprint& needs, std::uint64_t memory,
                           std::uint64_t at_once);

/// A plan counts on savings only with so many. With fewer, the checkpoints in the slots may all be
/// of the rounds in which a block is awake.
inline constexpr double least_slots_for_a_segment = 0.7;

/// What sleeping tiles should save a node with these blocks, which are places among all teams'.
/// `prints` are the job's footprints().
schedule::Savings savings_of(const Job& job, const Awake& awake, std::span<const Footprint> prints,
                             std::span<const std::size_t> blocks);

/// An evaluation's time within these budgets, over that of one which recomputes each round once.
/// It is 1 if nothing fits.
double slowdown(const schedule::Segments& preferred, int save_every,
                std::vector<schedule::Budget> budgets);

}  // namespace adhex
